//! The failed tasks behind a file or a step, and the inputs whose errors failed those.

use weir_core::{Attempt, FailedTask, Part};

use super::{Case, FEW};
use crate::commands::retries;
use crate::text;

impl Case<'_> {
    /// Says which task left a failed generation or store. False if that is not known, or has been replaced.
    pub(super) fn failure_of(&mut self, author: Option<Attempt>) -> bool {
        let number = author.map(|attempt| attempt.number);
        let task = self.failed_tasks.iter().find(|task| Some(task.number) == number);
        task.is_some_and(|task| self.failed_task(task))
    }

    pub(super) fn failures_of(&mut self, step: &str) {
        let (all, overview) = (self.failed_tasks, self.overview);
        let tasks = all.iter().filter(|it| *it.step == *step && retries::is_awaited(it, overview));
        let may_be_own = |it: &&FailedTask| {
            let id = it.launch.id.as_ref().filter(|_| it.launch.claim.is_some());
            let matched = id.map(|id| Part::parse(id).map_or(id.clone(), |part| part.dir));
            let matched = matched.filter(|path| self.captures(path).is_some());
            it.input.iter().chain(&matched).all(|input| self.may_come_from(input))
        };
        let tasks = Vec::from_iter(tasks.filter(may_be_own).take(FEW));
        tasks.into_iter().for_each(|task| _ = self.failed_task(task));
    }

    /// Returns whether its retry is awaited.
    fn failed_task(&mut self, task: &FailedTask) -> bool {
        self.say(retries::describe(task, self.overview));
        if let Some(words) = &task.last_words {
            self.say("its standard error ended with:");
            self.lines.extend(text::quotation(words));
        }
        self.leads.extend(task.input.clone());
        if !retries::is_awaited(task, self.overview) {
            return false;
        }
        let is_repeatable = retries::is_repeatable(&task.step, self.overview);
        match is_repeatable {
            true => self.remedy("run the failed tasks again, in order: weir retries | bash -e"),
            false => self.say(text::printable(&retries::not_repeated(&task.step))),
        }
        if task.input.is_none() || !is_repeatable {
            let (step, or) = (text::safe(&*task.step), if is_repeatable { "or " } else { "" });
            self.remedy(format!(
                "{or}do without this one of {step}: weir write-off {}",
                task.number
            ));
        }
        true
    }
}
