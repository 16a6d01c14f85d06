# Outside `weir run`, an inherited input passes no mark on

**Found by** independent testing of a cluster under faults: `inherited-input-loses-its-mark-outside-a-task`.

**How it shows.** Outside `weir run`, a program that inherits a marked input, as in dash's `tee copy <image`, makes outputs with no mark.

**Cause**, from reading the code. Only `weir run` looks at inherited descriptors.

**Fix.** The same look is taken for any other process, before it first makes or writes a file. Its first read would not do, since the page cache may answer that. An input that it has closed by then is not seen.
An orphan's handle on an older version at first marked a plain `cp` too (`old-handle-marks-a-whole-files-copy`). Such handles no longer count for a process that has opened the file itself.

**Cost.** One listing of `/proc/PID/fd` for each process that writes outside `weir run`.

**Open.** If its shell has opened the file, as dash does, the false mark remains. An inode does not tell which of two handles a descriptor leads to, so both count.

**Test.** `firing marks::an_inherited_input_passes_its_mark_on_outside_a_task`.

The closed input and the false mark each have a test in `open marks`, which is marked as known to fail.
