# Each rename of a folder slept for 30 ms

**How it showed.** 250 renames on an idle node took 10 s, and held up every other rename between folders.

**Cause.** The kernel could remember a busy directory's name for 10 ms, so a rename waited that out, under the kernel's one rename lock.

**Fix.** The kernel remembers no name, and nothing sleeps.

**Test.** `a_folders_rename_does_not_sleep`.

**Cost.** One LOOKUP for each level of a busy path.
