//! Follows `after` and `until` from one example path, so that each error names a real case.

use std::collections::HashSet;

use super::Findings;
use crate::finding::Span;
use crate::{DirCommit, DirRule, FileCommit, FileRule, Keep, Pattern, Pipeline, Template};

/// Linux's `PATH_MAX`. A chain whose names outgrow it cannot be written.
const MAX_PATH_BYTES: usize = 4096;
/// A chain that takes more files than this to follow gets the benefit of the doubt.
const MAX_FILES_FOLLOWED: usize = 10_000;

pub(super) fn examine_file(
    pipeline: &Pipeline,
    rule: &FileRule,
    path: &[u8],
    span: &Span,
    findings: &mut Findings,
) {
    if let FileCommit::After(templates) = &rule.commit {
        name_files(pipeline, templates, &rule.path, path, span, findings);
        if let Some(why) = endless_wait(pipeline, path) {
            findings.error(span, format!("{} could never commit: {why}", quoted(path)));
        }
    }
    let Keep::Until(template) = &rule.keep else { return };
    name_files(pipeline, std::slice::from_ref(template), &rule.path, path, span, findings);
    let target = template.expand(&rule.path, path);
    let (shown, target_shown) = (quoted(path), quoted(&target));
    if target == path {
        findings.error(span, format!("{shown} is kept until it is itself committed, so nobody could read it; name a later file"));
    } else if awaited_by(pipeline, path).contains(&target) {
        findings.error(span, format!("{shown} commits after {target_shown} and is kept only until then, so nobody could read it; name a later file"));
    } else if let Some(writer) = pipeline.file_rule(&target).and_then(|rule| rule.writer.as_ref())
        && let Some(other) = rule.readers.iter().find(|reader| *reader != writer)
        && rule.is_reader(writer)
    {
        findings.warn(span, format!("{shown} is freed once {writer:?} commits {target_shown}, even if {other:?} has not read it; \"until-read\" waits for every reader"));
    }
}

pub(super) fn examine_dir(
    pipeline: &Pipeline,
    rule: &DirRule,
    path: &[u8],
    span: &Span,
    findings: &mut Findings,
) {
    if let DirCommit::After(templates) = &rule.commit {
        name_files(pipeline, templates, &rule.path, path, span, findings);
    }
}

/// Warns of a template that seems to name a directory.
fn name_files(
    pipeline: &Pipeline,
    templates: &[Template],
    pattern: &Pattern,
    path: &[u8],
    span: &Span,
    findings: &mut Findings,
) {
    for template in templates {
        let target = template.expand(pattern, path);
        if pipeline.file_rule(&target).is_none() && pipeline.dir_rule(&target).is_some() {
            findings.warn(
                span,
                format!(
                    "\"{template}\" has a directory's rule, but only a file can be waited for here"
                ),
            );
        }
    }
}

/// The files that must commit before `path` does.
fn awaited_by(pipeline: &Pipeline, path: &[u8]) -> Vec<Vec<u8>> {
    match pipeline.file_rule(path) {
        Some(FileRule { path: pattern, commit: FileCommit::After(templates), .. }) => {
            templates.iter().map(|template| template.expand(pattern, path)).collect()
        }
        _ => Vec::new(),
    }
}

/// Searches depth first for a chain of `after` that comes back on itself or never ends.
fn endless_wait(pipeline: &Pipeline, path: &[u8]) -> Option<String> {
    const FIX: &str = "give the awaited file a rule of its own, above this one";
    let mut chain = vec![(path.to_vec(), awaited_by(pipeline, path))];
    let mut seen = HashSet::from([path.to_vec()]);
    while seen.len() < MAX_FILES_FOLLOWED {
        let Some(next) = chain.last_mut()?.1.pop() else {
            chain.pop();
            continue;
        };
        let names = || chain.iter().map(|(path, _)| path).chain([&next]);
        if next.len() > MAX_PATH_BYTES {
            return Some(format!("{}, and so on without end; {FIX}", waits(names().take(3))));
        }
        if seen.insert(next.clone()) {
            let awaited = awaited_by(pipeline, &next);
            chain.push((next, awaited));
        } else if chain.iter().any(|(path, _)| *path == next) {
            return Some(format!("{}; {FIX}", waits(names())));
        }
    }
    None
}

fn waits<'p>(chain: impl Iterator<Item = &'p Vec<u8>>) -> String {
    let names: Vec<String> = chain.skip(1).map(|path| quoted(path)).collect();
    format!("it waits for {}", names.join(", which waits for "))
}

fn quoted(path: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(path))
}
