//! When a task has failed, and when its files commit. Nothing here does I/O or reads a clock.
//!
//! - [`Life`] orders all that is done for a task, from its start to the freeing of its inputs.
//! - [`Terms`] is what a path's rule asks of its writer.
//! - [`Growth`] follows one file from its create until it commits or fails.
//! - [`Policy`] says which errors fail a task, and which signals may end its waits.
//! - [`deadlocks`] finds tasks that wait for each other, and [`bound`] the files that such waits keep.
//! - [`Stuck`] finds the listings that wait for a writer which has no room.
//! - [`by_dir`] sums up a failed task's files for people.

mod bound;
mod deadlocks;
mod failure_messages;
mod life;
mod listers;
mod policy;
mod signals;
mod terms;
mod when_to_commit;

pub use bound::{Binding, Standstill, bound};
pub use deadlocks::{Blocked, Deadlock, Lack, Need, Output, deadlocks};
pub use failure_messages::{Failed, by_dir};
pub use life::{Breed, Duty, Evidence, Life, Upshot};
pub use listers::{StepWait, Stuck, TaskWaits};
pub use policy::Policy;
pub use signals::{Pending, SignalSets};
pub use terms::{Terms, expand};
pub use when_to_commit::{Ending, Event, FileFacts, Growth, Phase, Start};
