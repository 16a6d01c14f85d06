//! What a path's rule asks of its writer.

use std::sync::Arc;

use weir_core::{Name, Shape};
use weir_rules::{DirCommit, FileCommit, FileRule, Pattern, Pipeline, Template};

#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    pub commit: FileCommit,
    /// No rule names a `commit`, so it is `"exit"` in a task and `"close"` outside `weir run`.
    pub is_default: bool,
    /// It has no rule, so once it is closed it also commits for another task that waits for it.
    pub is_unruled: bool,
    pub shape: Shape,
    /// The step whose end fails a file under `closes`.
    pub step: Option<Arc<str>>,
    /// The files that `after` names.
    pub prerequisites: Vec<Name>,
}

impl Terms {
    /// `writer_step` is `None` outside `weir run`.
    pub fn of(pipeline: &Pipeline, path: &[u8], writer_step: Option<&Arc<str>>) -> Self {
        let terms = match pipeline.file_rule(path) {
            None => Self { is_default: true, is_unruled: true, ..Self::scratch() },
            Some(rule) => {
                let (declared_bytes, prerequisites) = match &rule.commit {
                    FileCommit::Bytes(bytes) => (Some(*bytes), Vec::new()),
                    FileCommit::After(templates) => (None, expand(templates, &rule.path, path)),
                    _ => (None, Vec::new()),
                };
                let must_wait = writer_step.is_some() && may_count_too_soon(pipeline, rule, path);
                Self {
                    commit: if must_wait { FileCommit::Exit } else { rule.commit.clone() },
                    is_default: rule.commit_is_default,
                    is_unruled: false,
                    shape: Shape { streamed: rule.is_streamed(), declared_bytes },
                    step: rule.writer.as_deref().map(Arc::from).or_else(|| writer_step.cloned()),
                    prerequisites,
                }
            }
        };
        terms.for_writer(writer_step.is_some())
    }

    /// For a file that has been deleted. It ends when it is closed.
    pub fn scratch() -> Self {
        Self {
            commit: FileCommit::Close,
            is_default: false,
            is_unruled: false,
            shape: Shape::default(),
            step: None,
            prerequisites: Vec::new(),
        }
    }

    pub(crate) fn for_writer(self, is_in_run: bool) -> Self {
        match (self.is_default, is_in_run) {
            (false, _) => self,
            (true, true) => Self { commit: FileCommit::Exit, ..self },
            (true, false) => Self { commit: FileCommit::Close, ..self },
        }
    }
}

/// Whether a close would commit a file under what looks like a temporary name, and so count it towards a
/// directory whose rule takes any name. It then commits when it is renamed, or else with its task.
fn may_count_too_soon(pipeline: &Pipeline, rule: &FileRule, path: &[u8]) -> bool {
    const MARKS: [&str; 6] = [".tmp", ".temp", ".part", ".partial", ".new", "~"];
    let path = Name::from(path);
    let (dir, name) = path.split();
    let takes_any = |dir: &weir_rules::DirRule| {
        matches!(&dir.commit, DirCommit::Files { matching, .. } if matching.as_str() == "*")
            && dir.counts(name)
    };
    let is_marked = |mark: &&str| {
        let name = String::from_utf8_lossy(name);
        (name.ends_with(mark) || *mark == ".tmp" && name.contains(".tmp."))
            && !rule.path.as_str().contains(mark)
    };
    rule.commit == FileCommit::Close
        && pipeline.dir_rule(dir).is_some_and(takes_any)
        && MARKS.iter().any(is_marked)
}

/// The paths that an `after` rule names for `path`.
pub fn expand(templates: &[Template], pattern: &Pattern, path: &[u8]) -> Vec<Name> {
    templates.iter().map(|template| template.expand(pattern, path)[..].into()).collect()
}
