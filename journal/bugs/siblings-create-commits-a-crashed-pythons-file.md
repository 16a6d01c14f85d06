# Another program's create committed a crashed Python's file

**Found by** independent testing of the clients: `siblings-create-commits-a-crashed-pythons-file`.

**How it showed.** A task ran programs side by side. A Python died of an exception with a `"close"` file open, and another program made a file while it shut down. Half the file committed, and its reader gave 0.

**Cause.** A held commit was let go once the process "had opened another file to write", but that was judged by the files of its whole task.

**Fix.** Each process counts the files that it has opened to write, and only its own count ends the hold.

**Cost.** A Python that drops a file and leaves its next one to a child holds the first until it sleeps, works on or ends.

**Test.** `firing closes::another_programs_create_does_not_commit_what_a_crashing_python_has_left`.
