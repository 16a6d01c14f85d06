# An exception in `async with` committed half a file

**How it showed.** A tester of [the fix for checkpoints](checkpoint-saved-in-an-except-block-fails.md) had an exception leave an `async with` whose `__aexit__` closes the file. The half committed, which it had not before.

**Cause.** That method runs after its call has returned, so its arguments on the stack looked left over.

**Fix.** In a coroutine they count all the same.

**Test.** `commits unwinding::an_exception_that_leaves_an_async_with_commits_nothing`.

**Cost.** A coroutine that saves a file while it handles an exception, and then exits with an error, can lose that file.
