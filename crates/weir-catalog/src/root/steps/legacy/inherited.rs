//! The failures that a cluster brings from edition 0, which kept only the last attempt of each task.

use crate::root::steps::{Step, Steps};
use crate::{Attempt, Refusal};

impl Steps {
    /// What the failed tasks have made stays half made until a retry succeeds. So it does for those that
    /// were running, which are about to be lost.
    pub fn remember_failures(&mut self) {
        let failed = Vec::from_iter(self.steps.values().flat_map(|step| &step.failures.tasks));
        failed.iter().for_each(|it| self.unmended.add(it.number, it.launch.key));
        if self.edition > 0 {
            return;
        }
        let failed = failed.into_iter().filter(|it| !it.has_peers);
        let running = self.launches.iter().filter_map(|(task, (number, launch))| {
            Some((self.running.get(task)?, *number, launch))
        });
        for (name, number, launch) in
            failed.map(|it| (&it.step, it.number, &it.launch)).chain(running)
        {
            // Otherwise it may be a queue's worker, whose forerunners did other work.
            let is_one_task =
                |step: &&Step| launch.id.is_some() || step.last_success != Some(launch.key);
            if let Some(step) = self.steps.get(name).filter(is_one_task) {
                self.inherited.insert(launch.key, step.reset_at..number);
            }
        }
    }

    /// See [`Query::Maker`](crate::Query::Maker).
    pub fn check_maker(&self, maker: Attempt) -> Result<(), Refusal> {
        let earlier = self.inherited.get(&maker.key).filter(|it| it.contains(&maker.number));
        self.check_over(earlier.map_or(maker.number, |earlier| earlier.end))?;
        match self.unmended.may_have_forgotten(maker.number) {
            true => {
                Err(Refusal::Invalid("it may be among failures that have been forgotten".into()))
            }
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_as_old_as_a_forgotten_failure_does_not_pass_for_whole() {
        let mut steps = Steps::default();
        let is_whole = |steps: &Steps, number| {
            steps.check_maker(Attempt { number, ..Attempt::default() }).is_ok()
        };
        (10..40_000).for_each(|number| steps.unmended.add(number, number));
        assert_eq!([10, 39_999, 40_000].map(|it| is_whole(&steps, it)), [false, false, true]);
        steps.unmended.mend(0, |_, _| true);
        assert_eq!([10, 39_999].map(|it| is_whole(&steps, it)), [false, true]);
    }
}
