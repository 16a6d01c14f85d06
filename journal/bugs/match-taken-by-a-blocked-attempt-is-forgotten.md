# A step succeeded although a match was never done

**How it showed.** An attempt moved its match to another folder, and then met a failed input. The worker exited 0 with "0 given up", and the output stayed failed.

**Cause.** A match that has gone is forgotten unless an attempt of it has failed. That was judged by the attempts used up, and one that meets a failed input uses up none.
Nor does one that was claimed for an earlier version.

**Fix.** The match remembers such attempts too, and is given up if it has gone.

**Test.** `work matches::a_match_that_its_attempt_took_away_before_it_met_a_failed_input_is_given_up`.
