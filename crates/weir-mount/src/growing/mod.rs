//! A file that grows on this node, from its create to its commit or failure.
//!
//! Its [`writers`], their [`after_close`], a writer's [`death`] and news from the [`news_for_writers`] each tell
//! the [`file`] a fact. `weir_tasks::Growth` judges those, and once it has decided, [`commit_or_fail`] logs
//! the commit or the failure. Readers get end-of-file or `EIO` from that entry alone.

pub mod after_close;
pub mod append_turns;
pub mod commit_or_fail;
mod companions;
pub mod death;
pub mod extensions;
mod failed_task;
pub mod file;
mod holes;
pub mod incomplete;
pub mod kernel_size;
mod last_commits;
pub mod news_for_writers;
pub mod night_record;
mod pace;
pub mod resting;
pub mod room;
pub mod rule_in_force;
pub mod table;
mod taken;
pub mod unwinding;
pub mod wakings;
mod watched;
pub mod write_handle;
pub mod writers;
