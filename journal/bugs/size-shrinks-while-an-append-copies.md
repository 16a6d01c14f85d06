# A size shrinks while an append copies its file

**How it showed.** During the first append to a committed file of 200 MB, a task of the same step was told 8 MB by `stat`. A program outside `weir run` can be told 0. A checker of the promises found it.

**Cause.** The new generation is logged before it is filled, and its size so far is that of the copy. Only those who are told sizes so far meet this.

**Open.** No fix was built. [The lock that keeps writers out](write-during-a-folders-rename-is-overwritten.md) is one node's, and `ls -l` must not wait. Every node would need the copy's size, from the entry that creates it. Use `weir wait` first.

**Test.** `answers renames::a_size_does_not_shrink_while_an_append_copies_its_file`, which is expected to fail.
