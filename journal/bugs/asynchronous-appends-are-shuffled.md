# Large appends by `io_submit` were shuffled together

**How it showed.** Two steps appended records of 2 MiB to one file, and some records were not in one piece. Found by independent testing of a review's leads.

**Cause.** A large append comes in several requests, and keeps its turn while its thread is seen to be in a write. `io_submit` did not count as one.

**Fix.** It does.

**Tests.** `calls small::asynchronous_appends_of_two_steps_are_not_shuffled`.

**What is left.** io_uring was not tried.

**Reproducers.** `leads/asynchronous-appends-are-shuffled.sh`.
