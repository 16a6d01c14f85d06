# Another user's library was preloaded

**How it showed.** A job that a task had submitted inherited `LD_PRELOAD`. weir removed that scratch folder, and another user put a library there.

**Cause.** The library lay in the `data_dir`, below `/var/tmp`.

**Fix.** It lies where no other user can change any folder above it: the `data_dir` or `~/.cache/weir`. Failing those it lies in the cluster's folder, which weir never removes, unless others could replace that.

**Test.** `commands`: `no_other_user_can_make_the_librarys_path`, which takes the path from `LD_PRELOAD`. The first reproducer looked for it in the scratch folder, and takes weir's own library for the other user's.

**Cost.** About 100 KB for each release stay in `~/.cache/weir`. A user with no home, and a cluster's folder below `/tmp`, is still exposed on hosts that lack that folder.
