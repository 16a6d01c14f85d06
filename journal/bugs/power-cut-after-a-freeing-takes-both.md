# A crash of every node just after a freeing takes both input and output

**Found by** independent testing of freeing: `power-cut-after-a-freeing-takes-both`.

**How it showed.** An input had been synced. Its reader committed an output, and the input was freed. All servers were killed ten seconds later, and neither file was left.

**Cause.** A freeing drops the input's copies on disk at once, and an output goes to disk only after a minute.

**Fix.** The task's node asks the inputs' holders whether any is on a disk, and one in the overflow is. If so, the outputs are put on disk as by `fsync`. Under `until` that is the awaited file, before its commit or its rename into place.
Under `"until-read"` it is each of the task's files, before the success that frees the inputs is logged. Independent testing of the fix found that this missed the files that its shell had opened, which now count if the success waits for them (`crash-takes-a-printed-output-and-its-freed-input`, `power-cut-takes-a-redirected-output-and-its-input`).

A first try was undone because nights that must leave the disks alone wrote 55 and 223 MB there. It took a holder that was slow, or had just freed its copy, for one with a disk. Now only a holder's yes counts, or 10 s of silence from all of them.
That may have been a wrong guess: on a busy machine, one of those tests also fails in a less optimized build without any fix. Both pass with the fix in the build that the whole suite uses.
To keep such an input for another minute was turned down, since a cluster that spills is the one that needs the room.

**Cost.** For each input that a task frees, a lookup and a question to each holder, until one says yes. A step that lags by a minute, or whose inputs have spilled, waits for a disk to take each output, where that used to follow a minute later.
Its outputs then count as on disk for the next step.

**A flag beside the output.** Under `until`, only the awaited file went to disk, though it may be an empty flag. Now its task's other outputs go there first, and the flag waits up to 10 s for the commits that are under way. An attempt's go before its success is logged.
The outputs of its ranks on other nodes do not.

**Tests.** Those in `keeping power`.

**Open.** An output that `--spill` has no room for stays in memory. To hold its input back would stall a full cluster, which only freeing can empty.
An input that goes to disk after one reader has ended, and is freed by another, can also take the first one's output with it. Its freeing would have to know that task's files, which no log has.
Independent testing of the fix found another way: under `any_version`, a task that never opened the input does not know of it.
Nor does a shell's file count if the success does not wait for it, as with a log beside another output.
The last two tests in `keeping power` are marked as known to fail.
