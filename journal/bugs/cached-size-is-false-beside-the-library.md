# With the library, a cached size was above 2^61

**How it showed.** `statx` with `AT_STATX_DONT_SYNC` gave a writer that size for its own file. Found by independent testing of the client.

**Cause.** While a ring writes a file, the kernel is given a false size, which it shows to a caller that forbids it to ask.

**Fix.** The library asks again when it sees such a size.

**Tests.** `calls small::a_cached_size_is_one_that_the_file_has_had`. `handles kernel::each_ring_gives_the_kernel_a_larger_false_size` now looks by a raw system call, with the same assertions.

**What is left.** A raw system call still gets the false size. `open handles::a_cached_size_from_a_raw_call_is_one_that_the_file_has_had` shows that, and is marked as known to fail.

**Reproducers.** `client/cached-size-is-false-beside-the-library.sh`.
