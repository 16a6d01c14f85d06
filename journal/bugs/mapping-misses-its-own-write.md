# A mapping did not show what was written under another node id

Ten additions through a second descriptor left a counter at 1. LMDB lost keys that way (`lmdb-loses-keys-across-nodes`), and a read-only mapping stayed old under locks (`mapping-stays-old-under-lock`, `sqlite-reader-stays-old`).

**Cause.** The kernel keeps pages for each node id, and they were dropped only when a lock changed the generation.

**Fix.** Each write drops the pages that it outdates under every id, and so does each lock: see [one file, several node ids](../node-ids-in-step.md). A refused write-back fails every task that could have changed the page.

**Test.** `handles mappings::a_mapping_shows_what…`, `a_read_only_mapping…`, `a_read_only_sqlite…`, `two_steps_that_map…`, and `handles model::`.

**A failed attempt.** Every lock first had other ids' pages written back. That stored LMDB's mutex while it was locked, and in 4 of 23 rounds a task waited on it for ever. Pages are collected only once their task has unlocked.

**Cost.** Across nodes, 9 of 40 rounds of LMDB left the database failed, with errors. No key of a successful task was missing from a readable one.

**A race that remained.** Two ids' pages that were written back at the same moment were both found up to date, since a change was counted only once it had been made. LMDB's reproducer showed it in about one round of 75,
once a look in `/proc` had come between the two. Now a file's write-backs take turns from the check to the count, and skip the bytes of any write that is under way. `mappings::two_steps_that_write_back_one_page_at_once…` shows it.
