# A bad block in the overflow hangs other files

**Found by** independent testing of copies and the overflow: `bad-block-in-overflow-hangs-other-files`.

**How it showed.** If the shared disk gives `EIO` for one file, its readers hang, and their node can then read nothing else in the overflow.
The errors were injected with `strace` into one file of 100 MiB, of which eight programs read a part each.

**Cause**, from reading the code. Such an error is retried for ever, also when nobody waits, and each extent keeps one of the eight threads.

**Fix.** A read that has got `EIO`, `EBADMSG` or `EUCLEAN` for 5 s, while the disk took a synced write after each try, has met damage. Further reads of that open file give up after two tries. A look at the folder was rejected as the proof, since a client's cache answers that during an outage.

**Cost.** If one server of a striped disk gives errors for over 5 s while the others work, its files' readers get `EIO` and do not wait. Other lasting errors for one file, and reads that hang, still keep a thread each.

**Test.** `copies as_root::a_lasting_error_for_one_file_in_the_overflow_reaches_its_reader`.
