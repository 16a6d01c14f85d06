# A failing or hung target held up the others

Reproducers: `one-bad-target-stops-another`, `hung-target-stops-all-saving`.

**How it showed.** A sound folder got nothing, and for a hung one `weir status` gave no cause.

**Cause.** All targets shared the same jobs and turns.

**Fix.** Each target has its own list and rounds. A call that takes 15 s is reported.

**Tests.** `saving targets::a_folder_that_fails_holds_up_no_other`, `saving targets::a_folder_that_hangs_holds_up_no_other_and_is_reported`.
