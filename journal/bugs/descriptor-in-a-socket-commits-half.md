# A descriptor that dies in a socket commits half a file

**Found by** independent testing of the library and the mount: `descriptor-in-a-socket-commits-half`.

**How it shows.** Under `"close"`, half a file commits if its writers are killed while its last descriptor waits in a Unix socket.
The writer sent the descriptor to its child and closed its own. Both were killed 0.3 s later.

**Cause.** Such a descriptor sends a RELEASE and no FLUSH. `judge_release` goes by the sender's healthy `close`, and looks at the opener only if a second has passed.

**Fix.** The library tells the server of each descriptor that `sendmsg` is about to send. Each that is taken out is closed in the end, with a FLUSH, and so is the sender's. If a RELEASE comes after too few, one has died in its socket, and a file that a close would commit fails.
That needs no timer and no status, so it also catches a receiver that dies alone.

**Cost.** A request for each such descriptor. A file also fails if its descriptor was sent to a process that dropped it unread, though the sender wrote all of it.

**Tests.** `calls library::a_descriptor_that_dies_in_a_socket_fails_its_file` and `a_descriptor_that_comes_back_or_could_not_be_sent_fails_nothing`.
For what is left, `open commits::a_descriptor_that_dies_in_a_socket_fails_its_file_without_the_library`.

**Open.** The server hears nothing without the library, or of `sendmmsg`. And the closes of other copies, made by `dup` or `fork`, can make up the count. The sender's status is then looked at only if a second has passed.
The RELEASE of a descriptor that dies in a socket is the same request as that of the sender's `close`, and names no process. So only its time tells them apart.
To judge the opener at every RELEASE would fail, by a race, the whole file of a writer that is killed just after its `close`. It would still miss a receiver that dies alone.
