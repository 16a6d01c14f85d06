# A forgotten name looked absent

**How it showed.** In a nearly full catalog, a reader of a freed name waited, and `test -e` then said no.

**Cause.** The folder had forgotten the name.

**Fix.** In a folder that has forgotten names, a wait for one under a `keep` rule ends in `ENODATA` and never in `ENOENT`.

**Test.** `a_catalog_that_is_nearly_full_forgets_old_freed_names_and_refuses_no_new_one`.

**Open.** The error does not come at once, but when the writer step ends or the folder fires. An error for every missing name there would fail each reader of an input that is still to come,
and to tell the two apart takes the memory that forgetting is to free. Erring at once when the `until` file is committed was tried, and is wrong: that file may be last night's.
