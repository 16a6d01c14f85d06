# A time that is set on a removed file is ignored

**Found by** independent testing that compared random calls with a disk: `set-time-on-a-removed-file-is-ignored`.

**How it shows.** A task opens `a` with `O_RDONLY | O_CREAT`, and removes it or renames another file over it. `futimens` on the handle gives 0, and `fstat` still gives the old time.
It is right while the file has its name, through a read-write handle, and for `fchmod`. The library makes no difference.

**Cause.** From reading the code: `set_meta` in `calls/stat/setattr.rs` gives the time to a growing file only if `growing_here` finds that by the entry, and `Attributes::of_growing` goes by the growing file's own time. This has not been confirmed.

**Open.** No fix has been tried.

**Test.** There is none, for lack of time.
