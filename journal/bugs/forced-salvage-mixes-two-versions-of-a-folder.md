# A forced salvage mixed two versions of a folder

**Found by** independent testing of the operator's tools.

**How it showed.** `weir salvage --force STORE DIR` copied a store over an earlier salvage of it. The chunks that only the earlier version had stayed among the new ones, and the command gave 0.

**Cause.** `--force` replaced each file, and nothing looked at the destination's other names.

**Fix.** The command copies all that it can, and then gives 1 and names one that the folder lacks. It does not delete them, since they may be the only copies of something.

**Cost.** A forced salvage into a folder with unrelated files gives 1 too.

**Open.** Independent testing of the fix found a needless error. A forced salvage that repeats an interrupted one gives 1, until the `.salvage…` draft that it names is removed. No test shows that. The fix stays, since the mixed copy was worse.

**Test.** `commands odd_names::a_forced_salvage_fails_if_its_copy_is_mixed_with_an_older_one`.
