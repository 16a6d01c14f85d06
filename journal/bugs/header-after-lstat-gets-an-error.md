# Reading a header after `lstat` gets an error

**How it showed.** Outside `weir run`, or in the writing step, Python called `lstat` on a growing file that was still under 64 KiB. `Path.resolve`, and `glob` of a plain name, both do. If it then read no more than
was there, its `close` got `EIO`.

**Cause.** Those are the very calls of [an archiver that packs a part](size-so-far-cuts-an-archive.md).

**Fix.** The server reads which function the interpreter is in (process `python.rs`). The `lstat` of `realpath`, `lexists` and `islink` is not remembered, since they pass no size on.

**Test.** `a_header_can_be_read_after_the_path_was_resolved`.

**Cost.** A look at the stack in each of Python's `stat` calls on a growing file. Outside `weir run` under `ptrace_scope = 1` the server may not look, and the error stays, since a short archive is worse.
