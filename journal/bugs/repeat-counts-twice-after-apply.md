# A success beyond `tasks` left no mark

After `weir apply` raised `tasks`, a repeat of such a task counted again.

**Cause.** Marks were kept only while the step lacked successes.

**Fix.** Any step keeps marks until it has 262,144, besides those that its `tasks` needs.

**Test.** `retries repeats::a_success_beyond_the_count_is_known_when_the_count_is_raised`.

**Cost.** Up to 7 MB on the root's voters for a step that is never reset.
