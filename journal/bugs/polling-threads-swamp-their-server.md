# Threads that listed one folder swamped their server

**Found by** independent testing under stress: `polling-threads-swamp-their-server`.

**How it showed.** 1,000 threads that each listed a folder of ten files had not ended after 60 s.

**Cause.** Before each use of a name, the server looked in `/proc` for a lock on each open handle of the directory, and each look read all its descriptors.

**Fix.** A process's handles of one directory share one look, and a look serves every call that began before it.

**Tests.** `waits crowds::a_call_looks_once_for_locks_on_a_directory_that_is_open_many_times`.
