# A stream's remains were judged by their length, and not by what was synced

**Found by** independent testing of the data plane. Reproducer: `rename-to-a-stream-drops-synced-bytes`, `accept-drops-a-streams-synced-bytes`.

**How it showed.** After 180 synced MiB were renamed to a streamed name and the node crashed, a barely begun copy was written over the whole one. Of a stream whose header was still to be written, `weir accept` committed an empty file.

**Cause.** Any part of a stream had the greatest recency, and only its bytes up to the first hole counted. That assumed that a stream is written in order, and is one from its start.

**Fix.** A stream's remains follow the rule of every other file: the home vouches up to its last written byte, and another node for its last check, which also ranks it. See [the decision](../ranking-remains.md).

**Test.** `copies confirmed::a_barely_begun_copy_of_a_renamed_stream_does_not_outrank_the_synced_one` and `a_streams_synced_bytes_after_a_hole_survive_on_its_home_and_on_its_second`.
