# A glob of a scan that had not begun was empty

**How it showed.** A tester of real programs started a reader before `raw/7` was made, under `raw/*/*.vis`. Its glob found nothing, and it committed a sum of 0.

**Cause.** A missing folder was waited for only if a rule spelled out its name, or took all that is in it.

**Fix.** A listing of a missing folder waits for it as long as it would have waited for more inputs in it. So does the `stat` that `pathlib`'s `glob` makes first, which is known by Python's frames.
If the writer step has `tasks`, so does any look at a name such as `7`, `scan7` or `7.1`, below the top of the mount.

**In 0.8.0.** `test -d` and `os.path.isdir` still find no folder if its name has no digit, has a suffix or is at the top, or if the writer step has no `tasks`. No fix is possible. `test -d raw/orion` must wait, `[ -e raw/STOP ]` must not, and
they are the same call. Waiting for every name was tried, and hung the second. Give the scans' folders a directory rule. `a_look_waits_for_a_scan_whose_name_has_no_digit` is expected to fail.

**Related.** A review of the fix found the open case, as `pathlib-glob-of-a-late-scan-is-still-empty`, and `look-for-a-plain-name-beside-scans-hangs`, which is fixed for names with no digit.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). A look waits for any missing name that could be a folder of inputs, unless the name has a rule or the inputs' rule says `await_folders = false`.

**Test.** `readers missing::a_look_waits_for_a_scan_of_any_name`.
