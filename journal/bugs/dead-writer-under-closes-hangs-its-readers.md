# The readers of a dead writer's `closes` file waited for ever

Under `closes = 2`, a task was killed between its two closes, and was not run again. Its step had no `tasks`.

**Cause.** The closed file outlived its task, in case another would close it.

**Fix.** Under `closes` and `after`, an uncommitted file [fails with any task that wrote it](../undoing-nothing-for-a-retry.md#what-went-with-it).

**Test.** `tasks endings::after::the_readers_of_a_writer_that_dies_between_its_closes_get_an_error`.

**Cost.** The tasks that had written their parts of that file must be run again too.
