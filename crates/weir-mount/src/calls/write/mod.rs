//! The calls that write: a handle's [`first_write`] starts a [`new_generation`], and its [`bytes`] follow
//! until its [`close`]. [`crate::growing`] then has the file commit or fail.

pub mod bytes;
pub mod close;
pub mod copy;
pub mod current_entry;
pub mod first_write;
pub mod new_generation;
mod resize;
mod scripts;
