# A directory that was prepared ahead fired a night early

`mkdir -p wed/cal/{a,b}` or `touch wed/cal/.keep` on Monday let Monday's success fire `wed/cal`. Wednesday's readers listed it at once, and its writers were refused.

**Cause.** Any name that was added gave the directory [a night](../which-night.md).

**First fix.** Folders and names that the rule does not count gave it none. A `README` still did, since a shell opens a task's redirected output with the same calls.

**Fix.** [Only the writer step's own work](../what-a-directory-counts.md#which-night) gives it a night.

**Tests.** `tasks firing::folders_and_hidden_files_that_are_made_ahead_belong_to_no_night`, `a_file_that_is_added_ahead_does_not_fire_a_later_nights_directory`, `a_redirected_output_makes_its_directory_the_steps_own`.

**Cost.** A directory that only others fill needs `weir expect`.
