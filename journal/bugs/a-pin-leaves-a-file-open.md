# A holder kept a file open for a reader that had gone

**How it showed.** Simulator seed 77021725: a data link was never closed.

**Cause.** A fetch had asked one holder twice. Its pin took the first answer, `Absent`, and let go of the link. The second open then succeeded, and nobody closed it.

**Fix.** A pin that is refused sends `Close`.

**Tests.** The seed is in `nights_that_once_failed_keep_every_promise`, with 77000002, which was a deleted file that was never saved. Later changes have altered what those seeds do, so they no longer force these orders.
