# A Fortran reader creates a store's missing file

**Found by** independent testing of the clients: `fortran-reader-creates-a-stores-missing-file`.

**How it shows.** Under `cal/*.ms`, a listed reader opens a file that has yet to come with Fortran's plain `OPEN`. It makes an empty file, reads nothing, and gives 0.

**Cause.** gfortran asks for `O_RDWR | O_CREAT` even to read. A name with no rule of its own is awaited only by an `open` that cannot create it.

**Open.** No safe fix is known, and none was built. A reader makes its own lock file, database or log in a store with the same flags. A wait would hold those until the writer step ends,
as [the wait for a reader's own looks](directory-rule-hangs-a-readers-own-looks.md) did. A rule such as `cal/*.ms/**` says that every name is the writer's, and there the call waits.

**Test.** `open firing::a_reader_that_may_create_a_stores_missing_file_waits_for_it`, which is marked as known to fail.

**Ended** since [such folders must be declared](../declaring-folders.md). Every call of a store's reader waits for its commit. The test is `firing stores::a_reader_that_may_create_a_stores_missing_file_waits_for_it`.
