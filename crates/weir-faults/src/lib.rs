//! An independent check of weir's promises. It links none of weir's code.
//!
//! Programs of the [`workload`] use a mount through ordinary file calls, and put every call and its
//! result in a [`record`]. Their data follows a [`pattern`] that says who wrote it, and where.
//! [`check`] judges a record. A [`Trial`] does all that on a local cluster while it breaks nodes,
//! and a [`drill`] on separate machines.

pub mod bench;
pub mod check;
pub mod drill;
pub mod pattern;
pub mod record;
pub mod rules;
pub mod soak;
mod trial;
pub mod workload;

pub use trial::{OpenFiles, Trial};
