# A temporary name fired a directory

Under `"close"` and the default `matching`, `b.tmp` made up the count, and a reader of `*.vis` got one file of two.

**Cause.** The file committed before its rename.

**Fix.** In such a directory, a task's file with a usual temporary suffix commits when it is renamed, or with its task. So does one that is created with mode 600, if its name starts with `tmp` or its last six
characters look random. That only delays a commit. The mode alone would not do, since `cp -p` and `mv` create every file so.

**Tests.** `tasks firing::a_temporary_name_does_not_fire_a_directory`, `a_name_from_mktemp_does_not_fire_a_directory`.

**Open.** Any other temporary name still makes up the count: `an_unusual_temporary_name_does_not_fire_a_directory`. No full fix is possible. Until its rename, its writer has made the same calls as one that
has finished and waits for the directory's reader, and for that one the directory must fire. Leave such names out of `matching`.
