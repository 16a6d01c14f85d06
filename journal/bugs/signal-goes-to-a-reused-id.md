# A signal could go to a process that had taken over an id

**How it showed.** It was found by reading. In a run of the promises' checker, a server stopped in good order, as on a signal that the checker had not sent. So did a test's server, later. That host had 32,768 process ids, and used them up
in under a minute, so every place that sends a signal was read. None of those below explains the two stops, whose senders are unknown. A server now logs which signal has stopped it.

**Cause.** An id is free as soon as its process has been collected.

- `weir work` collected each `weir run` in one place, and forgot its id in another, a moment later. A signal that it passed on in between went to that id.
- `weir down` and `weir drain` asked which process held a server's lock, and then opened a pidfd for it. The server could end in between.
- The test kit kept the id of a server that had ended by itself, and of a program that it had seen end, for the rest of a test.

`weir run` is sound, also for a cancel or a time limit. It has one thread, and signals only children that it has not collected.

**Fix.** The worker keeps its children themselves, and forgets each as it collects it. The lock's holder is asked for again once the pidfd is open. The test kit holds a pidfd for each server.

An audit of the tests later found one more: the test kit's janitor sent SIGKILL to ids from a search that could be 5 s old. It now holds a pidfd before it reads a process's mark.
A server's log now names the sender of the signal, or the address of the command, that stops it (`commands stop_causes`).

**Test.** None shows it: a process would have to end, and the counter pass its id, between two steps of one thread. `weirfs::work` and `weirfs::commands up_and_down` cover the signals that must arrive.
