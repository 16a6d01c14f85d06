# A node that rejoined discarded its good copies of small files

**Found by** independent testing of the catalog. Reproducer: `returning-home-discards-its-granted-files`.

**How it showed.** A writer's node was paused, and another node died. When the first was back, 47 to 80 of 4,000 committed files were lost.

**Cause.** Under a grant, a file could be sealed before its create was logged. The log's answer then told the core that the copy had no sum, so the next incarnation's audit discarded it.

**Fix.** No create is answered ahead of the log any more, so a copy's sum always comes last.

**Test.** `copies confirmed::a_home_that_rejoins_is_listed_again_for_all_its_small_files`.
