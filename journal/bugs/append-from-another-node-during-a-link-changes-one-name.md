# An append from another node during `ln` changes only one name

**How it showed.** While `ln f g` copied a file of 60 MB, a task on another node appended to `f`. Both got 0. Then `f` had the append and `g` did not, and each counted one link.
After the `ln`, the append gets `EPERM`. A developer found it by reading [the fix for one node](write-during-a-folders-rename-is-overwritten.md), and it showed four times out of four.

**Cause.** The two names are noted as twins only after the copy, with no check that the original is still current. The lock that keeps writers out until then is one node's.

**Open.** No fix was tried. The link could note the twins before it copies, or fail if the original has changed. Let `ln` end before anything writes the file.

**Test.** `answers renames::an_append_from_another_node_during_a_link_changes_both_names_or_fails`, which is expected to fail.
