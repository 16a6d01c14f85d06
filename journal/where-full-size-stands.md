# Where full size stands

The aim was to image a scan of 243 GB on 500 machines within twice the hardware's limit. **That is shown only with parts and dealt calibration, in two scans of a development build.** With calibration under `weir work` it is missed.

Each figure is from `weir bench night`, with every byte checked, and is the time from a scan's last close to its last plane, in seconds. The limit is the same programs over plain TCP. Figures for 500 machines come from three clusters, whose machines differed.

| The worst scan | 0.11.0 | Now | Goal | Method |
|---|---|---|---|---|
| 500 machines, named files, under `weir run` | 17.5 | 1.39 | Twice the limit, or about 1 | [Two scans of 144 s](full-size-0.12.0.md), on ac927c0f. Plain TCP has taken 0.67 to 1.70 at that pace on the other two clusters |
| The same under `weir work` | 47 | **4.8** | The same | Three scans of 40 s, on ac927c0f |
| Ranks that name nothing, from the third scan | 36, with no history | **4.5** | The same | Five scans of 40 s, on ac927c0f. Not run again |
| With `--parts`, and dealt calibration | | 1.46, where TCP took 1.70 | The limit | [Two scans of 144 s](full-size-parts.md). In the other, both took 1.25 |
| With `--parts`, and calibration under `weir work` | | **4.40**, where TCP took 1.25. The median of five is 2.71 | The limit | [Five scans of 144 s](full-size-workers.md), on f48554ae |
| The same with scans of 40 s | | **6.0**, and 11.1 with a silent node. Dealt calibration had taken 9.4 | The limit, 0.87 | Seven scans, on f48554ae |
| 30 hosts on one machine: named; workers; unnamed from the third scan | 1.5; 2.3; 17 | **0.64; 0.70; 0.74**, and 0.86 with workers and parts | Twice the limit, or about 0.45 | The worst of three nights on an idle machine with 32 cores, on f48554ae |
| Bytes sent for each written, on 500 machines | 1.2 | 1.01 to 1.03 with parts. 1.14 with ranks, of which racks force 1.13 | 1.05, beside what racks force | The nights of large chunks, but for unnamed ranks' 1.26 |

On 30 hosts, a full socket holds TCP's writer back, and its last plane comes 0.04 to 0.11 s after a late close. From the scan's end, its worst scans took 0.49 to 0.53 s, and weir's with named ranks 0.65 to 0.66. So weir is within twice the limit from there, and 0.45 s is below the limit itself.

| What was asked for | Where it stands |
|---|---|
| The night as the main benchmark, on one machine and on many | [Built](a-night-as-the-benchmark.md) |
| A rank's bytes are on its node before the last close | [Built](a-ranks-bytes.md). At 144 s, the last ranks received 0.3 MB at most after their listing |
| No read waits on one slow holder | Built: [a fetch is shared among the holders](a-ranks-bytes.md), and a late piece is asked for elsewhere. At 40 s, up to nine ranks a scan still spent over 0.5 s on one file |
| Ranks that say nothing | Built. From the third scan they are as quick as named ranks on 500 machines. The first scan took 43 s there, and 9 s on 30 hosts |
| Parts, and a step that adds them | [Built](parts.md). The summed image came after 1.9 and 2.6 s with dealt calibration, and 2.8 to 7.8 s with workers. TCP took 0.7 to 1.8 |
| A busy band on a slow machine | [Dealt by size and pace](dealing-by-size-and-pace.md). None held a firing in the last run, on machines of which fewer were slow |
| Five scans, a scan a second, and a silent node, at full size | [Run](full-size-workers.md). A scan a second keeps up under `weir run`, with a median of 0.70 and a worst of 1.66, until a slowed machine holds it back by 61 s. Under `weir work` it does not keep up |
| Other sizes, skews, rank counts and orders; slices; scans larger than memory | [Slices](slices.md) were tried on one machine. On 500, only 128 KB and 152 MB chunks, one skew, and 40 or 300 ranks were run |

## What stands in the way

| Miss | The measurement | What would remove it |
|---|---|---|
| Workers at full size | The root's leader, with one core, was 0 to 1% idle after each close while all machines were 85% idle. It passed about 700 attempts a second | Queues on the shards, or a leader that is chosen by its cores |
| Parts at 40 s | The slowest read for 1.1 to 3.8 s, on two machines that had lost under 8% of their time, and used up to three times the usual for each byte | A pace that is measured by work done |
| The silent scan | A busy chunk was moved for trailing, and its slow source was 7.8 s late with it. The silent node's own chunks had committed after 4.5 s | A move that asks whose link is full |
| About 1 s with ranks | Three waits for the catalog of 0.1 to 0.4 s each, and then a large share on a slow machine | [Cheaper commits](where-bursts-stand.md), and parts |
| Named and unnamed ranks at 40 s | One slow machine with a busy chunk that was dealt to it | Workers, once the first row is mended |
