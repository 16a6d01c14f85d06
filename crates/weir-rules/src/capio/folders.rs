//! Which missing folders a look waits for.
//!
//! CAPIO-CL's wildcards match slashes, so under `*.dat` any name could be a folder of inputs, and its rule awaits
//! none. But `scan*/*.dat` speaks of folders. Such a rule gets a twin ahead of it, whose stars stay inside one
//! name, and which awaits them.

use crate::finding::Span;
use crate::pattern::Example;
use crate::pipeline::MAX_RULES;
use crate::{DirRule, Draft, FileRule, Pattern};

pub(super) fn await_those_named(mut draft: Draft) -> Draft {
    let Draft { pipeline, file_spans, dir_spans, .. } = &mut draft;
    add_twins(
        &mut pipeline.files,
        file_spans,
        |rule| &rule.path,
        |rule, path| {
            (!rule.readers.is_empty()).then(|| FileRule {
                path,
                await_folders: true,
                ..rule.clone()
            })
        },
    );
    add_twins(
        &mut pipeline.directories,
        dir_spans,
        |rule| &rule.path,
        |rule, path| {
            (!rule.readers.is_empty()).then(|| DirRule {
                path,
                await_folders: true,
                ..rule.clone()
            })
        },
    );
    draft
}

fn add_twins<R>(
    rules: &mut Vec<R>,
    spans: &mut Vec<Span>,
    path_of: fn(&R) -> &Pattern,
    twin_of: fn(&R, Pattern) -> Option<R>,
) {
    for index in (0..rules.len()).rev() {
        if let Some(path) = narrowed(path_of(&rules[index])).filter(|_| rules.len() < MAX_RULES)
            && let earlier = Vec::from_iter(rules[..index].iter().map(path_of))
            && !matches!(path.example(&earlier), Example::Taken(_))
            && let Some(twin) = twin_of(&rules[index], path)
        {
            if path_of(&twin) == path_of(&rules[index]) {
                rules[index] = twin;
            } else {
                rules.insert(index, twin);
                spans.insert(index, spans[index].clone());
            }
        }
    }
}

/// `None` if it spells its folders out, since those are always awaited, or if it takes every folder at the top, where
/// readers make names of their own.
fn narrowed(path: &Pattern) -> Option<Pattern> {
    let text = path.as_str();
    let folders = &text[..text.replace(",/}", ",_}").rfind('/')?];
    (folders.contains(['*', '?', '[']) && !text.starts_with("*/")).then_some(())?;
    Pattern::new(&text.replace("*/**/", "*/").replace("**", "*")).ok()
}
