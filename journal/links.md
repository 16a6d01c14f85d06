# Connections between nodes

All of this was reasoned and then tested for behaviour. No alternative was timed.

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
