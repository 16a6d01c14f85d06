# Calls that queued in one folder took long to drain

**How it showed.** Tasks made 60 folders a second in one parent, while their server ran a tenth of the time for 40 s. The last returned 6 to 8 s after it was well again, where 5 are promised.
In the outside check, on a crowded machine, 300 tasks waited up to 19 s in the `mkdir` of a folder that existed, 26 s in `open` and 14 s in `rename`.

**Cause.** The kernel holds a folder's lock through each call that changes it, so the server saw one at a time, and no two shared a round trip. This is what each waited for under that lock:

| Call | Before | Now, in a crowd |
|---|---|---|
| `mkdir` of a folder that exists | A sync, if it was the task's first look at the parent | Nothing |
| `mkdir` of a new one | That, and two log entries; four under `save_to` | Nothing |
| `open` that creates a file | That sync. And a log entry, unless the last create had begun within 100 ms, which a slow one never had | Nothing |
| `rename` of a file | A log entry | The same |

**Fix.** The waits have moved out of the lock, and each call still gets the log's answer.

- The library announces a `mkdir` by asking for an extended attribute, which takes no lock. The task's first looks are taken there.
- If over 16 are queued in the same parent, and that queue has lasted half a second, MKDIR changes nothing and answers `EINPROGRESS`. The library's next request makes the folder.
- An `open` that may create takes its first look into a crowded folder as it passes that folder's name. That is within the same call, so it sees all that it did before.
- A folder counts as crowded from the end of the last create or rename in it.

At first any two calls made a crowd. A tester of real programs found that an inotify watcher then heard of one folder in 40.
Answering ahead of the log had told two racers that each had won. Making the folder in the first request would have passed by the kernel's checks, such as for a read-only mount.

**Open.** These still wait for one log entry or two under the lock, so hundreds at once in one folder can take over 5 s on a busy node: `rename`, `unlink`, `rmdir`, links, a create with `O_EXCL`,
and a `mkdir` without the library. Spread them over folders. Without the library, no fix is possible: the kernel must be given the call's answer before it lets the next call in.
With it, a rename could be turned away too. But the kernel would then not move the name that open files have, and the mount relies on that lock to keep a node's own changes to one name apart.

In the last outside check, on a machine with a load of over 130, 66 plain creates in a crowd took 5.0 to 6.5 s. That was not traced.

No answer can come before the log's. Take `rename("a", "b")` on one node, where another has just removed `a` in one history and has not in a second. This node sees the same in both, and must give `ENOENT` in one and 0 in the other.
A rename already takes about one entry: 5 ms on a busy host, where a symbolic link took 3. In the outside check there, 300 renames among 300 creates took 5 to 11 s.

**Test.** `a_queue_of_mkdirs_ends_within_five_seconds`, `a_crowd_of_mkdirs_waits_for_the_log_together`, `a_crowd_of_creates_takes_its_first_look_together`, `a_mkdir_in_a_crowd_gets_the_answer_that_it_would_alone`, `inotify_hears_of_the_folders_that_a_few_threads_make`.
`a_crowd_of_renames_waits_for_the_log_together` is expected to fail.

**Cost.** Each `mkdir` takes one more request, and one in a crowd two. That one is then [repeated](inotify-misses-folders-made-in-a-crowd.md), for inotify.
