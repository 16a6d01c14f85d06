# Idle callers kept nodes and commands out

**How it showed.** With 2,500 idle connections to each port, every node was unreachable.

**Cause.** Each had a second's grace in one of 256 places, and real callers queued behind them.

**Fix.** The kernel holds back a caller until it has sent something (`TCP_DEFER_ACCEPT`). A real caller's TLS hello has a server name that is derived from the secret. All others have 32 places of their own, and no grace. A first fix asked only for 64 bytes, which anyone can send.

**Test.** `commands`: `idle_callers_keep_no_command_out`, `callers_that_stall_in_their_hello_keep_no_command_out`.

**Cost.** That name is sent in the clear, so one who can read the cluster's traffic can still delay others. What they cost stays bounded.

That has no test, since it takes an attack with captured traffic.
