# A Python that Yama hid was taken for a harmless one

**How it showed.** Outside `weir run`, an exception inside `with` committed half a file if the rule said `commit = "close"`. `tarfile` packed the size so far, with status 0. Found by independent testing on old kernels.

**Cause.** An unseen close was held only where no rule chose `commit`. A thread whose function could not be seen counted as being in some other function.

**Fix.** Every unseen close of Python's is held. A hidden Python's `stat` waits for the commit, as an unfamiliar build's does.

**Tests.** `programs old_kernels::unknown::an_exception_fails_its_file_though_python_is_hidden` and `a_hidden_pythons_tarfile_waits_for_the_commit`.
A hidden Python can no longer read a file after a look at its size so far, so `old_kernels::an_unseen_read_after_a_look…` now uses Perl. `pythons_read_after_a_look…` keeps the case of Python.

**Cost.** Under Yama, an ordinary user's Python cannot watch a file grow from outside `weir run`. A step that the rule's `poll` names can.

**What is left.** The hold ends once the process seems to have gone on: it sleeps, or works for 0.3 s. So a hidden Python that is slow to exit still commits half a file, as one of four did in a loaded guest.
To hold each file until its process ends would be exact, but a writer that runs all night would then commit nothing under `"close"`.

**Reproducers.** `kernels/hidden-pythons-exception-commits-half.sh` and `kernels/tarfile-packs-a-short-file-on-6.1.sh`.
