# A bad block in the overflow hangs other files

**Found by** independent testing of copies and the overflow: `bad-block-in-overflow-hangs-other-files`.

**How it shows.** If the shared disk gives `EIO` for one file, its readers hang, and their node can then read nothing else in the overflow.
The errors were injected with `strace` into one file of 100 MiB, of which eight programs read a part each.

**Cause**, from reading the code. Such an error is retried for ever, also when nobody waits, and each extent keeps one of the eight threads.

**Open.** No fix has been tried.

**Test.** `open as_root::a_lasting_error_for_one_file_in_the_overflow_reaches_its_reader`, which is marked as known to fail.
