# A mount whose name is not UTF-8 stopped `up` and `down`

**How it showed.** Any user's mount at such a path made both fail on that host.

**Cause.** The kernel's table was read as text.

**Fix.** It is read as bytes.

**Test.** `commands`: `a_mount_whose_name_is_not_text_stops_no_command`.
