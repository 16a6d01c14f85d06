# A timer ended a wait while the server was short of descriptors

**How it showed.** A reader with a handled `SIGALRM` got `EINTR`, and its task failed.

**Cause.** The server could not open the thread's status in `/proc`, and took that for a signal that kills.

**Fix.** It looks again until it can.

**Test.** `a_timer_ends_no_wait_while_the_server_is_short_of_descriptors`.

**Cost.** A waiting process that is killed meanwhile dies only once the server has a descriptor.

`open calls::a_waiting_program_can_be_killed_while_its_server_has_no_descriptor` shows that.
