# A `stat` beside a write uncovered zeros

One thread appended, one called `fstat` in a loop, and a third read the file. Of 20 copies by `sendfile`, 11 to 17 had zeros, with or without the library, and 11 on 0.8.0.
A plain `read` through a handle that was older than the write gave zeros in 2 to 7 of 20. That was new, since such a handle now [follows its task's writes](../older-handles.md) through the page cache.

**Cause.** The kernel pads the last page with zeros. A write drops that page before it returns, but the file is longer before that. An answer to `stat` gave the kernel the new size while it still had the page.

**Fix.** A growing file lists the writes that are making it longer, until their pages are dropped. An answer to LOOKUP, GETATTR or WRITE, a SETATTR that sets no size, and a stored last byte first drop the pages of those that the size includes.

Answering with the size from before the write would have needed no wait. But a reader could then get bytes, and afterwards a smaller size, which `tail -f` takes for a truncation.

**Test.** `handles sizes::a_size_that_is_asked_for_beside_a_write_uncovers_no_zeros`. A [far smaller window](copy-of-own-file-gets-zeros.md) is left.

**Cost.** A `stat` that meets such a write, on a file with cached pages, waits for one more notice to the kernel. It was not measured.
