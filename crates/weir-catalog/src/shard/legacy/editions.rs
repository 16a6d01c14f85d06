//! When each of a shard's rules came in.
