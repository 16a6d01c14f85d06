//! LOOKUP: which FUSE inode a caller gets for a name. It never waits for a writer.

pub mod ahead;
pub mod barred;
pub mod found;
pub mod links;
pub mod name;
pub mod placeholder;
mod renamed;
