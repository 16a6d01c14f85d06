//! `stat`: the size that each caller is shown, and who waits for the real one.

mod need;
mod sizes;
mod waits;

pub use need::{
    Need, is_named_in_poll, is_own_tasks, is_writing_step, polls, size_need, size_of_failed,
};
pub use sizes::{UNKNOWN_SIZE, committed_bytes, safe_size, size_shown};
pub use waits::{await_final, await_size, is_locked_journal};
