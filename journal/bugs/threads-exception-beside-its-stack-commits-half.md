# A thread's exception that lay beside its stack committed half

**How it showed.** A review of [the hold for an exception](python-exception-commits-half.md) ran 21 ways to fail on nine builds of Python. In a thread pool, a plain `with open(…)` committed half on one of them, and not after
a change of its imports.

**Cause.** Any address within 16 KiB of a thread's stack pointer was taken to be in its stack, and so to be no object. But a shallow stack ends sooner, and is mapped just below Python's newest objects.

**Fix.** The stack ends at glibc's record of the thread, and nothing beyond that is searched. With another C library the margin stays.

**Test.** `commits unwinding::an_exception_that_lies_just_above_its_threads_stack_commits_nothing`.
