# A Python exception committed half a file

**How it showed.** Under `"close"`, with no rule, and outside `weir run`, readers got half a file while its writer exited 1.

**Cause.** `with` closes the file before the process exits.

**Fix.** At a `close` that could commit, the server looks on Python's stack for the arguments of `__exit__`, and at whether the interpreter is shutting down. If so the commit waits for the process, and the file fails with it. A pool's worker catches the exception, so the process that owns the pool is waited for too. A file with no rule that another task waits for is held until any program that closed it has gone on or ended. Holding every close was turned down: `cp a missing dir/` exits 1 just after a good one.

**Test.** `commits unwinding`.

**Cost.** A look at the stack in each such `close` by Python. An exception that is caught delays the commit by up to 10 s.

**As declared.** Under `"close"`, and outside `weir run`, another program's unwinding still commits, and so does a `close` in Python's `finally`. Nothing tells the first from a close that is meant. In the second, the interpreter shows that it is handling an exception, but so it does in
`except Exception: report.close(); raise`, whose file is whole and must commit.
A plain folder gives readers the same half, and `"close"` asks for a commit at any close. `commits declared::a_close_on_a_programs_way_out_is_a_close` shows both, and that `"exit"` gives `EIO`.
