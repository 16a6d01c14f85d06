# A temporary name fired a directory

Under `"close"` and the default `matching`, `b.tmp` made up the count, and a reader of `*.vis` got one file of two.

**Cause.** The file committed before its rename.

**First fix.** In such a directory, a task's file with a usual temporary suffix commits when it is renamed, or with its task. So does one that is created with mode 600, if its name starts with `tmp` or its last six
characters look random. That only delays a commit. The mode alone would not do, since `cp -p` and `mv` create every file so.

Any other temporary name still made up the count. Until its rename, its writer makes the same calls as one that has finished and waits for the directory's reader.

**Fix.** [The rule must say which names count](../what-a-directory-counts.md).

**Tests.** weir-rules `declared::a_count_needs_matching_only_where_a_temporary_name_could_commit_early`; `tasks firing::a_name_that_matching_leaves_out_does_not_fire_a_directory`, `a_count_of_files_that_commit_at_their_close_needs_matching`,
`a_temporary_name_that_another_task_asks_for_does_not_fire_a_directory`, `a_temporary_name_that_arrives_with_its_folder_does_not_fire_it`.
