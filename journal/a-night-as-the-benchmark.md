# An observatory's night as the benchmark

## The problem

[At full size](full-size-0.11.0.md), 0.11.0 imaged a scan 5 to 47 s after its last close, where the benchmarks had shown about 1 s. They had even chunks, one imager and no slow links.
A large file that is only partly gathered costs nothing on loopback, so the tail never showed. Three harnesses each had a part of the real night: `weir bench night --only scans,spread,real-size`, `bench/capped-night.sh` and the night of `bench/scale`. None had a limit beside it.

`weir bench night` replaces all three. The paced and flat-out nights stay as `weir bench staged`, since they measure throughput and the gain over a disk.

## Choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| One machine or many | One program plays one host, and knows of the others only their addresses. On one machine it runs in each of many namespaces | A driver that starts every task needs a login on each machine, and would make the two cases different code |
| Joining the namespaces | A switch that routes, so a host has one neighbour | All namespaces share one table of 1,024 neighbours. On a bridge, 50 hosts need 2,450 |
| Cleaning up | The whole night is in one namespace of process ids and mounts, which ends with it | Stopping each server in turn leaves some behind when the driver dies |
| The limit | The same Rust functions, given sockets in place of files | Separate programs drift apart, and check bytes at another speed |
| A silent node | `SIGSTOP` for its server | Cutting its link needs root on separate machines. A stopped server's kernel still acknowledges packets, which hides the fault from TCP |
| Samples | Every 50 ms just after a scan's end, and then ever further apart | Even samples of a night of 200 s take 400 KB a host |

## From which moment to count

The goal is stated from a scan's last close. That is unfair to the limit. A socket's buffer is small, so over a slow link the last `write` blocks, and the close comes when nearly all has been sent. weir takes the bytes into memory at once, and sends them afterwards.

One night of the preset `uneven`, with the seed 1 and 0.11.0's servers, on a machine that was busy with other work:

| Scans 0, 1 and 2, s | The last close was late by | From it to the last plane | From the scan's end |
|---|---|---|---|
| Plain TCP | 0.50, 0.37, 0.46 | 0.10, 0.07, 0.06 | 0.61, 0.44, 0.52 |
| weir | 0.01 | 2.19, 0.97, 0.64 | 2.20, 0.99, 0.65 |

From the last close, weir's best scan takes ten times the limit, and from the scan's end 1.2 times. The second is what an astronomer waits. It also gives no credit to a system that stalls its writers. The tables print both.

That night showed the tail of the full size. The last rank of scan 0 spent 1.5 s on one file, and its host received 77 MB after the listing.
