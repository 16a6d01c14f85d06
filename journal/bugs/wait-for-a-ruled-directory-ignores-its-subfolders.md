# `weir wait` for a ruled directory ignores a failed file in a subfolder

**Found by** independent testing of the core: `wait-for-a-ruled-directory-ignores-its-subfolders`.

**How it shows.** Under [the manual's rules for a MeasurementSet](store-is-confirmed-before-its-subfolders-commit.md), `cal/7.ms` has fired. A later task then dies as it rewrites a subtable:

```sh
weir run --step w -- bash -c 'exec >cal/7.ms/FIELD/table.f0; echo half; kill -9 $$'
weir wait cal/7.ms
```

The wait gives 0. It gives 1 if the failed file is at the top of the store. It also gave 0 where the file had failed before the firing, and for an `"exit"` directory whose subfolder a failed repeat had emptied.

**Cause.** `await_dir` returns at once for a directory that has a rule, and `DirInfo::is_broken` counts only direct members.

**Open.** No fix has been tried.

**Test.** `open firing::a_wait_for_a_ruled_directory_fails_with_a_file_in_its_subfolder` is marked as known to fail.

**Ended.** Under `"exit"` and `after`, a wait now walks the subfolders. It lasts while the writer step writes there, and gives 1 for a failed or lost file. A count says nothing of subfolders. The test is `firing subfolders::a_wait_for_a_ruled_directory_lasts_and_fails_with_a_file_in_its_subfolder`.
