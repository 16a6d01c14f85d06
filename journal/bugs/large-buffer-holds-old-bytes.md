# A large buffer or a sealed copy holds old bytes

**Found by** independent testing, before release 0.12.0. Release 0.11.0 gave the new bytes in each case, or `SIGBUS` in the last.

**How it showed.** A program with threads read a committed file through stdio, and was lent [a buffer of 1 MiB](../larger-calls.md). It then wrote the file through another handle, cut it, or took a lock after another node's change.
It still read the old bytes, even after `fseek`, and gave 0. A [sealed mapping](../sealed-copies.md) likewise missed a write through a descriptor that its task had from its shell.

**Cause.** The server can outdate the mount's pages, but not a program's own memory. Any read-only handle could borrow a buffer. A sealed copy was refused only for the write handles that the task itself had opened.

**Fix.** A file is read so far ahead only under `read_only`. A first fix spared streams that still grew, but a follower could write one after its commit, and then read on in its buffer. A sealed copy is refused while any handle on its node may write the file.

**Test.** `a_committed_file_is_read_far_ahead_only_if_its_reader_cannot_change_it` and `a_file_that_a_tasks_shell_has_opened_for_writing_stays_on_the_mount`.

**Open.** Each of these changes a `read_only` input against its rule, and gave old bytes with status 0. None has a test.

| The reader | Cause |
|---|---|
| Has a large buffer on a `read_only` input, renames the file, and writes it | The new name has no such rule, and only mappings are remembered across a rename |
| Has such a buffer, and writes through a descriptor from its shell, as by `3<>FILE` | `read_only` is checked at `open`, and a refill does not look for write handles |
| Has a sealed mapping, and is then sent a writable descriptor through a socket | The same check at `open` |
| Has a sealed mapping, and writes the file by a name that another node has since given it with `ln` and `rm` | Only links that are made on the mapping's node are noted |
