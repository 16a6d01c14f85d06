# Connections between nodes

The choices here were reasoned, and no alternative was timed. The last section measures the result.

## Proving the secret

The plan was a certificate authority derived from the cluster's secret. Certificates have dates,
though, and a node whose clock jumps must not be locked out. They also add nothing when every
member holds the authority's key. So the secret gives one Ed25519 key, both ends present it as a raw
public key in TLS 1.3, and each accepts only its own. Nothing is issued or stored, and a command
needs one key derivation to connect.

With `--no-encryption`, the data lane still shakes hands in TLS and then goes on in plain on the
same socket. TLS reads ahead, so the side that speaks first could have its plain bytes swallowed.
The dialler therefore sends one plain byte after the last TLS record, and the listener stays silent
until it has that.

## Strangers

A cap on handshakes alone lets 256 idle sockets keep every node out. Dropping the oldest at once
hurts a real start, when hundreds of nodes call the same one. So when all places are taken, the
listener waits until the oldest has had one second. Callers beyond that wait in the kernel's queue.

## Noticing a crash

A node sends on connections that it dials and receives on the others. That is two sockets a pair,
but there is no race about whose to keep. A break in either direction makes it dial at once, and a
refusal is reported to the core.

- The kernel closes a dead process's sockets one by one, so the first call can be accepted and then
  reset. Up to eight more follow unasked, after 2, 4, 8 … ms.
- The core resends when it hears of a loss, which would dial a dead node in a loop. The pause grows
  to 250 ms, and a call from that node cuts it short.
- An idle link says goodbye before it closes, or each would look like a fault and be dialled again.
- After a partition TCP may wait as long again before its next retry. Catalog connections are given
  up after 3 s without an acknowledgement and a call after 1.9 s, so a SYN goes out every second.

## One task polls the core

The first sketch had each thread poll the core after its own input. Effects would then need their
own queue to stay in order (a `Discard` must not overtake a later `Fetch`), and a mount's thread
could find itself running another reader's callback while it held a lock. With one task doing every
poll, both problems go, and inputs that arrive together share a poll and a write. It adds no thread
hop, because tokio runs a task that a worker wakes next on that same worker.

## Measured

Release build, real servers with mounts on one 32-core machine that was busy with other work (load
average 60 to 180), one run each. CPU is from `/proc/PID/task/*/schedstat` over 10 s.

| | 100 servers | 500 servers |
|---|---|---|
| `weir up` until every mount works | 0.6 s | 3.0 s |
| Idle CPU, median | 0.15% of a core | 0.12% |
| Idle CPU, the root group's other voters | 0.3–0.4% | 0.3–0.4% |
| Idle CPU, the root group's leader | 1.2% | 4.2% |
| Proportional memory, median | 3.7 MiB | 5.8 MiB |

The root's leader misses the target of 1%. It takes a heartbeat from each node every second and
answers it, and over half of its time is in system calls for that, so a cheaper shell would not get it
there. Fewer heartbeats would, or relaying them through a tree.

At the start every node calls all five founders, which then hold 1,000 sockets each. A minute later
only the leader does, and the others are down to about 50, with no fault logged.

With five servers, the leader logged a retirement 14 and 26 ms after a SIGKILL. With every packet
dropped for a while (nftables, in a network namespace), a task committed a file this long after
the network came back:

| Cut | 1 s | 2 s | 4 s | 7 s | 15 s | 30 s |
|---|---|---|---|---|---|---|
| First commit | 1.7 s | 2.6 s | 0.6 s | 0.1 s | 1.0 s | 0.4 s |

Short cuts are the slowest. The likely reason is that the old connections are still in TCP's
back-off, and that elections begin only after that. This was not looked into further.
