# A temporary name fired a directory

Under `"close"` and the default `matching`, `b.tmp` made up the count, and a reader of `*.vis` got one file of two.

**Cause.** The file committed before its rename.

**Fix.** In such a directory, a task's file with a usual temporary suffix commits when it is renamed, or with its task. That only delays a commit. Other temporary names still have to be left out of `matching`.

**Test.** `tasks firing::a_temporary_name_does_not_fire_a_directory`.
