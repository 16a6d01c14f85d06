# With an overflow, a server outgrows its memory

**Found by** independent testing of copies and the overflow: `overflow-lets-a-server-outgrow-its-memory`.

**How it shows.** With an overflow, 1.5 million scattered writes to a file take a server over 80 MiB past its memory limit.

**Cause**, from reading the code. `Budget::records` counts the extents in the spill, and not those in the overflow.

**Open.** No fix has been tried.

**No test.** It needs gigabytes of offsets, and minutes.
