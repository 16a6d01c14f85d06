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

**Left open in 0.12.0.** A step would have to declare which of its rules are its results, or that it prints them.

**Test.** None.
