# A rank's bytes, before the last close

## The problem

On 500 machines, nine ranks in ten had read their files within 1.6 s of the last close, and the rest took up to 47 s. Each of those fetched one large file after the firing.
Ranks that named nothing took 36 s, and received 382 GB for a scan of 245. There were three causes, and each has its section.

## Room by bytes (`7486a6c1`)

Each growing file had an equal share of the room, and one file a quarter at most. So only the start of a busy band came early, unless it came as the second copy.

| Option | |
|---|---|
| No limits | A throwaway build took the worst scans from 0.93 to 1.86 s down to 0.40 to 0.58. It did not bound memory |
| Ask for everything, and cancel when the room is full | Not built. It needs a new message, and overshoots by every link's socket buffer |
| Ask for a quarter more, up to 32 MiB, each time that all has come (kept) | One round trip for each step. At most a fifth of a large file's room is unfilled |

The node's ledger is by file, so several ranks on a node pay once. Reading the code showed two more ways in which a file fell behind, and each now has a test:

- Pieces that were dropped or missed while memory was short waited for a reader. They are now asked for again at each step and at the commit, until the range has been paid for twice.
- A node whose second copy was moved elsewhere still waited for the push. The home now has it ask again, for a cache.

## Both holders (`627a6c2f`)

A fetch read from one holder, and left it only if its link carried nothing at all for 200 ms. A file that was opened while it grew stayed on one link to its home, even after the commit.

The other holder has the file open already, so it needed no new message. Each stripe of 512 KiB goes to the holder that should deliver it first, by its pace and its debt.
At each tick, bytes that another holder should bring in half the time are asked for there too. Nothing is cancelled: the debt is a few megabytes, and it keeps the slow holder from being given more.
When the reader's own link is full every holder seems late, so a node may ask twice for only 8 MiB a second.

In the simulator, 400 MiB come within 1.15 times the limit, and with under 5% sent twice, from holders of 100 and 100, 100 and 30, or 100 and 2 MiB/s. From the last pair, the slow holder alone would need 200 s.

**Wrong first try.** A holder that had lately been late was assumed to need 200 ms for *each* stripe. When the two changed places, the fast one was not asked for a whole second. The doubt is now one delay, which its first frame ends.

### The read of 46 s

**Its cause is not proved,** since that night left no trace of the read. The largest file, 1.5 GB, in 46 s is 33 MB/s, a third of an ordinary fetch. These would each look like that on an idle reader:

| Candidate | Now |
|---|---|
| The holder was slow: its host took its time, or it read the file back from disk. Any trickle kept the fetch there | The other holder takes over |
| The reader's own window was held down, as it is for every frame while two steps' copies arrive (`link/intake.rs`). That is sized by the least round trip, which a loaded tunnel far exceeds | Not examined |
| The read shared the reader's link with the next scan's flows, each with an equal part | Unchanged, but such a read is now rare. A first scan of unnamed ranks looked like this on one host: 11.9 s for one file, with the link full |

## Ranks that say nothing (`327e05a7`, `85349f1e`)

Every task that had opened three files guessed that it wanted more, so five opens cost six more files. Now only the node that holds the step's claim on the directory guesses, and only after eight opens.
One node still gathers a whole directory that it waits for without history, since a lone imager's first scan gains much from that.

Each node remembers the names that a step opened in its last three directories, and expects those opened in two. Names, and not patterns, so that it need hear of no other files.
A step that opens most of a directory gets no names. It may read a slice of each file, and 300 such nodes would each pull everything.

**Wrong first try.** The forecast was made once, at the listing. But the next scan's rank lists while this scan's has yet to read, so it was a scan behind, or made from half a visit.
Now only finished visits count, and a waiting task is given a new forecast whenever one finishes.

`weir bench night --unnamed --steady --hosts 12`, one night each, with a debug build on an overloaded machine. The nights differ in their seeds, skew and scan length, so only the bytes tell much:

| The slowest rank's MB after its listing | Scan 1 | Scan 2 | Scan 3 |
|---|---|---|---|
| Forecast once; scans of 6 s | 667 | 203 | 166 |
| Forecast again; scans of 10 s | 200 | 0.02 | 0.19 |

## Bytes sent

A named night on 20 hosts sent 1.29 bytes for each written, before and after, in one run each with the same seed. Its files fitted the old shares, so it had no tail either way.
A second copy may not be within four places of its home there. By counting pairs, that holds for 42% of ranks' files and 6% of raw ones, which forces 1.24. So about 0.05 is avoidable, and nothing was changed for it.

## Not done

- None of this has run at full size, or been timed on a quiet machine.
- Ranks that read a slice of every file without saying so are sent to relays, which fetch each slice on their behalf. By the code, a slice then crosses once for each level of the tree. Learning ranges, and redirecting only long reads, would mend that.
- A writer that rewrites its header at the close makes a gathering node drop its whole cache of that file. A second copy is not affected.
- A second copy that a rank waits for may be spilled like any other file.
