# `wait --saved` missed a file that changed shards

**How it showed.** It gave 0 with nothing saved.

**Cause.** Each shard was asked only until it first had nothing.

**Fix.** It ends on two clean rounds of all shards, between which no rename has brought a debt.

**Tests.** `saving waits::a_wait_follows_a_file_from_shard_to_shard`.
