# A time that is set on a removed file is ignored

**Found by** independent testing that compared random calls with a disk: `set-time-on-a-removed-file-is-ignored`.

**How it shows.** A task opens `a` with `O_RDONLY | O_CREAT`, and removes it or renames another file over it. `futimens` on the handle gives 0, and `fstat` still gives the old time.
It is right while the file has its name, through a read-write handle, and for `fchmod`. The library makes no difference.

**Cause.** `set_meta` gives the time only to a growing file that the node still lists and can hold, and the handle's `fstat` goes by the growing file's own time.

**Fix.** A removed file's time goes to the growing file that the handle has.

**Test.** `calls small::a_time_is_set_through_a_read_only_handle_of_a_removed_file`.
