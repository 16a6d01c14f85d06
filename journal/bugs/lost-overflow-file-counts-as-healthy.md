# A file that was known to be missing from the overflow counted as healthy

**Found by** independent testing of the overflow. Reproducer: `lost-overflow-file-counts-as-healthy`, `accepted-loss-hides-lost-overflow-files`.

**How it showed.** A read gave `EIO` and status named the file, but said healthy. `weir down` gave 0.

**Cause.** That damage was only a sentence among the problems.

**Fix.** Each shard's carer looks for the listed files at its start and twice a minute (node `overflow/missing.rs`). A node that finds one missing, or meets damage in a read, checks the listed file again and logs that in `Stowed::is_damaged`. The file then counts as lost for `weir wait`, `ls`, `status`, `down` and `keep`, also after a restart.
It stays listed, and reads still try it, so its sound bytes can be read and so can a file that has just been put back. Whoever then reads it back whole clears the mark. Unlisting it was rejected for those two reasons.

`weir wait` still gave 0 until the next look. It now looks for the files at or below its path itself.

**Cost.** A field, an op and a query of level 12. `save_to` does not try a marked file. With an overflow, `weir wait` walks its folder, and makes a `stat` for each file that has moved. It goes by the catalog while that disk is away, which shows no loss. The first form gave such a disk 5 s for each path, and independent testing showed that this broke `--timeout`. `--saved` goes by the archive, and does not look.

**Tests.** `copies overflow::a_file_that_is_missing_there_is_found_with_no_read_and_is_not_healthy`, `a_wait_finds_out_for_itself_that_a_file_has_gone_from_there`, `a_wait_does_not_stand_for_each_path_while_it_is_away` and `damage_there_is_known_through_a_restart_and_costs_only_its_bytes`.

**Still open.** Damage inside a file is unknown until a read meets it, and that read gets `EIO`. Having `weir wait` read the bytes back was rejected: it would take hours for a night's folder, in a command that scripts run before each step, and says nothing of the next minute.
`copies overflow::a_wait_does_not_read_a_file_that_is_damaged_there` shows what is left, and that a plain folder gives the same.

Independent testing of the look at the overflow found the regression `wait-takes-5s-a-path-while-the-overflow-is-away`, which is repaired.
