# A file that Python dropped on its way out committed half

**How it showed.** A tester of programs found three ways in which Python fails with a file left open under `"close"`, and the half commits: in a task that a script started with `&`,
after `sys.exit` in the function that had the file, and in `pickle.dump(x, open(path, "wb"))`.

**Cause.** The only sign of [a shutdown](python-exception-commits-half.md) was that Python had given up `SIGINT`. A shell has a background job ignore that signal. In the other two ways the file is dropped before the shutdown.

**Fix.** Python's file objects note when they close themselves because their last reference has gone. The server finds them on the closing thread's stack and reads that note.
Such a close commits once the process has gone on or ended well. So does any close with a function of the shutdown on its stack.

**Test.** `commits unwinding`: `a_file_that_python_drops_on_its_way_out_commits_nothing`, and `a_file_that_python_drops_commits_when_the_program_goes_on`.

**Cost.** A look at some hundreds of objects in each `close` by Python that could commit. After `open(path, "w").write(x)` the commit waits until the process sleeps, opens another file to write or has worked for 0.3 s, and fails if it crashes first.
