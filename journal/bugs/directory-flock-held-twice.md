# A streamed directory's lock had two holders on one node

Both workers got an exclusive `flock`.

**Cause.** Each streamed listing has its own node id, and one node's holders were left to the kernel.

**Fix.** The server orders them as well.

**Test.** `handles locks::a_streamed_directorys_lock_has_one_holder_on_a_node`.
