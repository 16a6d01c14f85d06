# A flag that is mended under its attempt is run again

**Found by** independent testing of the core, under load.

**How it shows.** An attempt starts while its flag grows, and never opens it. Ingest fails, and is mended by a retry or `weir accept` before the command opens its real input. The attempt succeeds, and the mended flag is a new match.
Its run removes the output and finds the input freed. `weir salvage --restore` then brings the output back, unless that run was cancelled first.

**Cause.** A success that has not opened its match counts for the version that it claimed, and that one never committed.

**Open.** No fix has been built, for lack of time. To count the success for the mended flag is safe only if every input that it read is still the current version, and does not help if the flag is mended after the success.
To bring removed files back after a cancel would [bring back flags](finished-match-runs-again-on-freed-input.md) too. A command that reads its flag is not affected.

**Test.** `open steps::a_flag_that_is_mended_under_its_attempt_has_one_success`, which is marked.
