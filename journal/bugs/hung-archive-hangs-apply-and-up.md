# A hung archive hung `weir apply` and `weir up --pipeline`

**Found by** independent testing of the operator's tools: `hung-archive-hangs-apply-and-up`.

**How it showed.** With a `save_to` on a disk that did not answer, both commands hung before they had done anything. 0.10.0 did not.

**Cause.** [A fix](two-spellings-of-a-folder-mix-a-store.md) resolved each `save_to`, with no limit.

**Fix.** That is done only if the rules have several, and is given up after 5 s. A folder that hangs is then known by its name.

**Cost.** Up to 5 s for each folder that hangs.

**Test.** `saving as_root::rules_are_applied_while_an_archive_hangs`.

**A second cause.** That test then failed once in a whole run of the suite: the command put the rules in force, and never exited. Its thread that had been given up on was waiting behind another process's lookup in that disk, and the kernel does not end such a wait even for `SIGKILL`.
The folder is now resolved by `realpath`, in a process that nobody waits for. The test puts a lookup in front, and so failed at once without this.

**The cost of that.** `weir up` and `weir apply` start one process for each distinct `save_to`, if the rules have several, which takes a few milliseconds. One that hangs stays behind until its disk answers.
Where `realpath` is missing, or lacks `-m` and `-z` as BusyBox's does, each folder is known by its name, so two spellings of one folder are not merged.
