# Chmod makes last night's copy tonight's

**Found by** independent testing of [a fix](wait-saved-takes-a-copy-of-what-never-came.md): `chmod-makes-last-nights-copy-tonights`.

**How it shows.** In a cluster's first night, a `chmod` of the archive makes `weir wait --saved` take an older copy for a result that never came.

**Cause.** In a first night, the wait goes by the copy's time of last change alone.

**Open.** No fix has been tried.

**No test.** None has been written yet.
