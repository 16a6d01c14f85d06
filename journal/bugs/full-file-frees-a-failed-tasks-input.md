# A file that committed at its size freed the input of a loop's failed task

**Found by** independent testing of the core, as a lead. A test then repeated it on real servers.

**How it showed.** A script ran three tasks into one `> sum`, which had a `bytes` rule and no `writer`, and their inputs were kept until `sum`. The second printed one byte and failed. The third filled the file, and all three inputs were freed.

**Cause.** [The inputs of a task that has only inherited a file](look-frees-the-input-of-half-an-output.md) were held back only if that file had been closed. A `bytes` rule commits with the file still open.

**Fix.** They are also held back if the task has failed, or has ended with no success logged.

**Open.** A task that is still running when the file fills frees its inputs then, as if it had opened the file itself, even if it later fails. The manual promises that they stay until it has succeeded.
To wait for that success would leave the inputs for good wherever [a quick consumer](quick-consumer-leaves-an-until-input-for-ever.md) removes the output first.

**Test.** `keeping loops::a_file_that_commits_at_its_size_frees_no_input_of_a_task_that_has_failed`, which failed without the fix.
`open commits::a_file_that_fills_under_a_task_frees_no_input_if_that_task_then_fails` is marked as known to fail.

Independent testing of the fix ran 11 kinds of loop under bash and dash, with and without `any_version`. Only the inputs of failed or killed tasks stayed that 0.10.0 had freed, and a retry in the loop freed those.

**Cost.** A failed task's inputs stay until they are removed. Under `any_version`, that file frees nothing, as with one that commits at its close.
