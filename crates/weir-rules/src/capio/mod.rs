//! CAPIO-CL 1.0 and 1.1.
//!
//! There, everything said about a path adds up, whichever pattern it was said of. In weir the
//! first rule that matches says it all. `workflow` reads the statements, `regions` cuts their
//! patterns apart, and `translate` writes a rule for each piece.

mod ambiguities;
mod folders;
mod glob;
mod regions;
mod translate;
mod workflow;

use crate::document::Node;
use crate::finding::Fault;
use crate::{BelowMount, Draft};

pub(crate) fn read(text: &str, below_mount: BelowMount) -> Result<Draft, Fault> {
    translate::translate(workflow::read(&Node::from_json(text)?, below_mount)?)
        .map(folders::await_those_named)
}

/// What is wrong with a text that starts as only YAML does: with a directive, a dash, or a key and a colon.
pub(crate) fn yaml_fault(text: &str) -> Option<Fault> {
    let is_empty = |line: &&str| line.trim_start().chars().next().is_none_or(|first| first == '#');
    let start = text.split_inclusive('\n').take_while(is_empty).map(str::len).sum();
    let line = text[start..].lines().next()?;
    let word = line.split_whitespace().next()?;
    let is_key = word.ends_with(':') && !word.contains(['=', '{', '[', '/', '"']);
    let message = "this is YAML, which weir does not read; \
                   write CAPIO-CL 1.0 or 1.1 as JSON, or weir's own rules as TOML";
    (is_key || matches!(word, "%YAML" | "---" | "-"))
        .then(|| Fault::new(&(start..start + line.len()), message))
}
