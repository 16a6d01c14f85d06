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

## The first comparison

0.11.0 and d68e6132, which shares a task's room by bytes, ran in turn on an idle virtual machine with 32 AMD EPYC cores. Both had the same programs, by `--weir`. Each cell has the seeds 11, 12 and 13.

| From the scan's end to the last plane, s | 0.11.0 | d68e6132 | Plain TCP |
|---|---|---|---|
| `uneven`, the worst of three scans | 1.22, 1.49, 1.73 | 0.65, 0.83, 0.78 | 0.51 to 0.57 |
| `rapid --scans 40`, the median scan | 0.84, 0.21, 0.21 | 0.20, 0.38, 0.23 | 0.008 to 0.009 |
| The same, the worst scan | 1.56, 0.25, 0.26 | 0.25, 1.02, 0.49 | 0.013 to 0.036 |

In `uneven`, the last rank's host had received 33 to 53 MB after its listing, and now received 1 MB at most. Both sent 1.20 to 1.22 bytes for each written.
In `rapid`, the two slow runs are those in which the machine waited longest for its host's processors, 26 and 43 s in all. In the quiet ones the listing came after 0.07 to 0.08 s, and a rank then took 0.11 s for its 40 files and its plane.

## On ten machines

The programs were tried on ten machines, to find faults in the harness before 500 paid for them. Both nights ran at the first attempt, with clocks within 2 ms of each other. A host's outcome had 30 KB, or 4 KB compressed.
The limit was then moved from before weir's night to after it, so that its buffers cannot lie beside a server that has taken three quarters of the machine's memory.
