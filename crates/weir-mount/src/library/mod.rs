//! Serving the preloaded library.
//!
//! A ring holds only calls whose answers are already certain: reads of bytes that the mount would
//! hand over now, and writes that it could not refuse. Everything else that touches the file first
//! closes the ring through its `RingSlot`, so no rule is written here a second time.

pub mod handing;
pub mod inlet;
pub mod outlet;
pub mod rings;
pub mod sealed;
pub mod shelf;
pub mod window;
