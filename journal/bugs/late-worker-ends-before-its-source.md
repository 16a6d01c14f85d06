# A restarted worker ends before its source

**Found by** independent testing of suspected faults: `late-worker-ends-before-its-source`.

**How it showed.** When two steps' workers are started again after `weir accept`, the later one can exit 0 before the earlier one has run the new match.
The earlier step's pattern led into 1,500 folders, and its worker was started just before the other.

**Cause**, from reading the code. A step that has ended stays so while a new worker surveys its matches, so the next step's worker goes by the old verdict. It should count as open until that survey is over.

**Fix.** A step that has given up a match is open again from its first late worker's start until that has looked.

**Open.** A later step's worker that reaches the catalog before that one still exits at once. The reproducer starts them together, and still showed the fault on a loaded host.

**Test.** Core's `a_step_that_has_given_up_a_match_is_open_while_a_late_worker_looks_again`.
