# Two drains at once never ended

**How it showed.** No fault was needed.

**Cause.** Repair jobs stayed with a worker that had begun to drain, and that might not claim them.

**Fix.** A draining node suits no job.

**Tests.** `copies on_disk::two_drains_at_once_both_end`.
