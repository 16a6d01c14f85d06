# A listing passed over a writer that had died

**How it showed.** A tester of real programs killed one task of a step without `tasks`. `cat raw/*.vis` gave a part of the inputs with status 0, if that task had died before the listing, or had started and died during it.

**Cause.** The listing asked only about the tasks that were running at each of its looks.

**Fix.** At its end it asks for the step's failed tasks. One counts if it started after the reader, or if it awaits its retry and has written in the folder or in another scan beside its writers, or is the last to have run where the rule has only this folder.
Under a rule with no writer, one counts if it has written there. A spelled-out input that is missing fails the listing while its step has a failed task.

**Test.** `answers passing::a_glob_fails_after_a_writers_death_under_spelled_out_names_or_a_rule_with_no_writer`, `answers listings::a_glob_fails_with_a_writer_that_died_before_it_or_during_it`, `a_glob_fails_if_a_colleague_of_its_writers_has_died_in_another_scan`.

**Cost.** Such a listing gives `EIO` until the task is run again or written off.

**Related.** A review of the first fix found that it left out spelled-out names and rules with no writer: `listing-ignores-a-writer-that-died-before-it`.
