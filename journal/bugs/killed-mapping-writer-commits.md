# A forked worker's death did not fail the file that it had mapped

Half of a file committed.

**Cause.** Only the handle's opener was judged.

**Fix.** Once pages have been written back, a process is judged if it has asked for a page or synced. So is one that forked from a process with the mapping and ran no new program, unless SIGTERM ended it: pools send their workers away with that, whether or not they know of the mapping.

**Test.** `handles mappings::a_forked_worker_that_is_killed…`, and for what is left, `a_worker_that_is_sent_away_after…`.

**Open.** A forked worker that touched only pages which others had read in, never synced, and got SIGTERM or had closed its descriptor, is not seen, so its half-made change can commit. It sends no request that tells it from an idle worker
of a pool. A parent that checks its workers' statuses avoids it, under `"exit"`.

An idle worker's death must fail nothing, so a fix needs a sign that this one touched a page. These were reasoned, and none was built:

| Sign | Why not |
|---|---|
| A request | A fault on a cached page sends none |
| Its `smaps` | Its mappings are gone before its first FLUSH |
| A write-back as it dies | That takes its parent's changed pages too |
| `write_bytes` in `/proc/PID/io` | It counts all files, and leaves out a page that was changed already |
| Who sent the signal | That says nothing of what it touched |
| A handler in the library, to look before it dies | A caught SIGTERM interrupts its calls in the mount, which fails the task of any pool that is sent away |
