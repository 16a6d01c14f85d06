# A step failed though all its failed tasks had been retried

After about 7,700 failures in any steps, a step of six tasks was declared failed by five successes and one failure whose retry was among them. Its readers got `EIO`.

**Cause.** A failure for whose record there was no room was only counted, and its retry did not take it off the count.

**Fix.** The step keeps the key of such a task if it has an id, and its retry takes its place (core `root/steps/overflow.rs`). Any other may have been retried, so it can trouble the step but not fail it.

**Test.** `weir-core root::steps::tests::a_failure_past_the_limit_is_not_counted_beside_its_retry`.

**Cost.** Up to 1 MiB for 65,536 keys. As before, `weir retries` does not list these tasks, and without `--task` their retries are not known as such.

**The script passed for complete.** `weir retries | bash -e` gave 0 without those tasks. Their records have a bound, so that failures cannot fill the catalog, and the script now ends with `false` while a step may need any of them.
If they have no `--task`, that lasts until the step has reached its count or is reset. `retries lines::a_script_fails_if_there_was_no_room_to_list_every_failed_task` covers it.
