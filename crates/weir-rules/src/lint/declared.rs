//! Refusals of rules that leave weir to guess. An earlier release may have stored such a rule, so they
//! are made here and not while reading: its cluster still starts, and acts on the safe side.

use super::Findings;
use crate::pattern::Example;
use crate::{Draft, Keep};

/// Each must be quick, since `weir status` runs it, and must name the rule and what to add.
const CHECKS: &[fn(&Draft, &mut Findings)] = &[
    until_is_opened,
    counts_are_declared,
    super::awaited::are_declared,
    super::awaited::form_no_circle,
    save_to_is_a_directory,
    super::sinks::readers_can_free,
    super::stores::are_declared,
];

pub(crate) fn examine(draft: &Draft) -> Findings {
    let mut findings = Findings::default();
    CHECKS.iter().for_each(|check| check(draft, &mut findings));
    findings
}

fn save_to_is_a_directory(draft: &Draft, findings: &mut Findings) {
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        if let Some(why) = rule.save_to.as_deref().and_then(crate::unserved) {
            findings.error(span, why);
        }
    }
}

/// An `until` frees only what its output's task has opened, so one whose writer is no reader never would.
fn until_is_opened(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let patterns = Vec::from_iter(pipeline.files.iter().map(|rule| &rule.path));
    for (index, (rule, span)) in pipeline.files.iter().zip(&draft.file_spans).enumerate() {
        if let Keep::Until(until) = &rule.keep
            && !rule.any_version
            && !rule.readers.is_empty()
            && let Example::Found(path) = rule.path.example(&patterns[..index])
            && let Some(output) = pipeline.file_rule(&until.expand(&rule.path, &path))
            && let Some(writer) = output.writer.as_ref().filter(|it| !rule.is_reader(it))
        {
            findings.error(span, format!(
                "\"{}\" is kept until \"{until}\", which frees only what its task has opened, and its \
                 writer {writer:?} is no reader here; name a reader's output, or use each name once \
                 and write keep = {{ until = \"{until}\", any_version = true }}",
                rule.path
            ));
        }
    }
}

/// A temporary name would otherwise make up the count, and nothing tells one from a final name.
fn counts_are_declared(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    for (rule, span) in pipeline.directories.iter().zip(&draft.dir_spans) {
        if rule.lacks_matching() {
            let dir = super::awaited::example(&rule.path, &[]);
            let of_files =
                dir.and_then(|dir| Some(pipeline.rules_in(&dir).next()?.path.last_name()));
            findings.error(span, format!(
                "\"{}\" does not say which names count, so a temporary one could fire it early; \
                 add matching = {:?} to its commit, or a narrower pattern",
                rule.path, of_files.unwrap_or("*").replace("**", "*")
            ));
        }
    }
}
