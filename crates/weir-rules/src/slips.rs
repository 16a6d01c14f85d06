//! Text that is legal in a pipeline file, but that was probably meant as something else.

use crate::finding::Fault;
use crate::{DirCommit, Draft, Pattern};

pub(crate) fn find(draft: &Draft) -> Vec<Fault> {
    let mut slips = Vec::new();
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        let steps = rule.writer.iter().chain(&rule.readers).chain(&rule.poll);
        let found = in_pattern(&rule.path).into_iter().chain(steps.filter_map(|it| in_step(it)));
        let found = found.chain(rule.save_to.as_deref().and_then(in_folder));
        slips.extend(found.map(|slip| Fault::new(span, slip)));
    }
    for (rule, span) in draft.pipeline.directories.iter().zip(&draft.dir_spans) {
        let matching = match &rule.commit {
            DirCommit::Files { matching: Some(matching), .. } => in_pattern(matching),
            _ => None,
        };
        let steps = rule.writer.iter().chain(&rule.readers).filter_map(|it| in_step(it));
        let found = in_pattern(&rule.path).into_iter().chain(matching).chain(steps);
        slips.extend(found.map(|slip| Fault::new(span, slip)));
    }
    slips
}

fn in_pattern(pattern: &Pattern) -> Option<String> {
    let text = pattern.as_str();
    let has_wildcard = |word: &&str| word.contains('*');
    let why = if text.trim() != text {
        "starts or ends with a space, and so must the names that match it; remove the space"
    } else if has_bare_comma(text) || text.split_whitespace().filter(has_wildcard).count() > 1 {
        "is one pattern, and not a list; write alternatives as {a,b}, with no space"
    } else {
        return None;
    };
    Some(format!("\"{pattern}\" {why}"))
}

/// Whether a comma is neither escaped, nor in braces or brackets.
fn has_bare_comma(text: &str) -> bool {
    let (mut letters, mut depth) = (text.chars(), 0);
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => _ = letters.next(),
            '{' | '[' => depth += 1,
            '}' | ']' => depth -= 1,
            ',' if depth == 0 => return true,
            _ => {}
        }
    }
    false
}

fn in_step(name: &str) -> Option<String> {
    let is_list = name.contains(char::is_whitespace);
    is_list.then(|| format!("{name:?} is one step's name; list several as [\"a\", \"b\"]"))
}

fn in_folder(dir: &str) -> Option<String> {
    let starts_variable =
        |rest: &str| rest.starts_with(|it: char| it.is_alphabetic() || "_(".contains(it));
    if dir.split('$').skip(1).any(starts_variable) {
        Some(format!("{dir:?} is taken as it is, for variables are not expanded; write it in full"))
    } else {
        (dir.trim() != dir).then(|| format!("{dir:?} starts or ends with a space; remove it"))
    }
}
