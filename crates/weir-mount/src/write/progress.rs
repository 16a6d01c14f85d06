//! Whether a growing file has met its rule. Nothing here does I/O.

use std::sync::Arc;

use weir_core::{Name, Shape};
use weir_rules::{FileCommit, Pipeline};

use crate::awaiting::expand;

/// What a path's rule asks of its writer.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Terms {
    pub commit: FileCommit,
    pub shape: Shape,
    /// The step whose end fails a file under `closes`.
    pub step: Option<Arc<str>>,
    /// The files that `after` names.
    pub prerequisites: Vec<Name>,
}

impl Terms {
    pub fn of(pipeline: &Pipeline, path: &[u8], caller_step: Option<&Arc<str>>) -> Self {
        let Some(rule) = pipeline.file_rule(path) else { return Self::default() };
        let (declared_bytes, prerequisites) = match &rule.commit {
            FileCommit::Bytes(bytes) => (Some(*bytes), Vec::new()),
            FileCommit::After(templates) => (None, expand(templates, &rule.path, path)),
            _ => (None, Vec::new()),
        };
        Self {
            commit: rule.commit.clone(),
            shape: Shape { streamed: rule.is_streamed(), declared_bytes },
            step: rule.writer.as_deref().map(Arc::from).or_else(|| caller_step.cloned()),
            prerequisites,
        }
    }
}

/// What has happened to a growing file.
#[derive(Clone, Debug, Default)]
pub(crate) struct Facts {
    /// Handles that write it.
    pub pens: u32,
    /// How often the last of them has been closed.
    pub closes: u32,
    pub tasks_running: u32,
    /// How one of its tasks ended, if badly.
    pub task_mishap: Option<String>,
    pub step_ended: bool,
    pub prerequisites_met: bool,
    /// It began as a copy, so under `bytes` it was full before its writer had done anything.
    pub is_copy: bool,
}

/// The bytes so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Extent {
    pub bytes: u64,
    pub has_hole: bool,
}

/// `None` while the file is to go on growing, and otherwise its commit or why it fails.
pub(crate) fn verdict(terms: &Terms, facts: &Facts, extent: Extent) -> Option<Result<(), String>> {
    let is_closed = facts.pens == 0;
    let is_met = match terms.commit {
        FileCommit::Close => is_closed,
        FileCommit::After(_) => is_closed && facts.prerequisites_met,
        FileCommit::Closes(wanted) if is_closed && facts.step_ended && facts.closes < wanted => {
            return Some(Err(format!("its step ended after {} of {wanted} closes", facts.closes)));
        }
        FileCommit::Closes(wanted) => is_closed && facts.closes >= wanted,
        FileCommit::Bytes(wanted) if extent.bytes == wanted && !extent.has_hole => {
            is_closed || !facts.is_copy
        }
        FileCommit::Bytes(wanted) if is_closed && facts.tasks_running == 0 => {
            let hole = if extent.has_hole { ", with an unwritten range," } else { "" };
            return Some(Err(format!(
                "its task ended at {}{hole} of {wanted} bytes",
                extent.bytes
            )));
        }
        FileCommit::Bytes(_) => false,
        FileCommit::Exit => match &facts.task_mishap {
            Some(mishap) => return Some(Err(format!("its task {mishap}"))),
            None => is_closed && facts.tasks_running == 0,
        },
    };
    is_met.then(|| match terms.shape.streamed && extent.has_hole {
        true => Err("it is streamed, and was closed with an unwritten range; \
                     with `stream = false` a hole reads as zeros"
            .into()),
        false => Ok(()),
    })
}

/// What it still needs, for people.
pub(crate) fn needs(terms: &Terms, facts: &Facts, extent: Extent) -> String {
    match terms.commit {
        FileCommit::Bytes(wanted) => format!("{} of its {wanted} bytes are written", extent.bytes),
        FileCommit::Closes(wanted) => format!("it has had {} of {wanted} closes", facts.closes),
        _ if facts.pens > 0 => "it is still open for writing".into(),
        FileCommit::Close => "it is closed".into(),
        FileCommit::Exit => "it is closed, and its task is still running".into(),
        FileCommit::After(_) => {
            let paths: Vec<_> = terms.prerequisites.iter().map(Name::to_string).collect();
            format!("it is closed, and waits for {}", paths.join(", "))
        }
    }
}
