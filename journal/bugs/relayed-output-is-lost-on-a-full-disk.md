# A worker's output was lost on a full disk, and its input freed

**Found by** independent testing. It was in no release.

**How it showed.** Under `weir work … -- cat {} >> rows 2>&1`, with `rows` on a full disk, the task succeeded and a `sink` step's input was freed. On 0.11.0, `cat` got `ENOSPC`, and the input stayed.

**Cause.** To keep the end of each attempt's standard error, weir passes it on through a pipe. Standard output goes that way too if both go to one place, so that lines keep their order.
The relay ignored its own errors, which the program could no longer see. So it also dropped bytes whenever a pipe that another process had made non-blocking was full.

**Fix.** The relay waits for room. If it carries standard output and a write fails, the task's success becomes status 1, with the cause among its last words. It cannot tell the two streams apart, so a task that printed only a warning fails too.
An error on standard error alone fails nothing. Nor does it end the worker any more, whose own messages panicked on a full disk.

**Tests.** In `work last_words`: `an_attempt_whose_output_finds_its_disk_full…`, `a_worker_goes_on_though…` and `no_output_is_dropped…`.
