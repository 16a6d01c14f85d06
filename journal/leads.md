# Leads that have not been followed

Independent testing of 0.11.0's fixes saw each of these once, or found it by reading, and had no time to repeat it. Whoever repeats one gives it a file in [bugs](bugs/README.md), and takes it out of here.

## Possible losses and wrong answers

- At a `weir down` with the level held at 11, an input was freed and its output failed. It looks like [a bug](bugs/down-frees-inputs-of-sealed-outputs.md) whose fix needs level 12.
- Files that commit during a folder's rename may escape a `bytes` or `after` rule.
- A directory from 0.10.0, or one that got its rule later, may fire early once it has been made again.
- A marked task that moves a short scan's members passes no mark on.
- The lines of `weir retries` ignore a device on standard output, and users' own `WEIR_*` or `LSB_*` variables. They also rewrite a drained mount's path inside longer paths.
- One load flagged 37 missing outputs of links whose inputs were kept. That has not been traced.
- By reading, [a freed name's rename](bugs/moved-freed-name-destroys-a-committed-file.md) is judged before it is logged. So it may still replace a file that another node makes in that moment, or if its source is freed in that moment.
- Under `"close"`, a Python file commits though its process exits 1, if it is left open across `execv`, or is closed in `__del__` after a caught exception.
- By reading, a file that is written by a task of a worker's step is never a match, if that task is not an attempt.
- Output through `ssh` or GNU parallel probably behaves as [it does through `srun`](bugs/sruns-output-is-lost-after-its-inputs-are-freed.md).
- A store that has no file left is not compared with its copy.
- A line of `weir retries` may give a wrong result if its input file has been replaced.
- A new `--overflow` may be accepted while the old one holds only parts of files.
- Two files that are each kept until the other, under `any_version`, may both be freed.
- An `after` flag on a short directory has no mark, and may free inputs that nobody has read.
- A resting file forgets `begun_by`, which names the task whose unfinished version it has edited.
- By reading, a returning node keeps a failed file whose copy in the overflow is damaged, but [does not write it there again](bugs/returning-node-deletes-the-last-good-copy.md).

## Possible hangs and needless errors

- With a hung overflow, `weir drain` had not ended after 25 s. By reading, a drain also refuses a worker whose file needs another close.
- `rm` of a growing result waited 10 s for its writer's paused node, where it had taken 0.2 s.
- A reader that started between a failed linking task and its retry by hand got `EIO`. So did other readers' listings after a store's reader had failed to add a file.
- After lost, unsaved files in the overflow were deleted, status stayed unhealthy until a second `weir rm`.
- `weir expect` was refused on an emptied, fired directory after `weir reset`.
- An input was never freed when two tasks truncated one status file that had a rule, or when another step appended it to an `until` output. Both are new in 0.11.0.
- `weir retries` left two matches with paths of 3,000 bytes undone.
- `tar` exits 1 on a streamed directory, and `gzip -r` gets `EIO` if it lists too early.
- With three of six nodes dead, on a host at a load near 190, writes waited up to 14 s on nodes that were half full.
- Closing a read-only descriptor can leave its process's `fcntl` locks held, so that others get a needless `EAGAIN`.
- A symbolic link as the output that `until` names frees nothing.
- By reading, [a match that can never start](bugs/match-is-retried-without-end.md), such as one with a path of 64 KiB, ends its workers and is not given up.
- By reading, status does not list the inputs that stay [after an uncommitted output is removed](bugs/removed-output-frees-its-input.md).

## Leads that did not repeat

These were tried again, and did not show:

- The salvage of a folder whose freed names had been forgotten gave 0.
- `weir rm -r` removed the `after` flag of a pending result.
- `weir up` straight after `kill -9` gave "Address already in use".
