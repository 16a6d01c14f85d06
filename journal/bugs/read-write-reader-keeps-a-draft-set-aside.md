# A reader with a read-write handle keeps a draft that was set aside

**Found by** independent testing of the clients.

**How it showed.** A listed reader opened a growing `"exit"` input with `O_RDWR`, as Fortran's plain `OPEN` and Python's `"r+b"` do. The writer renamed the file aside, and wrote a new one. The reader got the draft and end-of-file, with status 0.
That also happens in a store that is not streamed. A read-only reader got such a draft too, from a stream under `"close"`, and in one run under `after`.

**Cause.** The check at the reader's `close` needs the handle's `followed_at`. `calls/open/handle.rs` set that only for a handle that cannot write, and only under `"exit"`.

**Fix.** Under `"exit"`, every handle that a listed reader opens on a growing file has it. A handle's first write makes the same check, since a writer's `close` does not.

**Cost.** A look at the node's view of the folder in that `close` or write, and a request if another file has the name.

**Open.** Two parts remain. These ways were weighed by reading the code, and none was built.

| Part | Way | Why not |
|---|---|---|
| `"close"`, `after` and `bytes` | The same check | The log says only where a file was at its commit, which trails the call that met the rule. A folder's rename need not wait for that, so a rotation just after a good `close` would fail its follower. And a draft can commit before its successor is made, when the check finds nothing |
| A store's file | The same check | The catalog keeps the paths that a file has left only if it has a rule with readers, so a rotation after the commit would fail the reader. To keep more changes what the log's entries do, which needs a new level |
| A store's file | Have the `open` wait, as a read-only one does | It would block a try at an empty lock file, as [a wait in the lock](look-commits-half-a-stores-file.md) did |

Independent testing of the fix found updates, appends and a reader's own rename or removal unchanged. A read-write handle that has read nothing now gives `EIO` at its `close` too, if the draft was set aside.

**Test.** `readers drafts::a_reader_with_a_read_write_handle_does_not_keep_a_draft_that_is_set_aside` and `such_a_reader_keeps_a_file_that_was_committed_in_place`.
In `open commits`, `a_follower_keeps_a_draft_that_is_set_aside_before_its_close` shows that a plain folder gives the first, and `a_stores_reader_with_a_read_write_handle_does_not_keep_a_draft_that_is_set_aside` is marked as known to fail.

**Since then.** The part about stores has ended, since [such folders must be declared](../declaring-folders.md). The test is `firing stores::a_reader_with_a_read_write_handle_does_not_get_a_draft_that_is_set_aside`.
