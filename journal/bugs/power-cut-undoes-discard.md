# A power cut undid `weir down --discard`

**How it showed.** The next night's reader got the last night's file.

**Cause.** The deletion was not synced.

**Fix.** The `data_dir` is synced after it.

**Tests.** `disks hung::as_root::a_power_cut_does_not_undo_a_discard`.
