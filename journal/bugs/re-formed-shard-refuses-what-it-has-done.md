# A re-formed shard refused a change that it had made

**How it showed.** It was found by reading, while [an assertion](../invariants.md) was being written, and a unit test then showed it. After an accepted loss, with a rename to another shard still open, the shard
carried out its next command and answered that the name was leaving. Its client would have sent the change a second time.

**Cause.** A shard notes when a command meets a name that is frozen for such a rename, and turns the note into a refusal at the command's end. Re-forming goes through every entry outside any command, so its note was left for the next one.

**Fix.** Re-forming clears the note, and each command asserts that it starts with none.

**Test.** `weir-core shard::transfers::tests::a_shard_that_is_re_formed_during_a_transfer_answers_its_next_command_truly`.
