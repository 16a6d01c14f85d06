# Leads that have not been followed

Independent testing of 0.11.0's fixes saw each of these once, or found it by reading, and had no time to repeat it. Whoever repeats one gives it a file in [bugs](bugs/README.md), and takes it out of here.

## Possible losses and wrong answers

- At a `weir down` with the level held at 11, an input was freed and its output failed. It looks like [a bug](bugs/down-frees-inputs-of-sealed-outputs.md) whose fix needs level 12.
- A failure that 0.10.0 had recorded with `> FILE` on another disk was run again after the upgrade. It printed to the terminal, and freed its input.
- Files that commit during a folder's rename may escape a `bytes` or `after` rule.
- The early commit of a file that a task has only joined may fire a directory.
- A directory from 0.10.0, or one that got its rule later, may fire early once it has been made again.
- A marked task that moves a short scan's members passes no mark on. Nor does `weir salvage X - > MOUNT/f`.
- `weir rm -r` may remove the `after` flag of a pending result.
- Salvaging a folder whose freed names have been forgotten gives 0.
- The lines of `weir retries` ignore a device on standard output, and users' own `WEIR_*` or `LSB_*` variables. They also rewrite a drained mount's path inside longer paths.
- One load flagged 37 missing outputs of links whose inputs were kept. That has not been traced.
- By reading, [a freed name's rename](bugs/moved-freed-name-destroys-a-committed-file.md) is judged before it is logged. So it may still replace a file that another node makes in that moment, or if its source is freed in that moment.

## Possible hangs and needless errors

- With a hung overflow, `weir drain` had not ended after 25 s. By reading, a drain also refuses a worker whose file needs another close.
- `rm` of a growing result waited 10 s for its writer's paused node, where it had taken 0.2 s.
- A reader that started between a failed linking task and its retry by hand got `EIO`. So did other readers' listings after a store's reader had failed to add a file.
- After lost, unsaved files in the overflow were deleted, status stayed unhealthy until a second `weir rm`.
- `weir expect` was refused on an emptied, fired directory after `weir reset`.
- An input was never freed when two tasks truncated one status file that had a rule, or when another step appended it to an `until` output. Both are new in 0.11.0.
- `weir up` straight after `kill -9` gave "Address already in use".
- `weir retries` left two matches with paths of 3,000 bytes undone.
- `tar` exits 1 on a streamed directory, and `gzip -r` gets `EIO` if it lists too early.
- With three of six nodes dead, on a host at a load near 190, writes waited up to 14 s on nodes that were half full.
