# An unrelated `**` rule decided when workers end

With `**/*.json`, workers exited 0 while ingest still filled their folders. With a later step's `**/*.png`, two steps waited for each other.

**Found by** independent testing of workers. Reproducers: `workers-end-before-their-folders-writer`, `two-steps-of-workers-wait-for-each-other`.

**Cause.** The writers below the matches were asked for only if no rule at all could match one.

**Fix.** They count unless the rules show that every match is a file. A step that works on this one's results counts only if it writes for this one. Where the rules list this step as a reader below its matches, only those rules count: the first fix made two steps side by side wait for each other (`workers-beside-each-other-never-end`).

**Test.** `work endings::workers_end_though_a_later_steps_rule_could_match_their_pattern`, and the rules' `a_rule_for_any_folder_hides_no_source_and_adds_no_later_step`.
