# `weir salvage` calls a marked file whole

**Found by** independent testing of a file's states: `salvage-calls-a-marked-file-whole`.

**How it shows.** `weir salvage` of a folder counts an image from a short scan as whole, and leaves no note.

**Cause**, from reading the code. The server's answer tells only whether a file is cut short, and not whether it is marked.

**Fix.** The server answers for a marked file as for one that is cut short, with the mark as the cause. It costs nothing.

**Test.** `firing marks::a_salvage_counts_a_marked_file_as_incomplete`.
