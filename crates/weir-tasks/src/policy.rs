//! What a step's programs are trusted to deal with.

use weir_rules::Pipeline;

use crate::signals::{self, ASK_TO_END};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Policy {
    /// Meeting an error does not fail its tasks.
    pub handles_errors: bool,
    pub raw_closes: bool,
    /// The signals whose handlers may end a wait, one bit each as the kernel counts them.
    pub interrupts: u64,
}

impl Policy {
    /// `step` is `None` outside `weir run`.
    pub fn of(pipeline: &Pipeline, step: Option<&str>) -> Self {
        let step = step.and_then(|step| pipeline.steps.get(step));
        let listed = step.iter().flat_map(|step| &step.interrupts);
        Self {
            raw_closes: step.is_none_or(|step| step.raw_closes != Some(false)),
            handles_errors: step.is_some_and(|step| step.handles_errors),
            interrupts: listed.fold(ASK_TO_END, |all, &one| all | signals::set(&[one as i32])),
        }
    }
}
