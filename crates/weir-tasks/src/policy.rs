//! What a step's programs are trusted to deal with.

use weir_rules::Pipeline;

use crate::signals::{self, ASK_TO_END};

/// Errors that stand in for another task's bytes or names, and the end of an interrupted call. Too
/// many programs take one for the end of their input.
const FAILING: [i32; 5] = [libc::EIO, libc::ETIMEDOUT, libc::ENODATA, libc::EDEADLK, libc::EINTR];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    handles_errors: bool,
    /// The signals whose handlers may end a wait, one bit each as the kernel counts them.
    pub interrupts: u64,
}

impl Policy {
    /// `step` is `None` outside `weir run`.
    pub fn of(pipeline: &Pipeline, step: Option<&str>) -> Self {
        let step = step.and_then(|step| pipeline.steps.get(step));
        let listed = step.iter().flat_map(|step| &step.interrupts);
        Self {
            handles_errors: step.is_some_and(|step| step.handles_errors),
            interrupts: listed.fold(ASK_TO_END, |all, &one| all | signals::set(&[one as i32])),
        }
    }

    /// Whether a task fails when weir chooses this errno for it, on anything but its own output.
    /// Whatever the errno, it does if the error `may_go_unseen`, as the kernel may turn a read's into a
    /// short count.
    pub fn fails_on(self, errno: i32, may_go_unseen: bool) -> bool {
        !self.handles_errors && (may_go_unseen || FAILING.contains(&errno))
    }
}
