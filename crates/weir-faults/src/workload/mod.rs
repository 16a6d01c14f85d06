//! Programs that use a mount and record what they get, and a night made of them.

mod actor;
mod batch;
mod chain;
mod channel;
mod churn;
mod job;
mod keeping;
mod launcher;
mod ledger;
mod night;
mod outside;
mod paced;
mod signals;

pub use actor::{JOB_VARIABLE, act};
pub use job::{Ending, Job, Writing};
pub use launcher::{Launcher, Task};
pub use night::{Night, Plan, audit};
pub use paced::{Pace, sleep_until};
