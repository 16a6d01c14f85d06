# A listing passed over a writer that had died

**How it showed.** A tester of real programs killed one task of a step without `tasks`. `cat raw/*.vis` gave a part of the inputs with status 0, if that task had died before the listing, or had started and died during it.

**Cause.** The listing asked only about the tasks that were running at each of its looks.

**Fix.** At its end it asks for the step's failed tasks. One counts if it started after the reader, or if it awaits its retry and has written in the folder or in another scan beside its writers, or is the last to have run where the rule has only this folder.
Under a rule with no writer, one counts if it has written there. A spelled-out input that is missing fails the listing while its step has a failed task.

**Cost.** Such a listing gives `EIO` until the task is run again or written off.

**Related.** A review of the first fix found that it left out spelled-out names and rules with no writer: `listing-ignores-a-writer-that-died-before-it`.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The listing waits for the step, and so for the retry.

**Test.** `readers listings::a_glob_waits_through_its_writers_failures_for_their_retries`.
