//! An `"until-read"` file is freed only by a task that has a result to show, or whose step is a sink.

use std::collections::BTreeSet;

use super::Findings;
use crate::{Draft, Keep};

/// A reader that writes under no rule and is no sink would never free anything.
pub(super) fn readers_can_free(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let writers = pipeline.files.iter().map(|rule| &rule.writer);
    let writers = writers.chain(pipeline.directories.iter().map(|rule| &rule.writer));
    let writers = BTreeSet::from_iter(writers.flatten());
    let rules = pipeline.files.iter().zip(&draft.file_spans);
    for (rule, span) in rules.filter(|(rule, _)| rule.keep == Keep::UntilRead) {
        for step in rule.readers.iter().filter(|it| !writers.contains(it) && !pipeline.is_sink(it))
        {
            findings.error(span, format!(
                "\"{}\" is freed once {step:?} has committed a result, and no rule says which files those are; \
                 add a rule for them with writer = {step:?}, or if its results go outside the mount, \
                 add sink = true under [steps.{step:?}]",
                rule.path
            ));
        }
    }
}
