# `git add` waits for a file that it was not given

**Open.** `git add b` waits, holding `index.lock`, until every other tracked file that is growing has committed. A review of [the fix for git](git-and-busybox-pack-the-size-so-far.md) found it.

**Cause.** Git looks at each file in its index, and every `stat` of a git that packs waits. The wait stays, since without it git stores a part of a file with status 0.

**To avoid it,** do not track files that grow for long, such as logs.

**Left to try.** Wait only for the paths that git's arguments cover.

**Test.** `answers reads::git_add_does_not_wait_for_a_file_that_it_was_not_given`, which is expected to fail.
