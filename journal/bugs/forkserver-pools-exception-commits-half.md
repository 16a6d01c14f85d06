# An exception in a fork server's worker committed half a file

**How it showed.** A tester of [the hold after an exception](python-exception-commits-half.md) used the start method `forkserver`, which is the default from Python 3.14. Every half file committed.

**Cause.** The worker's parent was taken for the pool's owner. It is the fork server, which always ends well.

**Fix.** That server's parent is waited for.

**Test.** `commits unwinding::an_exception_in_a_fork_servers_worker_commits_nothing`.
