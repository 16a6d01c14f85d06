# A short directory's file marks nothing if it is opened through another node's mount

**How it shows.** Several nodes share a host, and `cal/1` has fired short. A task on n1 runs `mkdir st; ln -s $PWD/cal/1/* st`, so the links lead into n1's mount.
A task on n2 runs `cat st/* > img`, and exits 0. `img` has no mark, and is saved with no note. The same task on n1 gives both.

**Cause.** Two fixes miss each other. [Another node's mount refuses a file that is marked](mark-does-not-pass-between-mounts.md), but a member has no mark of its own:
[it marks its reader by its directory](mark-does-not-pass-through-names.md). `is_whole` in `calls/open/steps.rs` asks only the file.

**Fix.** That mount [refuses the task every file](error-on-another-mount-fails-no-output.md), and has it failed.

**Test.** `faults short::a_member_that_is_read_through_another_nodes_mount_is_refused_or_marks_its_reader`.
