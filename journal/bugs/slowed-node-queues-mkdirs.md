# `mkdir`s that queued behind a slow server take long to drain

**Open.**

**How it showed.** Tasks made 60 folders a second in one parent, while their server ran a tenth of the time for 40 s. The last returned 6 to 8 s after it was well again, where 5 are promised.
On a crowded machine, and with every `mkdir` waiting for the log, it took 23 s.
A `mkdir` of a folder that exists queues too, since a task's first look takes a sync: 300 at once took 17 s there.

**Cause.** The kernel holds the parent's lock through each `mkdir`, so the server sees one at a time and cannot batch them. Each takes a sync and two log entries.

**No full fix.** A `mkdir` must get the log's answer, so a queue of N takes N round trips at least, and N has no bound. Answering ahead of the log told two racers that each had won.

**Left to try.** One log entry in place of two, where both folders are in one shard, would shorten the queue by about a third.

**Test.** `a_queue_of_mkdirs_ends_within_five_seconds`, which is expected to fail.
