//! A task's start, and what it knows of its earlier attempts.

mod earlier;
mod freeing;
mod identity;
mod ranks;
mod spared;

pub use earlier::Earlier;
pub use identity::Identity;
pub use spared::Spared;
