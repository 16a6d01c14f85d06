# Hard links that were moved counted their old selves

**How it showed.** Names of one file that were moved under an `"exit"` rule showed too many links: 40 names showed up to 79. `ln` then got `EMLINK`, and `gzip` refused a last name.
A review of [the fix for moved links](moved-hard-link-hides-a-change.md) found it.

**Cause.** Each moved name grows again as a new generation, which its twins list beside the old one. They must, since a retry may bring that back.

**Fix.** `stat` and `link` count only the twins that the catalog finds under a name, as a write's check already did. Taking the old one off the lists at the new one's commit would have left the count wrong until then.

**Test.** `handles names::links_that_are_moved_under_an_exit_rule_keep_their_count` and `links_that_have_been_moved_leave_room…`.

**Cost.** `stat` of a file with several names asks the catalog about each other one, all at once, and so waits out an election.
