# A temporary name fired a directory

Under `"close"` and the default `matching`, `b.tmp` made up the count, and a reader of `*.vis` got one file of two.

**Cause.** The file committed before its rename.

**Fix.** In such a directory, a task's file with a usual temporary suffix commits when it is renamed, or with its task. That only delays a commit.

**Test.** `tasks firing::a_temporary_name_does_not_fire_a_directory`.

**Open.** A temporary name with no usual suffix still makes up the count: `an_unusual_temporary_name_does_not_fire_a_directory`. Until its rename it is a committed member like any other.
Leave it out of `matching`.
