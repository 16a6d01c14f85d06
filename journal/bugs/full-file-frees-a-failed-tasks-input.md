# A file that committed at its size freed the input of a loop's failed task

**Found by** independent testing of the core, as a lead. A test then repeated it on real servers.

**How it showed.** A script ran three tasks into one `> sum`, which had a `bytes` rule and no `writer`, and their inputs were kept until `sum`. The second printed one byte and failed. The third filled the file, and all three inputs were freed.

**Cause.** [The inputs of a task that has only inherited a file](look-frees-the-input-of-half-an-output.md) were held back only if that file had been closed. A `bytes` rule commits with the file still open.

**Fix.** At first they were also held back if the task had failed, or had ended with no success logged. One that was still running when the file filled freed its inputs then, even if it later failed.
Now every such task's inputs wait for its success, which deleted that condition. It had been put off because [a quick consumer](quick-consumer-leaves-an-until-input-for-ever.md) that removes the output first leaves them for good. That is the safe answer of the two.

**Tests.** `keeping loops::a_file_that_commits_at_its_size_frees_no_input_of_a_task_that_has_failed`, which failed without the first fix, and the next, which was a marked test.

Independent testing of the first fix ran 11 kinds of loop under bash and dash, with and without `any_version`. Only the inputs of failed or killed tasks stayed that 0.10.0 had freed, and a retry in the loop freed those.

**Cost.** A failed task's inputs stay until they are removed. Under `any_version`, that file frees nothing, as with one that commits at its close.
