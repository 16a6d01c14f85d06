# `git clone` from one folder of the mount to another fails

**How it showed.** It gave 128 and "hardlink different from source". A tester of ordinary programs found it.

**Cause.** A local clone links the objects, and git checks that each new name has the old one's inode. A link in the mount is a copy with its own inode, as the manual says.

**Open.** No fix was tried. Use `git clone --no-hardlinks`.

**Test.** `programs small_things::git_clones_a_repository_of_the_mount`, which makes git's comparison of inodes itself, since older gits do not. That part is expected to fail.
