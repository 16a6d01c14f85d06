# `/dev/stdin` of a sized stream gives `EIO`

**Found by** independent testing of the clients: `dev-stdin-of-a-sized-stream-gives-eio`.

**How it showed.** Three nodes, no fault. `chunk` has `stream = true`, `commit = { bytes = 8 }` and a listed reader. Its writer, on n1, has written 4 bytes. The reader, on n2, runs `exec <chunk; head -c 4 /dev/stdin`.
The writer writes the rest and exits 0. The reader then runs `xargs -a /dev/stdin`, whose `open` gives `EIO`: "it was deleted or replaced while it was open". Nothing was. `/dev/fd/N` does the same, with or without the library.
It passes under `commit = "close"`, and without the first `head`.

**The promise.** B14 and A8: a reader gets the whole file unless its writer fails. The manual has `EIO` for a file that has failed or is lost.

**The cause.** The handle lives on the FUSE inode of a growing file, which no longer suited after the commit, and the kernel looks nothing up for `/dev/fd`.
The server fell back on the last file to have been opened through that inode, which had been closed.

**Fix.** The kernel's second attempt is served on that inode, since its declared size is the committed one. It costs nothing.
At first that was done even while the fallback worked. It took the place of the open file, so after `rm` a further `open` waited for the name. Independent testing of the fix showed that, as `dev-stdin-of-a-removed-sized-stream-hangs`.

**Test.** `calls small::standard_input_can_be_opened_again_after_a_sized_stream_has_committed` and `…_has_been_removed`.
