# A hung log folder stopped every server

**How it showed.** No task ran, and SIGTERM saved nothing. Also `hung-log-folder-stops-saving-at-term` and `stalled-log-disk-stops-saving`.

**Cause.** Each log line was written by its caller, under a mutex.

**Fix.** A thread writes them. The caller waits 250 ms for its line, so that an errno's line is there before the errno. Once one is late nobody waits, and a full queue drops lines. `tracing-appender` never waits, and would lose the line of a panic.

**Tests.** `disks hung::servers_go_on_and_save_their_files_while_their_logs_hang`.
