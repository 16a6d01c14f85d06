//! Programs that use a mount and record what they get, and a night made of them.

mod actor;
mod channel;
mod churn;
mod job;
mod keeping;
mod launcher;
mod night;
mod outside;

pub use actor::{JOB_VARIABLE, act};
pub use job::{Ending, Job, Writing};
pub use launcher::{Launcher, Task};
pub use night::{Night, Plan, audit};
