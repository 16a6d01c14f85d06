# A copy missed what its task had just changed in a mapping

A task mapped a `"close"` file anew, changed a page and copied the file. About half of the copies had the old bytes, with status 0. `numpy.load` with `mmap_mode="r+"` in a loop does this.

**Cause.** The reader's `open` came with the mapping's own node id, so the changed page was left alone. The close of the mapping before it then committed the file, and the `open` fetched that generation and walked the path again. The page was written back too late.

**Fix.** A read-only `open` has its task's pages written back under every node id, its own too, before it chooses a generation.

**Test.** `handles mappings::a_copy_beside_a_commit…`.

**Cost.** Such an `open` drops the pages of its task's mapping of that file.
