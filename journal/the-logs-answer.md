# Every create gets the log's answer

This undoes [writers that do not wait](writers-that-do-not-wait.md), but for `close`, and the shared round trip of [queues at a directory](queues-at-a-directory.md).

A guess may only make things faster, and these changed answers: [two nodes wrote one file](bugs/two-nodes-write-one-file.md), and a crowd
[found a removed directory](bugs/crowd-finds-a-removed-directory.md). No check after the fact can mend a `mkdir` that has returned 0 twice.
Refusing only the blind overwrite would have failed a healthy task, and still left new names in a folder that had been moved.

Deleted: creates, `mkdir`s and lookups ahead of the log, creates that were kept back in a series of small files, the crowd's shared round trip, and the
names that the kernel was allowed to remember. A crowded directory still leaves its creates to OPEN, which changes no answer.
