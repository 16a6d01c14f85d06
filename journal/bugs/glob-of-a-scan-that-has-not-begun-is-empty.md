# A glob of a scan that had not begun was empty

**How it showed.** A tester of real programs started a reader before `raw/7` was made, under `raw/*/*.vis`. Its glob found nothing, and it committed a sum of 0.

**Cause.** A missing folder was waited for only if a rule spelled out its name, or took all that is in it.

**Fix.** A listing of a missing folder waits for it as long as it would have waited for more inputs in it. If the writer step has `tasks`, any look waits for such a folder, since `pathlib` and `test -d` ask with `stat`.
That leaves out names with a dot or with no digit, and those at the top of the mount, where programs look for their own files.

**Test.** `answers listings::a_glob_waits_for_a_scan_that_has_not_begun`.

**Open.** `pathlib`'s `glob` and `test -d` still find no folder if its name has a dot or no digit, or is at the top, or if the writer step has no `tasks`. Waiting for every missing name there was tried, and hung
`[ -e raw/STOP ]` and `cp x raw/ack`. Give the scans' folders a directory rule. `a_look_waits_for_a_scan_whose_name_has_a_dot` is expected to fail.

**Related.** A review of the fix found the open case, as `pathlib-glob-of-a-late-scan-is-still-empty`, and `look-for-a-plain-name-beside-scans-hangs`, which is fixed for names with no digit.
