//! How far a scan's readers have come, by what their nodes have told its shard and what the root group knows.

use weir_core::{FailedReader, Finished, Scan, StepReport, StepState};

use crate::admin::Overview;
use crate::text;

pub struct Reading<'a> {
    pub scan: &'a Scan,
    pub overview: &'a Overview,
}

impl<'a> Reading<'a> {
    /// Those on which it is being read.
    pub fn nodes(&self) -> impl Iterator<Item = String> {
        let live = self.scan.readers.iter().filter(|&&it| self.overview.is_live(it));
        live.map(|it| self.overview.name_of(it.node()))
    }

    pub fn failed(&self) -> impl Iterator<Item = &'a FailedReader> {
        self.scan.failed.iter().filter(|it| self.is_unmended(&it.step))
    }

    pub fn failure(&self) -> Option<String> {
        if let Some(it) = self.failed().next() {
            let (step, node) = (text::safe(&*it.step), self.overview.name_of(it.node));
            let cause = text::printable(&it.cause);
            return Some(format!("task {} of {step} failed on {node}: {cause}", it.attempt.number));
        }
        let lost = self.scan.readers.iter().find(|&&it| !self.overview.is_live(it));
        let lost = lost.filter(|_| self.steps().any(|step| self.is_unmended(step)))?;
        Some(format!("a reader was lost with {}", self.overview.name_of(lost.node())))
    }

    /// Names parts that have not finished, or a listed step that has begun tonight and has yet to come here.
    pub fn still_to_come(&self) -> Option<String> {
        self.steps().find_map(|step| {
            let report = self.report(step).filter(|_| !self.has_been_reset(step));
            let has_begun = |it: &StepReport| it.running + it.succeeded > 0 || it.workers.is_some();
            let shown = text::safe(step);
            match self.finished(step) {
                // A node may have stopped between a part's success and its news.
                _ if report.is_some_and(|it| it.state == StepState::Succeeded) => None,
                Some(it) if it.is_all() => None,
                Some(Finished { parts, of, .. }) => {
                    Some(format!("{parts} of the {of} parts of {shown} are known to have finished"))
                }
                None => (report.is_some_and(has_begun) && !self.scan.finished.is_empty())
                    .then(|| format!("step {shown} has yet to finish with it")),
            }
        })
    }

    /// The root group knows of retries that are run under other names, until the step is reset.
    fn is_unmended(&self, step: &str) -> bool {
        if self.has_been_reset(step) {
            return !self.finished(step).is_some_and(Finished::is_all);
        }
        self.overview.steps.is_none() || self.report(step).is_some_and(|it| it.failed > 0)
    }

    /// Whether that has happened since its readers were last heard of.
    fn has_been_reset(&self, step: &str) -> bool {
        let result_ns = self.scan.result.as_ref().map(|it| it.passage.end_ns());
        let last_ns = self.scan.fired_ns.max(result_ns);
        self.overview.reset_ns.get(step).is_some_and(|&ns| Some(ns) > last_ns)
    }

    fn steps(&self) -> impl Iterator<Item = &'a str> {
        let rule = self.overview.rules.pipeline.dir_rule(&self.scan.path);
        rule.into_iter().flat_map(|it| &it.readers).map(|step| &step[..])
    }

    fn finished(&self, step: &str) -> Option<&'a Finished> {
        self.scan.finished.iter().find(|it| *it.step == *step)
    }

    fn report(&self, step: &str) -> Option<&'a StepReport> {
        self.overview.steps.as_ref()?.get(step)
    }
}
