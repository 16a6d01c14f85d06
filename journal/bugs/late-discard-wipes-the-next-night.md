# A late discard wiped the next night

**How it showed.** Two hosts were cut off during `weir down --discard`, ran on, and joined the next night's cluster. After that night's clean `weir down`, they carried out the old discard, and 16 of 80 files were lost. A tester of the operator's commands found it.

**Cause.** The word for an absent node is read only when its server starts.

**Fix.** That of [the copied folder](copied-folder-brings-an-old-discard.md): a `weir down` that saves a member's files takes its word away, and a node that has joined since the word's date refuses to obey it.

**Test.** `hosts ssh::a_discard_that_a_running_node_has_missed_does_not_take_the_files_that_it_saves_later`.
