# `zcat` of one committed input waits for its whole writer step

Under `raw/**` with the default `"exit"` and no directory rule, a listed reader's `zcat raw/1.gz` does not return until the writer step has ended. A script that runs a writer and then a reader for each scan never ends.

**Found by** independent testing of everyday programs. Reproducer: `zcat-waits-for-the-whole-writer-step`. 0.10.0 has it too.

**Cause.** gzip opens its file's folder, only to call `openat`. Under such a rule every OPENDIR waits, so that programs which [list without the C library](early-lister-gets-eio.md) get whole listings.

**Open.** No safe fix is known. gzip's `open` of the folder has the flags of `os.fwalk`'s, and the wait cannot be put off until the listing, since the kernel then locks the folder against its writer.
Without the wait, those programs would get `EIO` in stores that they list today. To exempt gzip by its name would be a guess about a program.

**Test.** `open limits::gzip_reads_a_committed_input_before_its_writer_step_has_ended`, which is marked.
