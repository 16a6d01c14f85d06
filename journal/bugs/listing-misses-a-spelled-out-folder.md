# A listing misses a folder that a rule spells out

**In 0.8.0.** Under `raw/*/vis/*.vis`, a listed reader's `find`, `tar` or glob of `raw/7` gives nothing with status 0, while its writer has yet to make `vis`. So does `*/*.vis` under `raw/*.vis`, and `logs/7/*` under `logs/*/run.log`.
A tester of ordinary programs found it.

**Cause.** A listing waits only where a rule has a wildcard, or spells out a file's whole path.

**Tried.** Listings waited for any next name that a rule spells out, [as for those files](listing-does-not-wait-for-a-choice-of-names.md). A review of the fix added `s/*/flags/*.txt`, by a monitor, beside `s/*/*.vis`
(`listing-waits-all-night-for-an-optional-folder`). `cat s/1/*.vis` then waited until the monitor had begun and ended, so the fix was undone. It also held up a reader that had removed `vis` after use (`listing-waits-for-a-folder-that-was-consumed`). A listing does not show whether its program will go down into the folder.

**Not tried.** Waiting only where that name is the folder's sole way to the reader's inputs. It would mend the cases above, and still hold up that reader, and one of files with no rule beside an optional folder.

**To avoid it,** name the folder, as in `find raw/7/vis`, or make it beforehand.

**Since 0.9.0,** [only the pipeline file ends a wait](../when-a-listing-ends.md). A listing waits for a name that a rule spells out, at any depth. An optional folder needs `poll`, or `weir finish` for its step.

**Test.** `readers missing`: `a_listing_waits_for_a_name_that_a_rule_spells_out_below_a_wildcard`, `a_listing_of_the_top_folder_waits_for_a_folder_that_a_rule_spells_out`.
