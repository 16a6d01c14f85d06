# A step's success spoke for tasks that came after it

With no `weir reset`, the second night's imager listed one chunk of two. After `weir finish`, a listing ended without a repeat's file as soon as that repeat was killed.

**Found** by independent testing of the pipeline file's rules, and a review of the admitted limits (`second-night-gets-half-a-listing.sh`, `finished-step-hides-a-failed-repeat.sh`).

**Cause.** A step that had succeeded stayed so, and a listing waited only for tasks that were running. A look for a missing name did not even do that.

**Fix.** A new task after the success begins [another round](../rounds-of-a-step.md). A task that starts after `weir finish` and fails makes the step troubled. A look waits for running repeats, as a listing does.

**Cost.** After one stray task beyond `tasks`, readers wait until `weir finish`.

**What remains**. With no `weir reset`, a listing can end short in a second night whose tasks have the last night's names, or before that night's first task has started.
No fix is known. A task with last night's name is a repeat by declaration, and to wait for `tasks` more after each repeat would hang every reader after an ordinary one. Before the first task, nothing at all shows that a night is coming.
The marked test is `open steps::a_second_night_with_the_same_names_is_not_listed_short`.

**Test.** `firing nights::a_second_night_without_a_reset_is_listed_only_when_it_is_whole` and `a_repeat_that_fails_after_its_step_was_finished_holds_readers_for_its_retry`.
