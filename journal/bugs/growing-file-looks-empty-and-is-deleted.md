# A growing file looked empty

**How it showed.** `find -empty -delete` removed a synced file of 1 MB.

**Cause.** Programs outside `weir run` and the writing step were told the safe bytes, which are 0 for an unstreamed file.

**Fix.** They are told the bytes written. Those trail, so a 0 is confirmed by the file's home first.

**Test.** `a_growing_file_with_bytes_never_looks_empty`.

**Cost.** Such a `stat` of a file that looks empty waits for its home, and then for up to 0.4 s.
