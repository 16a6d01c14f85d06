//! Tasks: one `weir run` with its descendants, or one process outside any.

pub mod directories;
pub mod earlier;
pub mod gate;
pub mod identity;
pub mod links;
pub mod locks;
pub mod made;
pub mod run;
pub mod stale;
pub mod task;
pub mod totals;
pub mod views;
pub(crate) mod work;
