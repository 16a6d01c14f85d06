# Undoing nothing for a retry

## The problem

Up to 0.8.0, a retry saw its task's failed files as they were before, while every other change of the failed attempt stayed: removals, renames, modes, folders, committed files, and all outside the mount.
So the retry met a state that had never existed. A job that resumes found its marks and not the work that they spoke for, skipped that work, and exited 0.

Seven open bugs were forms of this. To learn how wide it was, 96 small jobs were run on 0.8.0 and on a plain folder: four kinds of work, twelve ways to mark a part as done, and the mark before or after the work.
Each died once, and was run again. **68 ended with status 0 and a result that the plain folder did not give.**

## The options

| Option | Result |
|---|---|
| More cases: tickets, claims, progress files, stamps, temporary names | What 0.6.0 to 0.8.0 did, in 1,300 lines. Each round of review found further cases, and jobs that need opposite answers [make the same calls](bugs/retry-gets-eio-for-good.md) |
| An undo journal for names and attributes too | Not built. It cannot revoke a committed mark, or see one outside the mount. Eight of the 68 use the second kind |
| Undo only when that is exact | Not built, since it too cannot see a mark outside the mount |
| Undo nothing | All 96 get an error. With their files under `"close"`, all 96 are right. But retries of casacore, h5py, SQLite, rsync, `>>`, `make` and folder copies no longer produce their output |
| Undo nothing, unless the step says `retry = "clean"` | Chosen. Only the user knows whether a job starts from scratch |

## The clean start

It is a real restore, which everyone sees, and it ends before the command starts. So no call on the mount has to know whether its caller is a retry.

- **Finding what is left.** The earlier attempt's node may be gone, so only the catalog knows. Each shard keeps an index of failed files and links by task, and scans its directories for their makers. A first attempt asks nothing.
  A shard's answer counts only once it has heard of every lost node, or a retry that starts at once would find the lost attempt's files still growing.
- **A restore that is cut short.** Nothing records its progress. Each change names the generation, inode or directory that it takes back, and the next attempt asks again. The restore holds its task's gate, so a newer attempt waits for it.
- **Only this night.** Ids are used again each night. Tuesday's task 7 must neither delete what survives of Monday's, nor fail because that is still there.
- **Only attempts that no success has followed.** An empty folder or a link may be the product of a success.

### What an attempt took

The first design restored everything, and left the rest to the declaration. But a job need not resume to be hurt. After `gzip f`, the failed `f.gz` is all that is left of `f`, and a restore would delete it.
After `cat f new > tmp; rm f; mv tmp f`, the retry would find no `f`, and exit 0 with half of the result. `make` would trust a stamp that the attempt had touched.

So before a task with an id first removes, moves or alters something that it has not made, that is logged. What that attempt left is then not restored, and the retry meets it as in any other step. This looks at what a call does, never at what the program means,
and can only add an error. A thing that has been moved back no longer counts. Jobs that begin with `rm -r out` lose nothing by it, since they remove their failed files too.

It costs such a task two log entries, or up to ten if it moves several things. It is logged in every step, because the key is usually added after the first failure. None of this was timed.

A folder's time is left out. `rsync -a` and `cp -a` set it on every folder that they pass, and would never start clean.

### What else a plain restore got wrong

These were found by reading, and each has a test in `retries going_back::clean`.

- A failed member may be all that keeps an `after` directory from firing. Removing it fired the directory without it.
- A committed file that is renamed to a stricter rule is kept as that name's previous version. Restoring it committed it there, though that rule was never met.
- A file that two tasks wrote goes back only if both are of this step and have ended. Otherwise the other's retry would meet the old mixed state.
- A folder under `files = N` or `"exit"` stays. Other tasks have run `mkdir -p` on it, and are about to write there.

Tests on real processes then found five more: [two that lost data](bugs/clean-retry-deletes-the-last-copy.md), [two short listings](bugs/clean-retry-ends-a-listing-short.md), and [an older version that passed for the retry's](bugs/reader-takes-a-restored-version.md).

## What went with it

- Under `after` and `closes`, a closed file used to outlive its task, and was failed only when a retry came. It now fails with the task, which also ends its readers' waits.
- A failed file can be opened and locked. Lock files and HDF5's `"w"` had worked only for a retry, because the file was hidden from it.
- The [interim versions](retrying-a-shared-file.md) that kept a successful task's appends are gone. Such a file stays failed.

## What is left

A job that says `"clean"` and resumes by a committed file, a folder's time or a mark outside the mount still loses work. Two names for one job, such as a new `--task`, get no restore.
A task that has made a shared folder with no rule, and fails before anything is written there, has it removed under the others, which then get `ENOENT`.
