# A file committed `after` a flag that had gone or failed

Half a file committed although its flag had been removed with its folder. Another committed with its second prerequisite, although the first had been written again and had failed.

**Found** by independent testing of the pipeline file's rules (`after-commits-half-once-its-flags-folder-is-gone.sh`, `after-commits-though-a-prerequisite-failed.sh`).

**Cause.** Each prerequisite was awaited once, and never looked at again. The second look at a `close` excused any missing folder, in case that had been moved with the file.

**Fix.** The wait ends only when one look finds them all committed. No missing folder is excused. Instead the file's home watches its directory's path, and when that changes it works out where the prerequisites are now. That also stops a file whose night was moved aside from committing on the next night's flag.

**Cost.** A commit under `after` takes one more round trip for each folder on its flags' paths, and one for its own.

**Test.** `firing flags::a_flag_whose_folder_has_been_removed_does_not_count`, `a_file_fails_with_a_prerequisite_that_has_failed_since_its_commit` and `a_file_follows_its_flag_when_another_node_moves_their_folder`.
