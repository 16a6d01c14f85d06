# A listing missed a folder that a rule spells out

**How it showed.** Under `raw/*/vis/*.vis`, a listed reader's `find`, `tar` or glob of `raw/7` gave nothing with status 0, while its writer had yet to make `vis`. A tester of ordinary programs found it.

**Cause.** A listing waited only where a rule had a wildcard, or spelled out a file's whole path.

**Fix.** It waits for any next name that a rule spells out, [as for those files](listing-does-not-wait-for-a-choice-of-names.md), unless it waits for that writer step anyway.

**Cost.** A listing of a folder that never gets such a name lasts until none of that step's tasks is running.

**Open.** A listing of the top of the mount still waits for no folder, so `*/*.vis` or `find .` can miss all of `raw`. That folder is most programs' working directory, and many list it for no reason: each would wait for every step
that it reads from, or get `EIO` if its listing cannot wait. This was not tried. Name the folder, as in `find raw`, or make it beforehand.

**Test.** `answers missing`: `a_listing_waits_for_a_name_that_a_rule_spells_out_below_a_wildcard`, and `a_listing_of_the_top_folder_waits_for_a_folder_that_a_rule_spells_out`, which is expected to fail.
