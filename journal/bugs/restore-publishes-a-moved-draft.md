# A restore made a moved draft the output, which freed its input

A task closed a draft, moved it or its folder into an `"exit"` rule, and failed. A clean retry, or `weir salvage --restore`, committed the draft under the new name, and the input was freed.

**Found by** independent testing of the core. Reproducers: `restore-publishes-a-moved-draft`.

**Cause.** A moved version was known by its directory's id and its name, which a folder's rename leaves as they are. The rename had already told the draft what it was made from.

**Fix.** A clean retry does not go back to a version that the failed attempt itself committed, if the name's rule needs more than a close. A restored version frees nothing.

**Test.** `keeping restores::a_draft_that_was_moved_into_place_is_not_taken_for_the_output`.
