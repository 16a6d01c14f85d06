//! Tasks that were lost with their nodes, and that [may come back](Launch::may_come_back).

use std::collections::BTreeSet;
use std::sync::Arc;

use weir_rules::Pipeline;

use super::Steps;
use crate::{Launch, Prospect, Refusal, StepState, TaskId};

impl Steps {
    /// It has failed for more than its node's loss.
    pub fn bar_comeback(&mut self, task: TaskId) {
        if let Some((_, launch)) = self.launches.get_mut(&task) {
            launch.may_come_back = false;
        }
    }

    /// The numbers of the attempts that [may come back](Prospect::MayComeBack).
    pub fn awaited(&self) -> impl Iterator<Item = u64> {
        let failures = self.steps.values().flat_map(|step| &step.failures.tasks);
        failures.filter(|it| it.prospect == Prospect::MayComeBack).map(|it| it.number)
    }

    /// Gives the steps that may have ended with that.
    pub fn stop_awaiting(&mut self, numbers: &[u64]) -> BTreeSet<Arc<str>> {
        let failures = self.steps.values_mut().flat_map(|step| &mut step.failures.tasks);
        let late = failures
            .filter(|it| it.prospect == Prospect::MayComeBack && numbers.contains(&it.number));
        late.map(|failed| {
            failed.prospect = Prospect::Awaited;
            failed.step.clone()
        })
        .collect()
    }

    /// Refuses a launch that [resumes](Launch::resumes) an attempt which may not go on.
    pub fn check_comeback(
        &self,
        name: &str,
        launch: &Launch,
        pipeline: &Pipeline,
    ) -> Result<(), Refusal> {
        let Some(number) = launch.resumes else { return Ok(()) };
        let mut failures = self.steps.get(name).into_iter().flat_map(|step| &step.failures.tasks);
        let cause = match failures.find(|it| it.number == number) {
            _ if matches!(self.state(name, pipeline), StepState::Succeeded | StepState::Failed) => {
                "its step has ended"
            }
            None => "it has been run again, or its step has been reset",
            Some(it) if !it.launch.may_come_back || it.prospect == Prospect::WrittenOff => {
                "it has been cancelled or written off"
            }
            Some(_) => return Ok(()),
        };
        Err(Refusal::Invalid(cause.into()))
    }
}
