# A Python that Yama hid was taken for a harmless one

**How it showed.** Outside `weir run`, an exception inside `with` committed half a file if the rule said `commit = "close"`. `tarfile` packed the size so far, with status 0. Found by independent testing on old kernels.

**Cause.** An unseen close was held only where no rule chose `commit`. A thread whose function could not be seen counted as being in some other function.

**Fix.** Every unseen close of Python's is held. A hidden Python's `stat` waits for the commit, as an unfamiliar build's does.

**Tests.** `programs old_kernels::unknown::an_exception_fails_its_file_though_python_is_hidden` and `a_hidden_pythons_tarfile_waits_for_the_commit`.
A hidden Python can no longer read a file after a look at its size so far, so `old_kernels::an_unseen_read_after_a_look…` now uses Perl. `pythons_read_after_a_look…` keeps the case of Python.

**Cost.** Under Yama, an ordinary user's Python cannot watch a file grow from outside `weir run`. A step that the rule's `poll` names can.

**What failed.** The first hold ended once the process slept, or had worked for 0.3 s. So a Python that was slow to exit still committed half a file. That also went for a visible one that closed its file as it shut down.

**Second fix.** No amount of work ends the hold of a close that is unseen, or that is made at exit. It ends with the process, when its task opens another file to write, when the program waits to read the file, or when it is found asleep after 10 s.
Both tests now work and sleep on their way out.

**Its cost.** A hidden Python's last file commits 10 s later, or when it has done computing.

**Pools.** Independent testing of the clients found that a pool's worker exits 0 after its job's exception, which commits the half (`hidden-pools-exception-commits-half`). The hold was made to pass to the pool's owner when the worker ended.
That was undone, since a good file then did not commit for as long as the owner computed, and failed if that was stopped (`hidden-pools-file-waits-while-its-owner-computes`).
So it is open. It has no marked test, since it shows only under Yama, and those run on the host.

**What is left.** A hidden Python that opens another file in the mount on its way out, or is asleep 10 s after its exception, still commits half a file.
To hold each file until its process ends would be exact. But under Yama a notebook, or a writer that runs all night, would then commit nothing, and its readers would hang.
`open as_root::a_hidden_pythons_exception_fails_its_file_though_it_opens_another` shows that.

**Reproducers.** `kernels/hidden-pythons-exception-commits-half.sh` and `kernels/tarfile-packs-a-short-file-on-6.1.sh`.
