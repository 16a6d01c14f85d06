# A glob of an optional folder beside the scans waits

**In 0.8.0.** Under `*/*.vis`, a reader's `Path("cache").glob("*.npy")` of a missing folder waits for the writer step, as `glob.glob` and the shell do. A review of the fix found it.

**Cause.** The folder may be [a scan that has not begun](glob-of-a-scan-that-has-not-begun-is-empty.md), and the pattern is in no call. The wait stays, since without it `pathlib` finds no inputs and succeeds.

**To avoid it,** keep the scans in a folder of their own, or give `cache/**` an earlier rule whose `writer` is the reader.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). The wait is the rule. An earlier rule for `cache/**` ends it.

**Test.** `readers missing::a_glob_of_an_optional_folder_beside_the_scans_waits_unless_that_has_a_rule`.
