# One more task reopens a step for good

**Found by** independent testing of the fixes for 0.11.0: `one-more-task-reopens-a-step-for-good`.

REGRESSION (c75795c3). On 0.10.0 they end once that task has.

**How it showed.** Three nodes, no fault. `raw/*` is written by `ingest`, with `tasks = 3`. All three succeed. The operator does scan 2 again with another argument. weir prints "step ingest has already succeeded", and the task gives 0.
A listed reader's `cat raw/*` and a `weir work --each 'raw/*'` then never end. Status has `ingest open, 0 running, 4 of 3`. By reading, a `tasks` that is one too low does the same, as does `weir run --step ingest -- ls`.

**The promise.** docs/file-calls.md: a listing ends once "the rule's writer step has succeeded, and runs no task that started since". E7 for the worker.

**The cause.** `Steps::enter_round` (`weir-core/src/root/steps/rounds.rs`) takes any new name after the success for another night, which needs `tasks` more. It is meant, but neither the message nor the step's row says that the step was reopened, or that `weir finish` is now needed.

**Open.** It is the cost of [rounds](../rounds-of-a-step.md), since nothing tells such a task from the first of another night. The task is now told that it has opened its step again.

To go by what the task writes does not help. A second night that writes the same paths under new arguments makes the very calls of this repair, up to the listing, which would then mix two nights with status 0.
The same holds for a `tasks` that is one too low. A repair that has the first run's `--task` reopens nothing.

**Test.** `open steps::a_listing_ends_after_one_more_task_of_a_step_that_has_succeeded`, which is marked as known to fail.
