# An append from another node during `ln` changes only one name

**How it showed.** While `ln f g` copied a file of 60 MB, a task on another node appended to `f`. Both got 0. Then `f` had the append and `g` did not, and each counted one link.
After the `ln`, the append gets `EPERM`. A developer found it by reading [the fix for one node](write-during-a-folders-rename-is-overwritten.md), and it showed four times out of four.

**Cause.** The two names are noted as twins only after the copy, with no check that the original is still current. The lock that keeps writers out until then is one node's.

**Fix.** The log refuses whichever comes second. A link is noted only while its original is current; otherwise `ln` removes its copy and gets `EBUSY`. That alone leaves the other order, in which the writer's view lacks the link.
So a create names the twins that its sender has seen, and is refused if there is another.

Noting the twins before the copy was rejected: a copy that failed would leave the original unwritable.

**Test.** `names renames::a_change_from_another_node_during_a_link_changes_both_names_or_fails`, and for both orders core's `of_a_link_and_a_change_that_have_not_seen_each_other_the_later_is_refused`.
