# A file that was saved in an `except` block failed

**How it showed.** A tester of programs wrote a checkpoint while handling an exception, closed it properly and exited 1. The checkpoint failed, if the exception had passed through any `with` before.

**Cause.** The arguments of that earlier `__exit__` still lay on the stack, and [were taken for this one's](python-exception-commits-half.md).

**Fix.** Where one of Python's own file objects is closed, the arguments count only with a sign that their call is in progress: the method's object before them, or a live tuple of them.

**Test.** `commits unwinding::a_file_that_is_saved_while_an_exception_is_handled_commits`.
