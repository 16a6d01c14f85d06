# A command failed when the node that it had chosen was lost

**How it showed.** In the outside check, `weir salvage` began 0.3 s before a node was paused. After 12 s it said "no answer within 2s", though the other nodes had the file. `weir ls`, `why` and `retries` could do the same, and so could the first steps of the other commands.

**Cause.** A command chose one node and stayed with it.

**Fix.** A question that changes nothing goes through `Client::through_any`, which asks another node if this one hangs up, falls silent or stops serving. A salvage repeats only the file that it was at.
A change is not sent again, since the lost node may have made it. Its error now says so, for `weir rm` and `salvage --restore` too. A salvage to standard output still gives an error once it has begun, since printed bytes cannot be taken back.

**Test.** `commands lost_nodes`.

**Cost.** None without a fault. A paused node costs the command 2 to 12 s, as before.
