# `weir wait --saved` through a link to a folder found no rule

**How it showed.** A rule saves `out/*/*`, and `latest` is a symbolic link to `out/1`. `weir wait --saved latest/a` gave 1, with "no rule gives it a save_to folder".

**Cause.** The rules were matched against the path as it was typed. [Links were followed](wait-through-a-link-takes-a-restored-version.md) only after that first wait had succeeded.

**Fix.** The links that are on the way when the wait begins are followed first. That does not wait for the last name, since a file may have been saved and deleted. A link in the last place is a name that can be saved itself, so it still needs a rule.

**Test.** `saving waits::a_wait_through_a_link_to_a_folder_goes_by_the_real_path`.
