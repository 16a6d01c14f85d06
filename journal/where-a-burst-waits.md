# Where a burst waits

## The question

[On 500 machines](full-size-0.12.0.md) that are mostly idle, a close takes 0.14 to 0.23 s to reach its reader, and a `mkdir` with a create 0.3 s. A round trip takes 3 ms. Which hops take that time, and is each a queue, a timer or a lost packet?

One machine cannot say. There the leader has many cores, a packet costs it almost nothing, and no host takes its processor away. The simulator's costs are guesses, and give a quarter of those times.
The queue that is suspected lies at one shard's leader, and grows with the chunks. So the smallest cluster is half of the full one, with twice the tasks on each machine and small chunks.
