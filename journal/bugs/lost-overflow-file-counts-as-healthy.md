# A file that was known to be missing from the overflow counted as healthy

**Found by** independent testing of the overflow. Reproducer: `lost-overflow-file-counts-as-healthy`, `accepted-loss-hides-lost-overflow-files`.

**How it showed.** A read gave `EIO` and status named the file, but said healthy. `weir down` gave 0.

**Cause.** That damage was only a sentence among the problems.

**Fix.** Each shard's carer looks for the listed files at its start and twice a minute (node `overflow/missing.rs`). A node that finds one missing, or meets damage in a read, checks the listed file again and logs that in `Stowed::is_damaged`. The file then counts as lost for `weir wait`, `ls`, `status`, `down` and `keep`, also after a restart.
It stays listed, and reads still try it, so its sound bytes can be read and so can a file that has just been put back. Whoever then reads it back whole clears the mark. Unlisting it was rejected for those two reasons.

**Cost.** A field, an op and a query of level 12. `save_to` does not try a marked file.

**Tests.** `copies overflow::a_file_that_is_missing_there_is_found_with_no_read_and_is_not_healthy` and `damage_there_is_known_through_a_restart_and_costs_only_its_bytes`.

**What is left.** Damage is unknown until a read meets it, and is logged a fraction of a second after that. A missing file is unknown until the next look.
