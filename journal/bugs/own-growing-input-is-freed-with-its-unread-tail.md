# A task's own input was freed with the rows that it added later

**Found by** independent testing of the core.

**How it showed.** One task wrote a file under `until`, made the output from it, and appended another row. That row was freed too.

**Cause.** A task's open of its own growing file stood for the whole version.

**Fix.** It stands for the size at that open, as it does for a file that several tasks write.

**Test.** `keeping until::a_tasks_own_input_stays_if_it_grows_after_it_was_read`, which failed without the fix.

**Cost.** Such an input stays if its task reads it only through a handle from before its last write.
