# A forgotten name looked absent

**How it showed.** In a nearly full catalog, a reader of a freed name waited, and `test -e` then said no.

**Cause.** The folder had forgotten the name.

**Fix.** In a folder that has forgotten names, a wait for one under a `keep` rule ends in `ENODATA` and never in `ENOENT`. Under `until`, it does so at once if that file is committed, since the name would be freed as it came.

**Test.** `a_catalog_that_is_nearly_full_forgets_old_freed_names_and_refuses_no_new_one`.

**Cost.** Under `"until-read"` the error comes only when the writer step ends: to tell sooner would take the memory that forgetting is to free.
