//! The arena that bytes are kept in, and who may take from it.

pub mod arena;
pub mod budget;
pub mod free_list;
pub mod pressure;
pub mod process;
