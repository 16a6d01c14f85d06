# Every create gets the log's answer

This undoes [writers that do not wait](writers-that-do-not-wait.md), but for `close`, and the shared round trip of [queues at a directory](queues-at-a-directory.md).

A guess may only make things faster, and these changed answers: [two nodes wrote one file](bugs/two-nodes-write-one-file.md), and a crowd
[found a removed directory](bugs/crowd-finds-a-removed-directory.md). No check after the fact can mend a `mkdir` that has returned 0 twice.
Refusing only the blind overwrite would have failed a healthy task, and still left new names in a folder that had been moved.

Deleted: creates, `mkdir`s and lookups ahead of the log, creates that were kept back in a series of small files, the crowd's shared round trip, and the
names that the kernel was allowed to remember. A crowded directory still leaves its creates to OPEN, which changes no answer.

## What it costs

Five local nodes, optimised debug builds, on 24 cores with a load average of about 130, which stretches every round trip:

| One task | 0.4.0 | Now |
|---|---|---|
| Writes 2,000 files of 100 bytes with no rule, in three runs | 1,313 to 1,641 a second | 142 to 178 a second |
| The median create of a streamed `"close"` file, in 16 runs | 0.9 to 2.6 ms | 4.8 to 8.9 ms |
| Its longest create, while one other node is paused for 3 s | 15 ms | 1.2 s in 5 of the 16 runs, and otherwise 25 ms |
