# What a node hears

**Problem.** Every node that used a directory was sent each of its changes and sizes, so a scan cost the square of the cluster. On 500 idle machines a close
took 0.37 s to reach its reader, and a `mkdir` with a create 0.47 s. What those machines waited for was never traced, so whole views, four timers and nine round trips in series were only suspects.

## The design

- **A view of a ruled directory starts partial.** It notes what a look reads beyond its edge. That look's result is dropped, the view grows, and the look runs again. No caller says what it needs.
- **The shard's leader filters.** A node listens for up to 32 names. Each notice leaves its part as the log had it at one version, and names the version that it follows, so a gap is seen. Notices take the way that replies do, by gateways.
- **All listeners hear at once** of a firing, a failed member, a move, and a directory's first or last name. Counts and times come with other notices, a sync, or a pulse.
- **The members' names go ahead**, through a tree, to the nodes that wait to list them. No commit changes them, so the firing's notice only says which version of them is final.
- **A part gives way to the whole view** once that has reached the part's version. The part stands still meanwhile, so nothing goes back.
- **Directories with no rule stay whole.** Path walks, source trees and scratch space pay no round trip for each name.

The same design serves every size, so the existing fault tests meet it wherever they use a ruled directory. They seldom have gateways, which `scenarios/notices.rs` adds in the simulator.

| Not chosen | Why |
|---|---|
| Each look names what it needs | About 150 calls, of which one that is missed makes the view whole again |
| Gateways keep whole views and filter for their neighbours | A sixteenth of the nodes would still take every change, and all others would wait behind that |
| The leader sends the listing with the firing | By arithmetic, about 3.6 MB to 300 ranks at the worst moment |
| A part stops listening after 5 s without use | It would save pulses. But several checks in the mount take a view that is not loaded to mean "no objection", and would meet that far more often |
| The leader refuses a second `MakeDir` of one path without logging it | The request may be a repeat of one that is logged |

## Figures

These are of the simulator: `weir-measure scans --nodes 500 --scans 1 --every-s 20 --message-us 100 --byte-ns 20`, with one seed. The closes are spread over 20 ms, and 300 ranks list the scan.
The costs are guesses, and were **not** checked against real machines. Applying a change costs nothing there, which flatters whole views. The first rows come from switches in the new code, and not from 0.11.0 itself.

| Times in ms | Slowest `mkdir` and create | Close to end-of-file: median; p99 | Last close to the last listing | KB for the median node |
|---|---|---|---|---|
| Whole views, four timers, a race for `mkdir` | 168 | 51; 62 | 104 | 1,197 |
| The same with turns for `mkdir` | 182 | 51; 62 | 105 | 1,223 |
| Whole views, turns, no timers | 187 | 116; 129 | 194 | 1,220 |
| Parts, turns, four timers | 143 | 43; 56 | 94 | 71 |
| Parts, no timers | 174 | 108; 116 | 160 | 71 |
| Parts, only the gateway's 5 ms | 128 | 48; 57 | 98 | 72 |
| Parts, and a gateway that gathers until the leader answers, for 5; 10; 20 ms at most | 138; 158; 158 | 51; 45; 41 (medians) | 108; 87; 97 | 71 |
| **As it is now** | **158** | **49; 57** | **92** | **71** |
| Nearly the same, at 20 µs a packet | 74 | 21; 30 | 49 | 70 |

So parts cut a node's traffic to a seventeenth, and the simulated times by about a tenth. Turns gain no simulated time. They spare the log three changes for each loser, and cost the winner one round trip.

**Removing every timer was a wrong guess.** Without the gateway's, the leader drowns in packets. And without the client's, an overloaded root group cost slightly more bytes for each task, which `storms.rs` caught. So these wait now only behind work:

| Who | Waits | At most |
|---|---|---|
| A gateway | While the leader has not answered its last packet. Sizes always wait | 10 ms |
| A client | If the leader's last answer took 64 ms or more, and its last request is open | 50 ms |
| A push to a large tree | While more entries are being logged | 10 ms |
| A reply | Never | |

With 12 real servers under `weir bench night`, no program of `weir run` needed a whole view. Under `weir work`, only the nodes that report matches did. That machine was too busy for timing.

## The question about disks

Before an output's commit frees an input, its node asks whether that input is on a disk. That took a quorum read for the holders, then a round trip to them, and only then was the output sealed.
Now the holders come from the view, and the question runs while the output is sealed. Only "all of them have it in memory alone", within 100 ms, is believed. Anything else asks the catalog as before.
By reading the code, six round trips lie between a raw file's close and the listing, where nine did. A test counts the quorum reads, and none counts the series.

To ask when freeing would have one leader ask every holder of every chunk, so that was not built. Nor does the second copy's holder propose the commit yet, which would save one more round trip in all.

## What went wrong

- A look that used up an iterator gave a wrong answer when it ran again, and let a denied part commit. An existing test caught it before it was merged. Looks are now `Fn`, so the compiler refuses that, though not a change behind a lock.
- A rank's `READDIRPLUS` looked at the entry of every listed name, which would load the whole view. It now keeps to the names that the view has. The shelf's count of files was another such reader. An earlier try, whose code was not kept, had seen ranks' views become whole for no known cause.
- A lookup can now wait for the leader. That showed [a gap in time limits](bugs/a-time-limit-counts-a-wait-behind-a-lookup.md).

## What is left

- A wildcard in `--will-read` took the whole view. [It no longer does](where-a-burst-waits.md#what-was-changed).
- Each rank is still sent every member's name, so that part grows with nodes times chunks.
- Each part has a pulse twice a second for 30 s after its last use. At a scan a second on 500 nodes, that is about 1,000 packets a second for each gateway, by arithmetic.
- Commits are not served before creates. [That was tried, and the waits were traced](where-a-burst-waits.md).
