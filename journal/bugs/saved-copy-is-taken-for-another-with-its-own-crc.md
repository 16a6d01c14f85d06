# One saved copy was taken for another

**How it showed.** Zarr chunks end in their own CRC32C, so all of one length have the same checksum. A freed chunk that was renamed got another chunk's bytes in `save_to`, and last night's copy passed for tonight's. `weir wait --saved` gave 0.
A checker of the promises found it. By reading, a condensed name was given any copy of its size, and none once it had been under an unsaved name.

**Cause.** A copy was known by its length and CRC32C, and a condensed name kept only its length.

**Fix.** The saver notes a SipHash of each copy that it makes, with its time. A condensed name keeps that, and where it came from. A copy of a file that has none must have both the checksum and the time.

A withdrawal still goes by the checksum. If it takes last night's copy for its own, the outcome is as if its own had been saved over that first.

**Tests.** In `saving parked`: `files_that_end_in_their_own_checksums_are_told_apart`, `a_condensed_name_is_not_given_another_copy_of_its_size` and `a_condensed_name_keeps_its_copy_and_gets_it_when_it_comes_back`.

**Cost.** The saver hashes what it copies. A saved file's record is about 20 bytes longer, and its condensed name no longer joins a run. Log format 7. Names that an earlier release condensed still go by their size.

Those names have no test, since nothing that was stored of them tells a right copy from a wrong one.
