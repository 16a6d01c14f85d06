//! What an `open` asks for, and what it gets.

mod access;
mod plan;

pub use access::Access;
pub use plan::{GrowingHere, Pace, Plan, plan};
