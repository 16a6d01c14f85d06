# `weir wait` takes a restored version if the path goes through a link to a folder

**How it shows.** A clean retry has had Monday's `d/out` restored, and still runs. `dl` is a symbolic link to `d`. `weir wait d/out` waits for the retry, but `weir wait dl/out` gives 0 at once.

**Cause.** [`await_restored`](stat-answers-for-a-restored-version.md) resolves the path without following links, and takes a path that it cannot resolve as having nothing restored. Only a link in the last place was followed afterwards.

**Fix.** If any name in the path is a link, the whole wait is made again for the real path. That also covers the wait for a folder that a program outside `weir run` is filling, which was skipped in the same way.

**Test.** `retries going_back::clean::weir_wait_through_a_link_to_a_folder_answers_for_what_the_retry_leaves`.
