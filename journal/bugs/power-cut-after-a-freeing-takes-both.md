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

**A freer that knows nothing of the output.** Two ways were left, and in both the one who freed the input had not made the output. The rule is now the same for all: whoever is about to free an input that is on a disk first has what was made from it put there.

| Way | Who knows the output | Fix |
|---|---|---|
| Under `any_version`, a later step's file frees an input that its task never opened | The shard's leader | It holds the freeing back until its node has asked the input's holders, and has put the output on disk if one says yes. The output has committed by then, so none of its readers waits |
| An input goes to disk after one reader has ended, and another frees it | The first reader | Each reader of a file with several tells its holders which outputs it has made, the file's *heirs*. A reader that finds the file on disk has the holders put those there |

The first costs a lookup and two questions for each such input, after the commit. The second costs a lookup for each input and a message to each holder, and only in steps that share an `"until-read"` rule.
A holder remembers heirs for 90 s, by when they are on disk for their age, and in at most 1 MiB. That is about 70 tasks a second for each node.

| Option | Why not |
|---|---|
| Keep the disk's copy of a freed input for a minute, and bring it back after a crash | A freed name is soon condensed and loses its generation, and its task counts as done. Both would have to be undone |
| Have every node write all that it has, before such a freeing | The next scan would then be on disk too, and so would each one after it |
| Log each task's outputs with its read | Inputs times outputs, in every replica's memory |
| Ask after the outputs have committed, under `"until-read"` too | The next step could free the output in memory meanwhile, and its own output would not know |

**Tests.** Those in `keeping power`. The last two showed those two ways, as marked tests.

**Open.** An output that `--spill` has no room for stays in memory. To hold its input back would stall a full cluster, which only freeing can empty, and to write it anyway would break `--spill`.
Under `any_version`, only the named file goes to disk if its task never opened the input, and not the outputs beside it.
Nor does a shell's file count if the success does not wait for it, as with a log beside another output. An input can also reach a disk in the moment between the question and the freeing.
