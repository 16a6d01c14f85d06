# A listing waits for a writer that only its reader can give room

**Open.**

**How it showed.** On a full cluster, a reader's `cat raw*` waited for the rest of the directory, while its writer waited for room that only this reader could free. Neither got an error in 30 s.

**Cause.** A listed reader's listing waits for the tasks that may still be filling the directory. The search for circles through room does not count that wait.

**To avoid it,** have the reader open its inputs by name, or give the directory a rule with `stream = true`.

**Test.** `a_reader_that_lists_its_inputs_does_not_wait_for_their_stalled_writer`, which is expected to fail.
