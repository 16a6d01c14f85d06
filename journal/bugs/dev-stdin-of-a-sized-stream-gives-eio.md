# `/dev/stdin` of a sized stream gives `EIO`

**Found by** independent testing of the clients: `dev-stdin-of-a-sized-stream-gives-eio`.

**How it showed.** Three nodes, no fault. `chunk` has `stream = true`, `commit = { bytes = 8 }` and a listed reader. Its writer, on n1, has written 4 bytes. The reader, on n2, runs `exec <chunk; head -c 4 /dev/stdin`.
The writer writes the rest and exits 0. The reader then runs `xargs -a /dev/stdin`, whose `open` gives `EIO`: "it was deleted or replaced while it was open". Nothing was. `/dev/fd/N` does the same, with or without the library.
It passes under `commit = "close"`, and without the first `head`.

**The promise.** B14 and A8: a reader gets the whole file unless its writer fails. The manual has `EIO` for a file that has failed or is lost.

**The cause** (from reading). The handle lives on a `Role::Growing` FUSE inode, which no longer suits after the commit (`weir-mount/src/calls/open/fuse_ino.rs:60`), and the kernel looks nothing up for `/dev/fd`.
So `calls/open/handle.rs:52` falls back on `reopen`, which uses `node.open_file()`. For a shared inode that is only the last file to have been attached (`calls/open/opening.rs:58`), and it has been closed.

**Open.** No fix has been tried.

**Test.** `open calls::standard_input_can_be_opened_again_after_a_sized_stream_has_committed`, which is marked as known to fail.
