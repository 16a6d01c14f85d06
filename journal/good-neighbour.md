# A library that does no harm

The library is in every program of every task, so whatever it breaks, weir has broken.

| What broke | Why | What was done |
|---|---|---|
| A program from a Rocky 8 container did not start | `dlsym` and `pthread_testcancel` were bound to `GLIBC_2.34` | It is linked against no C library, only `libdl.so.2`. Pinning old versions was rejected by reasoning: before 2.30, the loader fails if libc lacks a symbol that it was said to have. An unversioned `memcpy` binds to glibc's oldest, so long copies call `memmove` |
| A profiler after it in `LD_PRELOAD` missed most writes | Short cuts never reach the next library | At its start it asks which library defines each next function. Unless that is glibc, it takes no short cut. Each function now passes on under its own name, since a profiler may know `pwrite` and not `pwrite64` |
| A program with AddressSanitizer and options of its own did not start | Its `__asan_default_options` hid the library's | `weir run` also sets `ASAN_OPTIONS`. Both stay, since either can be overridden |

## The size that the kernel believes

The kernel does not see a ring's bytes. A raw `pwritev2` with `RWF_APPEND` was placed at the last size that it knew, overwrote
bytes, and the program exited 0. The request looks like any `pwrite`.

Asking `/proc` for the caller's flags would miss io_uring. Keeping the kernel's size current would leave a window. So the size is made
*wrong in a known way*: as a ring starts, `FUSE_NOTIFY_STORE` sets it to 2^61, and any answer that sets it right closes the
ring first. A write near that offset can only have gone by the false size, and is refused. Appending it was rejected, because the
descriptor's offset would then be false too.

## Shared bytes in safe code

`Ring::peek` returned `&[u8]` over memory that a program can change, which lets the compiler assume that it does not. It now returns
`&[AtomicU8]`, and the store copies from either kind of byte through a raw pointer, and checksums its own copy.
