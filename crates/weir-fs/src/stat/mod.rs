//! What `stat` shows.

mod sizes;

pub use sizes::{UNKNOWN_SIZE, committed_bytes, safe_size, size_shown};
