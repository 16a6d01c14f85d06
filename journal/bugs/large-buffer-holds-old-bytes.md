# A large buffer or a sealed copy holds old bytes

**Found by** independent testing, before release 0.12.0. Release 0.11.0 gave the new bytes in each case, or `SIGBUS` in the last.

**How it showed.** A program with threads read a committed file through stdio, and was lent [a buffer of 1 MiB](../larger-calls.md). It then wrote the file through another handle, cut it, or took a lock after another node's change.
It still read the old bytes, even after `fseek`, and gave 0. A [sealed mapping](../sealed-copies.md) likewise missed a write through a descriptor that its task had from its shell.

**Cause.** The server can outdate the mount's pages, but not a program's own memory. Any read-only handle could borrow a buffer. A sealed copy was refused only for the write handles that the task itself had opened.

**A first fix** read a file so far ahead only under `read_only`, and refused a sealed copy while any handle on its node might write the file. That judged a change by its name, at `open`. Each of these still gave old bytes with status 0.

| The reader | Cause |
|---|---|
| Has a large buffer on a `read_only` input, renames the file, and writes it | The new name has no such rule, and only mappings are remembered across a rename |
| Has such a buffer, and writes through a descriptor from its shell, as by `3<>FILE` | `read_only` is checked at `open`, and a refill does not look for write handles |
| Has a sealed mapping, and is then sent a writable descriptor through a socket | The same check at `open` |
| Has a sealed mapping, and writes the file by a name that another node has since given it with `ln` and `rm` | Only links that are made on the mapping's node are noted |

**Fix.** The large buffers are gone: programs with threads [are lent rings](../rings-beside-threads.md), which a server can take back. A change beside a sealed mapping is judged by its file and by the task that makes it, at `open` and again at each
write, resize and page that goes through a handle. The file is the same if it has the mapped one's inode, or if it has its checksum and the mapped one has, or may have had, another name. The library asks a second time once it has locked the copy, so no change fits between the server's answer and the lock.

**Tests.** `preload threads::a_reader_that_renames_and_changes…`, `sealed::a_mapped_file_cannot_be_changed_…` (two) and `a_file_that_a_tasks_shell_has_opened_for_writing_stays_on_the_mount`.

**Cost.** A sealed mapping takes one more request. A task is refused a change to an exact copy of a file that it has mapped, if another node has removed or linked that file.
