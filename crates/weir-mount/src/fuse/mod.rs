//! The kernel's protocol: [`requests`] in, [`replies`] out.

mod backlog;
pub mod dispatch;
pub mod negotiation;
pub mod pruning;
pub mod read_write;
pub mod replies;
pub mod requests;
mod resumption;
pub mod session;
pub mod turns;
