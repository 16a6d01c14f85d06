# With the library, `dup2` beside a write lost records, and a shared descriptor read zeros

**How it showed.** One thread wrote records while another switched its descriptor to a new file. Committed files lacked records and had zeros, with status 0. Two threads that wrote through one descriptor read zeros below its offset. Found by independent testing of the client.

**Cause.** A call through a ring moves the offset with `lseek`, and the bytes afterwards. Linux does both under one lock. Anything that ran between the two could see the gap, or give the descriptor's number to another file.

**Fix.** Nothing of the program's runs there any more. Only a process with one thread makes such calls through a ring, and it holds its signals meanwhile. Another process's read through the same descriptor waits for a write that is half made. Standing in for `dup2` was rejected: it misses `close`, `freopen` and raw calls, and cannot wait for a write that its own signal has interrupted.

**Tests.** `calls library`.

**Cost.** In a program that has started a thread, `read` and `write` go through the mount. At 4 KiB a call, that was [15 to 20 times slower](../small-calls.md). `pread` and `pwrite` keep their rings. Other programs make two more system calls for each `read` or `write`. Neither was timed. The library no longer stands in for `_exit` and `execv…`.

**A second `open`.** A read through another handle did not wait, and got zeros. Independent testing of the fix showed that, as `half-made-write-shows-zeros-to-another-descriptor`.
A read now waits for a half-made write through any handle on its generation, and so for a writer that has been stopped there. A read through the page cache cannot wait, so a read-only `open` does.
The tests are `calls library::a_second_open_shows_no_gap_…` and `sendfile_shows_no_gap_…`.

**Reproducers.** `client/dup2-beside-a-write-misplaces-it.sh` and `client/shared-descriptor-shows-zeros.sh`.

**Since 0.12.0** threads [take turns](../rings-beside-threads.md), and have their rings again.
