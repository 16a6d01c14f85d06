# `git add` waited for a file that it was not given

**How it showed.** `git add b` waited, holding `index.lock`, until every other tracked file that was growing had committed. A review of [the fix for git](git-and-busybox-pack-the-size-so-far.md) found it.

**Cause.** Git looks at each file in its index, and every `stat` of a git that packs waited.

**Fix.** If all that `git add` is given are plain relative paths, it waits only for files that have one of their last names in their own path. With a pattern, `.`, `..`, an absolute path or an unknown option, it waits for all.

**Test.** `readers reads`: `git_add_does_not_wait_for_a_file_that_it_was_not_given`, `git_and_busybox_wait_for_the_final_size`.
