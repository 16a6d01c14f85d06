# A side file frees the input of a result that is then lost

**Found by** independent testing of [freeing on evidence](../freeing-on-evidence.md). Release 0.11.0 does the same.

**How it shows.** `raw/*` is kept `"until-read"`, and `sums/*` has a rule whose `writer` is `sum`.

```
weir run --step sum -- sh -c 'echo ok > sums/1.stamp; cat raw/1' | gzip > sums/1.gz
```

The stamp commits, and `raw/1` is freed. If the pipe's last program is then killed, `sums/1.gz` fails, and the rows that it had in memory are gone.
If the rows go into a loop's file with no rule, and the loop is killed, `weir salvage` has them, but the `>` of its next run wipes them.

**Cause.** Any one committed file under a rule of the task's step is evidence. Nothing tells weir that the real result has left by the standard output, which could as well be a log.
This is what is left of [a killed loop's rows](killed-loops-rows-are-lost.md). Its marked test had a side file with no rule, and that case is mended.

**Fix.** At its end, a task that would free inputs follows its standard output through the pipeline on its host. If a program there is writing a file under a rule of the task's step, its success is provisional until that commits.
If a pipe there has no reader left, or that file has failed, the inputs stay.

**Cost.** A look through `/proc` for each such task whose standard output is a pipe. `weir run … | head` frees nothing once `head` has gone. An attempt of `weir work` does not look, since its output is the worker's log.

**Still open.** The rule is the declaration, so a destination with no rule still counts as a log. A ruled file is missed if the pipeline opens it only after the task has ended, or on another host.

**Test.** `keeping evidence::a_stamp_frees_nothing_until_the_result_at_the_end_of_its_pipe_commits`.
