//! When a task has failed, and when its files commit. Nothing here does I/O or reads a clock.
//!
//! - [`Policy`] says which errors fail a task, and which signals may end its waits.

mod policy;
mod signals;

pub use policy::Policy;
pub use signals::{Pending, SignalSets};
