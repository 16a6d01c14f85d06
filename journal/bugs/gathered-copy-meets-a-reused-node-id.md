# A gathered copy could have filled a later generation's pages

Found by reading, and never seen.

**Cause.** A copy waits up to 100 ms. Meanwhile the kernel could forget the id, which is the inode number, and the next generation get it.

**Fix.** The copy counts as a lookup.

**Test.** `a_pinned_id_outlasts_the_kernels_lookups`, in the mount's `ids/table.rs`.
