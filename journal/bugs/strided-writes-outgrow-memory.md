# Scattered small writes outgrew memory, and hung reads

Reproducers: `strided-writes-outgrow-memory`, `scattered-file-hangs-disk-reads`.

**How it showed.** Writing one column of a table grew two servers by 100 bytes a write. Reading such a file from disk stopped all reads on its node.

**Cause.** Each write stayed an extent, with a record on the heap that nothing counted. Loading one took 128 bytes of the arena, so one read could need more than the evictor frees.

**Fix.** Once a piece has 512 extents, its holes are filled with zeros (store `blob/gaps.rs`). That is not done for streamed files or `bytes` rules, where a hole means that bytes are to come.
For those, every extent on disk counts against the cap, and tiny extents are loaded into one block.
At first a load pinned that shared block outside the blob's lock, and a rewrite in place then skipped its later extents. A random test of scattered writes found it.

**Test.** `a_column_of_small_writes_stays_within_the_cap`, `a_spilled_file_of_tiny_extents_is_read_in_little_memory`, `scattered_writes_read_back_as_written`, and for the race `a_load_pins_no_shared_block_while_the_blob_is_locked`.

**Cost.** Filled holes take room. A growing file that has any is not streamed after a rename, and a rename to a `bytes` rule gets `EPERM`.
