//! Tasks: one `weir run` with its descendants, or one process outside any.
//!
//! The root group decides which task one is and how it has ended. [`task::TaskState`] owns all that its
//! node keeps about it meanwhile, and the other modules here are parts of that.

pub mod brought;
pub mod directories;
pub mod gate;
pub mod kin;
pub mod links;
pub mod locks;
pub mod made;
pub mod missing;
pub mod others;
pub mod remade;
pub mod run;
mod side_inputs;
pub mod stale;
pub mod task;
pub(crate) mod timing;
pub(crate) mod totals;
pub(crate) mod turns;
pub mod views;
pub(crate) mod withheld;
pub(crate) mod work;
