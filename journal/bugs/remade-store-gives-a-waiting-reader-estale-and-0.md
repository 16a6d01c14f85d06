# A reader that waited in a remade store got `ESTALE`, and status 0

**Found by** independent testing of the clients.

**How it showed.** A reader waited in `open` for a chunk. The writer's retry removed the store, made it again and wrote the chunk. The `open` got `ESTALE`, and `cat chunk | gzip > out` committed an empty result.

**Cause.** The wait ended with `ESTALE`, which used up the kernel's one retry. The OPEN then asked for another. Since that is its usual way to another FUSE inode, its `ESTALE` was never taken for one that reaches the program.

**Fix.** The second walk of an `open` that only reads is given its own FUSE inode at once. An `ESTALE` from any other fails its task if the kernel has already tried again for that thread.

**Cost.** A read-write `open` that waits through such a retry still gets a needless `ESTALE`.

**Tests.** `calls remade::a_reader_that_waits_in_a_store_gets_its_chunk_from_the_one_that_replaces_it` and `an_open_whose_second_walk_is_stale_too_fails_its_task`.
