//! The requests that are waiting. `weir_node::awaiting` knows how long for.

pub mod resumed;
pub mod waiters;
