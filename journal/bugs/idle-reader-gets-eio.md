# An idle reader got `EIO` for a healthy file

**How it showed.** A minute after both holders had been drained, its next read failed at once.

**Cause.** The time in which it was not reading counted as time spent searching.

**Fix.** A search is timed from when a read begins to wait. Open files also learn their new holders as the old ones go.

**Tests.** `copies readers::an_idle_reader_follows_a_file_whose_holders_are_drained`.
