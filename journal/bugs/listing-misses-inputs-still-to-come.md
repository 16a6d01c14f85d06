# A listing gave a part of the inputs

Reproducers: `listing-misses-inputs-still-to-come`, `mv-of-unfinished-folder-loses-files`.

**How it showed.** `cat raw/*.vis` took one file of two. `mv` copied a part of a folder and deleted the whole.

**Cause.** Only a directory rule, or `**` with `"exit"`, made a listing wait, and `mv` never waited.

**Fix.** Wherever a rule has a wildcard, its reader's listing waits for a writer step that has `tasks`. For one that has none, it waits for the tasks that are running, and for the first to succeed if there is no input yet.
Only `rm` and Python's search for modules are spared.

The first fix waited for the folder's maker in place of the running tasks. It missed the mount's root and every folder that a launcher had made. It also gave `EIO` for good in a shared folder
whose `mkdir -p` had been a failed task's, and spared `Path.cwd().glob` along with imports.

**Cost.** A program that lists such a folder for no reason, as GDAL and `make` do, waits too. Waiting in every OPENDIR hung `gzip` and `find`, which open a folder only to look up names in it. So only `opendir`'s flags,
`tar` and `rsync` wait, and any other listing that comes too soon gets `EIO`. A step without `tasks` costs each listing one question to the root group for each running task.

Python's `os.listdir` of its working directory makes the very same call as its imports, and with those waiting too, 13 of the mount's tests hung in `python3 -c`. The two are now told apart by the function that the
interpreter is in (process `python.rs`). A Python that cannot be read so waits.

In a step without `tasks`, a listing that has seen its folder change lasts through gaps of 2 s between two tasks. If it had to wait for inputs, and another comes while its reader runs, that reader fails.

**In 0.8.0.** A task of a step without `tasks` that starts after the reader has ended, or beside a reader that did not have to wait: `a_glob_waits_for_a_later_task_of_a_step_without_a_count`. No fix is possible.
A script that runs a writer, then its reader, and then the writer again makes the same calls in the same order, and means the reader to get the first writer's files alone. To wait for `weir finish` would hang that script, and
to [seal](../when-a-listing-ends.md) the folder would refuse its second writer's data. Only `tasks`, or a directory rule, says which of the two is meant.

It is the same under a rule with no `writer`, where no step can be waited for: a reader that finds its inbox empty may have started first, or may be right. `a_glob_under_a_rule_with_no_writer_waits_for_one_that_has_not_begun` is expected to fail.
The same goes for the retry of a task that died in another scan before the reader began, and had worked beside none of this folder's writers. And in a step with `tasks`, it goes for a later task of a writer that waits for its reader,
or that reads what is made from its own files: that is how a loop's next round looks.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The listing waits until the writer step has ended, which without `tasks` is on `weir finish`. With no `writer` and no directory rule it is refused.

**Test.** `readers listings`: `a_glob_after_a_step_without_a_count_waits_until_that_is_finished`, `with_no_writer_a_listing_needs_a_directory_rule_or_poll`.
