# An outside program's hold from tonight passed for an old one

**Found by** independent testing of the fixes for 0.11.0, as a lead.

**How it showed.** An `after` directory was made before the last `weir reset`. Tonight a program outside `weir run` died in its first member, which was then removed. The directory fired without it.

**Cause.** An earlier night's holds end once their directory has been cleared. Such a program has no number, so its hold had the directory's date, which only tasks renew.

**Fix.** The hold has the failed file's `ctime`, and is an old one only if that is before the reset too.

**Cost.** It compares two hosts' clocks. If the writer's is ahead, a file that failed just before the reset needs `weir expect`. If it is behind, one that fails just after it is treated as before.

**Test.** `firing members::an_outside_programs_hold_from_tonight_lasts_in_a_directory_from_an_earlier_night`.
