# A directory that was prepared ahead fired a night early

`mkdir -p wed/cal/{a,b}` or `touch wed/cal/.keep` on Monday let Monday's success fire `wed/cal`. Wednesday's readers listed it at once, and its writers were refused.

**Cause.** Any name that was added gave the directory [a night](../which-night.md).

**Fix.** Folders and names that the rule does not count give it none, unless the writer step adds them. A counted file still does, since a shell opens a task's redirected output.

**Test.** `tasks firing::folders_and_hidden_files_that_are_made_ahead_belong_to_no_night`.

**Cost.** Such a directory, if nothing is written in it, needs `weir expect`.

**Open.** A file that counts, such as a `README`, still lets the night in which it was added fire the directory: `a_file_that_is_added_ahead_does_not_fire_a_later_nights_directory`.
No fix is possible without being told. The calls are those of a night whose files another program has put there, and whose writer step found nothing to change in them. That directory must fire.
Give the file a name that starts with a dot, or make the directory in its own night.
