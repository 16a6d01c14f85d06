//! One file through all its renames and generations: its name, sizes and locks.

pub mod gaps;
pub mod kept_locks;
pub mod locks;
pub mod named;
pub mod sharers;
pub mod shelved;
pub mod sources;
pub mod told_sizes;
