//! The memory that programs share with the server, as the rest of the mount must know it.
//! [`crate::library`] serves it.

pub mod board;
pub mod flow;
pub mod sealed;
pub mod shelves;
pub mod slot;
