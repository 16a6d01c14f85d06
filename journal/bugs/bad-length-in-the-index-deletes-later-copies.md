# One bad bit in a spill index deleted every later copy

**Found by** independent testing of the data plane. Reproducer: `bad-bit-in-index-deletes-later-copies`.

**How it showed.** One bad bit on each of two disks lost about 100 of 300 committed files.

**Cause.** A damaged record was skipped by its length, which no checksum covers. The start then cleared all that it had not found.

**Fix.** After a bad record, the next one is sought byte by byte: it must parse to its exact length, and have its checksum. The index is read into memory whole for that.

**Test.** `store restart::a_bad_bit_in_a_records_length_costs_only_that_record`.
