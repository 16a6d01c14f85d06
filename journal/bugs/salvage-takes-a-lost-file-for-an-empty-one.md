# `weir salvage` took a file of which nothing was found for an empty one

**How it showed.** A file was synced and failed a second before a crash of all nodes. `weir ls` then listed it as moved to the overflow, and `weir salvage --partial` gave an empty file and status 0. Without an overflow it says that nothing survives, with status 1.

**Cause.** A move stores the best that the holders have, so that they can be released. If they had nothing, or were silent, that was a file of no bytes, which then passed for a copy.

**Fix.** Such a file is no copy, for `weir ls`, `weir why` or `weir salvage`. A file that its writer left empty is told apart by its recency.
`weir salvage` also gives an error, where it gave a shorter copy, while a member that may have more is silent.

**Tests.** `faults overflow::a_failed_file_whose_holders_had_nothing_is_not_salvaged_as_an_empty_one`, and the data plane's `keeping::a_move_that_found_nothing_is_not_taken_for_an_empty_file`
and `keeping::a_silent_holder_of_synced_bytes_is_awaited_until_it_is_retired`.
