# Idle callers kept nodes and commands out

**How it showed.** With 2,500 idle connections to each port, every node was unreachable.

**Cause.** Each had a second's grace in one of 256 places, and real callers queued behind them.

**Fix.** The kernel holds back a caller until it has sent something (`TCP_DEFER_ACCEPT`). Those that come without a hello have 32 places of their own, and no grace.

**Test.** `guards`: `idle_callers_keep_no_command_out`.

**Cost.** Callers that each send a hello and then stall still delay others. What they cost stays bounded.
