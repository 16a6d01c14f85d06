# An archive was cut at the size so far

**How it showed.** Python's `tarfile`, outside `weir run` or in the writing step, archived half a file with status 0.

**Cause.** It goes by `stat`, and only five programs were known to.

**Fix.** A process that `lstat` told a size so far, and that then reads exactly that much of the longer committed file, gets an error from `close`, and its task fails. Python's `read` is cut at that size, or its buffer would hide where it stops.

The first fix did so after any `stat`, and cut every program's reads. Then `[ -e f ] && read line < f` left a shell unable to write, and a loop of `pread`s skipped the rest of the cut block with status 0.
Now `pread` is not cut, and a read that starts where the uncut one would have ended is refused. Only a `read` of the size of Python's buffer is cut: one `os.read` after `realpath` got a part, with status 0.

With `dereference=True`, `tarfile` makes the same calls as a program that looks for a file and reads its header. So the server reads which function the interpreter is in (process `python.rs`), and `tarfile`'s
`stat` waits as `tar`'s does. Where the server may not look, every `stat` counts as an `lstat`.

**Test.** `pythons_tarfile_waits_for_the_final_size_whether_or_not_it_follows_links`, `an_archiver_that_stops_at_the_size_so_far_fails`, `a_look_at_a_growing_file_spoils_no_later_read`, `an_unbuffered_read_gets_its_full_count_after_a_look`.

**Cost.** A process that called `lstat` on a file while it was small, and then reads only its start, gets that error too. So does one whose calls the server may not see, after any `stat`.
