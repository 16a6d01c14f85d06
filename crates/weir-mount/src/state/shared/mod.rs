//! The server's end of the preloaded library.
//!
//! A ring holds only calls whose answers are already certain: reads of bytes that the mount would
//! hand over now, and appends that it could not refuse. Everything else that touches the file first
//! closes the ring through its [`RingSlot`], so no rule is written here a second time.

mod board;
mod flow;
mod inlet;
mod kernel_size;
mod outlet;
mod rings;

pub(crate) use board::Polled;
pub(crate) use flow::RingSlot;
pub(crate) use rings::Rings;
