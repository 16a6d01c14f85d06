# `git add` and `busybox tar` packed a part of a growing file

**How it showed.** A tester of real programs ran them outside `weir run`, and in the writing step. They stored the size so far, with status 0.

**Cause.** They go by `lstat`, and ignore [the error from `close`](size-so-far-cuts-an-archive.md) that stops other archivers. Git also maps a larger file.

**Fix.** Their `stat` waits for the commit as `tar`'s does, if their arguments say that they pack. `git status` does not wait.

**Test.** `readers reads::git_and_busybox_wait_for_the_final_size`.

**Cost.** `git add` also [waits for any other tracked file](git-add-waits-for-a-file-that-it-was-not-given.md) that grows, since it looks at them all.
