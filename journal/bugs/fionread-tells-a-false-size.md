# `FIONREAD` told a false size

**How it showed.** It gave 2 GiB for a streamed file of 2,000 bytes.

**Cause.** The kernel answers from the size that it holds, which is a stand-in.

**Fix.** The library has the kernel ask for the real size first.

**Test.** `fionread_waits_for_the_final_size`.

**Open.** Without the library no request reaches the server, and the stand-in is what keeps page-cache reads from ending early. There the test is expected to fail.

No fix is possible in the server. For a regular file, `do_vfs_ioctl` answers `i_size_read(inode) - filp->f_pos` itself, cut to an `int`, so the call can neither wait nor be refused.
The stand-in's low 32 bits could be made 0, but a program takes that for an empty file. To hold each `open` until the size is known would end streaming.
