# A restarted worker ends before its source

**Found by** independent testing of suspected faults: `late-worker-ends-before-its-source`.

**How it shows.** When two steps' workers are started again after `weir accept`, the later one can exit 0 before the earlier one has run the new match.
The earlier step's pattern led into 1,500 folders, and its worker was started just before the other.

**Cause**, from reading the code. A step that has ended stays so while a new worker surveys its matches, so the next step's worker goes by the old verdict. It should count as open until that survey is over.

**Open.** No fix has been tried.

**No test.** The second worker must join during the first one's survey, and nothing can hold a survey up.
