# A restarted worker ends before its source

**Found by** independent testing of suspected faults: `late-worker-ends-before-its-source`.

**How it showed.** When two steps' workers are started again after `weir accept`, the later one can exit 0 before the earlier one has run the new match.
The earlier step's pattern led into 1,500 folders, and its worker was started just before the other.

**Cause**, from reading the code. A step that has ended stays so while a new worker surveys its matches, so the next step's worker goes by the old verdict. It should count as open until that survey is over.

**Fix.** A step that has given up a match is open again from its first late worker's start until that has looked.

A later step's worker could still reach the catalog first. So before it takes its verdict, a worker now looks once on behalf of each earlier step that had failed when it started, and that has no worker.
A mended match opens that step again. A pause before the exit would only have made the race rarer.

**Cost.** One survey for each such step. After `weir accept`, a later step's worker waits until the earlier step's is started too.

**Test.** Core's `a_step_that_has_given_up_a_match_is_open_while_a_late_worker_looks_again`, and `keeping matches::a_late_worker_waits_for_an_earlier_step_whose_match_has_been_mended`.
