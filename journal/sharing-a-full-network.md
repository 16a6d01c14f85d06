# Sharing a full network

**Kept: a node holds the TCP windows of copies that nobody reads yet to a quarter of the others', while a later step's copies arrive too.**
The goal of 90% is still missed.

## The problem

The night of `bench/capped-night.sh` used 70% of its links, and 65% on six machines. One imaging node's link had been blamed. A timeline of
every file showed that ingest had finished after 6.7 s of 10.1, with calibration half done. From then on only calibrated files moved, each
waiting for one node. Raw bytes are what can fill the other links, and they had been spent too early.

A fluid model of the night gave 86 to 90% with equal shares, and 88 to 93% with calibrated bytes four or more times as heavy. So real
calibration got less than an equal share: it stops for an open and a create between files, and its connections start again in a full queue.
The model also gave the ceiling. Packets' headers take 4.4%, and the busiest node has more than a third of the bytes, which leaves 91 to 95%.

## Options

Six network namespaces at 1,000 Mbit/s, on a busy host, where one build could range over 17 points. All but the last two were scratch builds.

| Option | The least time, as a share of the night |
|---|---|
| Commit `3a4dabe` | 70 to 73% |
| BBR; receive buffers of 32 or 64 KiB | 69% |
| Windows of 64 KiB for all | 75% |
| The receiver puts off reading raw frames while calibrated ones arrive | 76 to 82% |
| Fixed windows of 16 to 64 KiB for raw bytes, and 64 to 256 for calibrated ones | 85 to 88%; 78 to 80% on crowded cores |
| Windows from the measured speed and round trip (commit `edc1391`) | 72 to 83% |
| That, and a file that is being read never yields (commit `35b2f57`, kept) | 69 to 86% |

On an idle machine, three alternating runs gave 68 to 69% at `3a4dabe`, and 80 to 82% at `35b2f57`. The last image came 4.2 to 4.6 s after the
last close, and then 0.2 to 1.4 s. The longest stall was 0.9 to 1.5 s, and then 1.4 to 1.7 s.

Fixed windows suit one network, and would throttle a faster or longer one. A window of the speed times two round trips cannot: it fills a free
link, and loses only in a queue. The speed counts only the time in which frames arrive, so a paced night does not pass for a slow network.
`TCP_WINDOW_CLAMP` needs no message, and leaves the socket's buffer as it is.

Three first guesses were wrong:

- **Any later step counted.** Images of 20 KB then made calibrated copies the ones to yield. A step now needs frames of 128 KiB.
- **The speed could fall by a tenth for each sample.** It sank to 70 MB/s of 120, as small windows made smaller ones. It now falls by a hundredth.
- **A connection knows its round trip.** One that was made in a queue showed 1 to 5 ms, for 0.03. The least for each peer is used.

## On six machines

400 Mbit/s each, through tunnels, with packets of 9,000 bytes. Three runs of each. The paced night, at `--pace 10MB`, fills two thirds of the links.

| | `3a4dabe` | `edc1391` | `35b2f57` |
|---|---|---|---|
| Flat out: the night, s | 27.5 to 28.1 | 22.2 to 22.7 | 21.8 to 22.7 |
| The least time, as a share of it | 64 to 66% | 80 to 82% | 80 to 82% |
| Bytes sent for each written | 1.08 to 1.13 | 1.01 | 1.01 to 1.02 |
| Last close to last image, s | 11.3 to 12.3 | 0.16 to 0.25 | 0.37 to 0.73 |
| Longest writer stall, s | 1.9 to 3.1 | 4.8 to 5.3 | 3.3 to 4.5 |
| Paced: the night, s | 27.8 to 28.1 | 28.2 to 28.7 | 27.6 to 27.8 |
| Last close to last image, s | 0.50 to 0.79 | 0.13 to 0.19 | 0.22 to 0.29 |
| Longest writer stall, s | 0.82 to 0.92 | 1.6 to 2.5 | 0.65 to 1.2 |

The first form held back a telescope whose readers kept up, which only the paced night showed. The kept one holds no window while readers keep up.

A dozen other weights and rules gave 66 to 81%, in one or two runs each. With less for raw bytes the calibrators starve, and with more the old
end comes back. The extra bytes came back with it, so they are probably copies that a node full of raw files refused. That was not confirmed.

## What it costs

Ingest that outruns the network finishes later, at 21 to 22 s in place of 16, and its longest `close` is about half as long again. Part of the
shorter tail is only that. On loopback with two cores, three runs each gave 0.34 to 0.43 GB/s against 0.33 to 0.48. Nothing polls, and
a frame costs two more system calls only while windows are held.

What is left (reasoned): each task sends nothing between one file's last byte and the next one's first, and there are only two for each link.
