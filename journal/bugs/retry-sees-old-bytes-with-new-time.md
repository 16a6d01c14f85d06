# A retry saw old bytes with the failed attempt's time

**How it showed.** `make` took last night's file for up to date, after a retry or `weir salvage --restore`.

**Cause.** A kept generation had no attributes of its own.

**Fix.** `Generation::former` keeps them, and `Entry::rolled_back` is the one place that goes back.

**Tests.** `copies kept::a_retry_sees_the_old_time_with_the_old_bytes`, `kept::a_restored_file_has_its_old_time`.
