# Followers evicted each other while a full node's first spill was slow

**Fixed.** It cost time and traffic, and no answer was wrong. Found by CI, where `memory crowds::followers_of_six_times…` received 897 MiB for 200.

## The cause

[Reads take turns](../stalls-in-the-data-plane.md#followers-that-evict-each-other) within a sixth of the memory that caches can have. That figure counted all that a spill *could* free.
The test's node fills its 28 MiB with second copies, and its disk refuses them. Until the first write to the disk had failed, the node let about ten reads of 1 MiB fetch into the 2.5 MiB that were really free, and threw most frames away.
That window is usually a few milliseconds. On a disk that other tests keep busy it can be a second, and any slow or hung disk opens it for as long as it is slow.

## How it was found

The test passed about 60 times in a row under load, with one run at 460 MiB. Our first guesses were fragments in the arena, and too little cache in a full node. A node that was held at 1 to 3 MiB of cache received only 235 to 290 MiB, so both were wrong.
Counters of landed, missed and dropped bytes then showed the waste only while the node's figure for its caches was 28 MiB and its memory was full.

| Forced by a throwaway build | MiB received, before | After |
|---|---|---|
| The spill's write waits 1.2 s before it fails | 595 to 633, in four runs | 241 to 297, in six |
| The whole arena is withheld, so nothing can be spilled | 823 | 296 and 309 |

## The fix

Turns are sized by `Room::ready_cache_bytes`, which is the memory that holds nothing kept now. A node that spills keeps an eighth of its memory free, so it still has many turns. The test is unchanged.
