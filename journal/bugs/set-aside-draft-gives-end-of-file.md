# A stream that was set aside gave its reader end-of-file

A failing writer renamed half a stream to a name with no rule. Another task's `ls -l` committed it, and the reader of the old name gave 0.

**Found** by independent testing of the pipeline file's rules (`set-aside-draft-gives-end-of-file.sh`).

**Cause.** A closed file with no rule commits for any task that wants it.

**Fix.** One that has been streamed waits for its task.

**Test.** `firing new_rules::a_stream_that_is_set_aside_does_not_commit_for_a_look_at_it`.
