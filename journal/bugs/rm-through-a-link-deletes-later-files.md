# `rm -rf LINK/` deleted files that were written after it had exited

**How it showed.** A task emptied a folder through a symbolic link, and wrote the same names again. Some of the new files vanished, with status 0. Found by independent testing of the client.

**Cause.** GNU rm's unlinks were answered before they were logged, and only its `rmdir` waited for them. For `LINK/` the kernel refuses that `rmdir` by itself, so rm exited with its unlinks still on their way.

**Fix.** Every unlink waits for the log. See [the decision](../no-early-answers.md).

**Tests.** `order early_answers::rm_through_a_link_removes_nothing_that_is_written_after_it`. It looks for the last name as soon as rm has exited, so two rounds show the fault. Its first form had ten rounds and no such look, and once outlasted its minute on a host with a load above 200.

**Reproducers.** `client/rm-through-a-link-deletes-later-files.sh`.
