# A submitted job loaded another user's library

**Found by** independent testing of the guards and the admitted limits: `submitted-job-loads-anothers-library`.

**How it showed.** For a user with no home and a cluster below `/tmp`, a job on another host inherited a path that anyone could make there.

**Cause.** The cluster's folder was a last resort, even below a folder that all can write to.

**Fix.** The library is kept only where no other user could make its path. With no such place, tasks run without it.

**Cost.** Small calls are slower for such a user. `weir doctor` says why. The old kernels' guests had `/var/tmp` as their home, and so lost the library until they were given a real one.

**Tests.** `commands as_root::no_library_is_preloaded_from_where_another_host_may_have_another_users`.
