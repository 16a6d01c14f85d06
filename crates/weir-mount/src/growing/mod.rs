//! A file that grows on this node, from its create to its commit or failure.
//!
//! Its [`writers`], their [`after_close`], a writer's [`death`] and news from the [`catalog_news`] each tell
//! the [`file`] a fact. `weir_tasks::Growth` judges those, and once it has decided, [`commit`] logs
//! the commit or the failure. Readers get end-of-file or `EIO` from that entry alone.

pub mod after_close;
pub mod catalog_news;
pub mod commit;
pub mod death;
pub mod events;
pub mod file;
pub mod kernel_size;
pub mod resting;
pub mod table;
pub mod unlogged;

pub mod write_handle;
pub mod writers;
