# `weir salvage` calls a marked file whole

**Found by** independent testing of a file's states: `salvage-calls-a-marked-file-whole`.

**How it shows.** `weir salvage` of a folder counts an image from a short scan as whole, and leaves no note.

**Cause**, from reading the code. The server's answer tells only whether a file is cut short, and not whether it is marked.

**Open.** No fix has been tried.

**Test.** `open marks::a_salvage_counts_a_marked_file_as_incomplete`, which is marked as known to fail.
