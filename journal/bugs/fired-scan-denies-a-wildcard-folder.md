# A fired scan denies a folder that a wildcard allows

**Found by** independent testing of a fix: `fired-scan-denies-a-wildcard-folder`.

**How it shows.** Under `scan/*/*.vis`, a look for `scan/beam` gives `ENOENT` once `scan` has fired on a count, although that folder can still be made.

**Cause.** The wait excepts only a folder that some rule singles out.

**Fix.** The wait also excepts a folder that a rule with readers reaches with no `**` on the way. Excepting every possible folder [was tried](fired-directory-denies-what-can-still-come.md), and made each optional file wait under `**`.

**Cost.** Under `scan/*/*.vis`, a look for `scan/STOP` waits after the firing as it does before.

**Test.** `firing members::a_fired_scan_does_not_deny_a_folder_that_a_wildcard_allows`.
