//! The inputs that a missing file is likely to be made from, by its wildcards.

use anyhow::Result;
use itertools::Itertools;
use weir_core::{Name, State, StepState};

use super::{Case, FEW};
use crate::admin::{Ask, Client, Facts};
use crate::text;

impl<'a> Case<'a> {
    /// Follows the inputs of the step that is to write this path, if they are not there to be read.
    pub(super) async fn follow_inputs(&mut self, client: &Client) -> Result<()> {
        let Some((step, first_remedy)) = self.idle_writer.take() else { return Ok(()) };
        let mut unready = Vec::new();
        for (input, writer) in self.inputs_of(&step) {
            let state = writer.and_then(|it| Some(self.overview.steps.as_ref()?.get(it)?.state));
            let has_failed = match client.query(&Ask::Inspect(input.clone())).await? {
                // Its name may be another, since it is only a guess.
                Facts::Missing if state == Some(StepState::Succeeded) => continue,
                Facts::Missing => false,
                Facts::Dir(info) if info.store_failure().is_some() => true,
                Facts::Dir(info) if info.fired && !info.is_broken() => continue,
                Facts::Dir(info) => info.is_broken(),
                Facts::Leaf(listed) => match listed.entry.file().map(|it| &it.current.state) {
                    Some(State::Failed(_)) => true,
                    Some(State::Growing) => false,
                    _ => continue,
                },
            };
            if has_failed || matches!(state, Some(StepState::Failed | StepState::Troubled)) {
                // To run this step would mend nothing.
                self.remedies.truncate(first_remedy);
            }
            unready.push(input);
        }
        if !unready.is_empty() {
            let inputs = text::some_of(&unready);
            self.say(format!(
                "by the rules' wildcards, step {} makes it from {inputs}",
                text::safe(&step)
            ));
            self.leads.extend(unready);
        }
        Ok(())
    }

    /// Each with its writer.
    fn inputs_of(&self, step: &str) -> Vec<(Name, Option<&'a str>)> {
        let (pipeline, own) = (&self.overview.rules.pipeline, self.captures(&self.path));
        let dirs = pipeline.directories.iter().filter(|rule| rule.is_reader(step));
        let files = pipeline.files.iter().filter(|rule| rule.is_reader(step));
        let rules =
            (dirs.map(|it| (&it.path, &it.writer))).chain(files.map(|it| (&it.path, &it.writer)));
        let filled = rules.filter_map(|(pattern, writer)| {
            Some((Name::from(&pattern.fill(own.as_ref()?)?[..]), writer.as_deref()))
        });
        filled.filter(|(input, _)| *input != self.path).unique().take(FEW).collect()
    }
}
