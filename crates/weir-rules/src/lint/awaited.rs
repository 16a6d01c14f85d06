//! What `after` and `until` name must say who writes it. Only then is it known when that is complete, and whether it
//! can come at all.

use std::collections::BTreeSet;

use super::Findings;
use crate::finding::Span;
use crate::pattern::Example;
use crate::{DirCommit, DirRule, Draft, FileCommit, Keep, Pattern, Pipeline, Template};

/// A chain of `after` that is longer is left to the check for endless ones.
const MOST_FOLLOWED: usize = 100;

pub(super) fn are_declared(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let patterns = Vec::from_iter(pipeline.files.iter().map(|rule| &rule.path));
    for (index, (rule, span)) in pipeline.files.iter().zip(&draft.file_spans).enumerate() {
        let mut named = Vec::new();
        if let FileCommit::After(flags) = &rule.commit {
            named.extend(flags);
        }
        if let Keep::Until(output) = &rule.keep {
            named.push(output);
        }
        have_writers(draft, &named, (&rule.path, &patterns[..index]), span, findings);
    }
    let patterns = Vec::from_iter(pipeline.directories.iter().map(|rule| &rule.path));
    for (index, (rule, span)) in pipeline.directories.iter().zip(&draft.dir_spans).enumerate() {
        if let DirCommit::After(flags) = &rule.commit {
            let named = Vec::from_iter(flags);
            have_writers(draft, &named, (&rule.path, &patterns[..index]), span, findings);
        }
    }
}

fn have_writers(
    draft: &Draft,
    named: &[&Template],
    (pattern, earlier): (&Pattern, &[&Pattern]),
    span: &Span,
    findings: &mut Findings,
) {
    let (pipeline, path) = (&draft.pipeline, named.first().and_then(|_| example(pattern, earlier)));
    for (template, path) in named.iter().zip(path.iter().cycle()) {
        let awaited = template.expand(pattern, path);
        if pipeline.is_diagnostic(&awaited) {
            let why = "which is diagnostic, so nothing may depend on it";
            findings.error(span, format!("\"{pattern}\" waits for \"{template}\", {why}"));
            continue;
        }
        if writer_of(pipeline, &awaited).is_some() {
            continue;
        }
        let own = pipeline.file_rule(&awaited).map(|rule| &rule.path);
        let fix = match own.or(pipeline.dir_rule(&awaited).map(|rule| &rule.path)) {
            _ if draft.is_capio => "list it in the \"output_stream\" of one module".into(),
            Some(own) => format!("add writer = \"STEP\" to the rule for \"{own}\""),
            None => format!(
                "add a [[files]] rule with path = {:?} and writer = \"STEP\", and with commit = \"close\" \
                 if that step's task runs on after writing it",
                template.as_pattern(pattern)
            ),
        };
        let message = format!(
            "\"{pattern}\" waits for \"{template}\", and no rule says who writes that; {fix}"
        );
        findings.error(span, message);
    }
}

fn writer_of<'p>(pipeline: &'p Pipeline, path: &[u8]) -> Option<&'p str> {
    let of_dir = || pipeline.dir_rule(path)?.writer.as_deref();
    pipeline.file_rule(path).and_then(|rule| rule.writer.as_deref()).or_else(of_dir)
}

/// An `"exit"` directory fires only once its step's files have committed, so none of those may wait for what comes of it.
pub(super) fn form_no_circle(draft: &Draft, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let patterns = Vec::from_iter(pipeline.files.iter().map(|rule| &rule.path));
    let exits =
        Vec::from_iter(pipeline.directories.iter().filter(|it| it.commit == DirCommit::Exit));
    for (index, (rule, span)) in pipeline.files.iter().zip(&draft.file_spans).enumerate() {
        let mut own = exits.iter().filter(|dir| rule.writer.is_none() || rule.writer == dir.writer);
        if matches!(rule.commit, FileCommit::After(_))
            && own.clone().next().is_some()
            && let Some(path) = example(&rule.path, &patterns[..index])
            && let awaited = awaited_by(pipeline, path)
            && let Some((dir, flag)) = own.find_map(|dir| {
                Some((dir, awaited.iter().find(|flag| needs_firing(pipeline, flag, dir))?))
            })
        {
            let fix = match rule.writer {
                Some(_) => {
                    "let this file commit otherwise, or give that directory a count or an `after`"
                }
                None => "name this rule's writer",
            };
            findings.error(span, format!(
                "\"{}\" waits for {:?}, which may need \"{}\" to have fired, and that waits for all the files of {:?}; {fix}",
                rule.path, String::from_utf8_lossy(flag), dir.path, dir.writer.as_deref().unwrap_or_default()
            ));
        }
    }
}

/// The files and directories that must be complete before the file at `path` is.
fn awaited_by(pipeline: &Pipeline, path: Vec<u8>) -> BTreeSet<Vec<u8>> {
    let (mut all, mut pending) = (BTreeSet::new(), vec![path]);
    while let Some(path) = pending.pop().filter(|_| all.len() < MOST_FOLLOWED) {
        let of_file = pipeline.file_rule(&path).and_then(|rule| match &rule.commit {
            FileCommit::After(flags) => Some((&rule.path, flags)),
            _ => None,
        });
        let of_dir = pipeline.dir_rule(&path).and_then(|rule| match &rule.commit {
            DirCommit::After(flags) => Some((&rule.path, flags)),
            _ => None,
        });
        for (pattern, flags) in of_file.into_iter().chain(of_dir) {
            let flags = flags.iter().map(|flag| flag.expand(pattern, &path));
            pending.extend(flags.filter(|flag| all.insert(flag.clone())));
        }
    }
    all
}

fn needs_firing(pipeline: &Pipeline, flag: &[u8], dir: &DirRule) -> bool {
    let is_downstream = |writer: &str| {
        dir.writer.as_deref() != Some(writer)
            && dir
                .readers
                .iter()
                .any(|reader| reader == writer || pipeline.leads_to(reader, writer))
    };
    pipeline.dir_rule(flag) == Some(dir) || writer_of(pipeline, flag).is_some_and(is_downstream)
}

/// A path that matches `pattern` and none of the `earlier` ones.
pub(super) fn example(pattern: &Pattern, earlier: &[&Pattern]) -> Option<Vec<u8>> {
    match pattern.example(earlier) {
        Example::Found(path) => Some(path),
        Example::Taken(_) | Example::Unknown => None,
    }
}
