# A file that was renamed and renamed back was never saved

**How it showed.** 5 to 14 of 40 results were missing.

**Cause.** The copy was marked as saved, and the first rename's errand then deleted it.

**Fix.** A withdrawal first looks for the name in the catalog, and a mark names the entry's version.

**Tests.** `saving names::a_file_that_is_renamed_and_back_stays_saved`.
