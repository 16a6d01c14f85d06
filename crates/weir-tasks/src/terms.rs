//! What a path's rule asks of its writer.

use std::sync::Arc;

use weir_core::{Name, Shape};
use weir_rules::{FileCommit, Pattern, Pipeline, Template};

#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    pub commit: FileCommit,
    /// No rule names a `commit`, so it is `"exit"` in a task and `"close"` outside `weir run`.
    pub is_default: bool,
    /// No rule depends on it, so once it is closed it also [commits](Pipeline::commits_for_a_look) for another task that waits for it.
    pub is_unruled: bool,
    /// Its name may be a temporary one that a directory would count, so it also waits for its tasks
    /// to exit 0. Only rules that an earlier release has stored leave that open.
    pub outlasts_tasks: bool,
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
            None => {
                let shape = Shape { copies: pipeline.copies(path), ..Shape::default() };
                let is_unruled = pipeline.commits_for_a_look(path);
                Self { is_default: true, is_unruled, shape, ..Self::scratch() }
            }
            Some(rule) => {
                let (declared_bytes, prerequisites) = match &rule.commit {
                    FileCommit::Bytes(bytes) => (Some(*bytes), Vec::new()),
                    FileCommit::After(templates) => (None, expand(templates, &rule.path, path)),
                    _ => (None, Vec::new()),
                };
                Self {
                    commit: rule.commit.clone(),
                    is_default: rule.commit_is_default,
                    is_unruled: false,
                    outlasts_tasks: false,
                    shape: Shape {
                        streamed: rule.is_streamed(),
                        declared_bytes,
                        copies: rule.copies,
                        flaws: Default::default(),
                    },
                    step: rule.writer.as_deref().map(Arc::from).or_else(|| writer_step.cloned()),
                    prerequisites,
                }
            }
        };
        if writer_step.is_some() && pipeline.may_count_as_temporary(path) {
            return Self { is_unruled: false, outlasts_tasks: true, ..terms }.for_writer(true);
        }
        terms.for_writer(writer_step.is_some())
    }

    /// For a file that has been deleted. It ends when it is closed.
    pub fn scratch() -> Self {
        Self {
            commit: FileCommit::Close,
            is_default: false,
            is_unruled: false,
            outlasts_tasks: false,
            shape: Shape::default(),
            step: None,
            prerequisites: Vec::new(),
        }
    }

    /// Whether a file that has met `other` may have yet to meet these. Those of an `after` rule move with the file.
    pub fn ask_more_than(&self, other: &Self) -> bool {
        !self.is_unruled
            && (self.commit != FileCommit::Close || self.outlasts_tasks)
            && other.commit != self.commit
    }

    pub(crate) fn for_writer(self, is_in_run: bool) -> Self {
        match (self.is_default, is_in_run) {
            (false, _) => self,
            (true, true) => Self { commit: FileCommit::Exit, ..self },
            (true, false) => Self { commit: FileCommit::Close, ..self },
        }
    }
}

/// The paths that an `after` rule names for `path`.
pub fn expand(templates: &[Template], pattern: &Pattern, path: &[u8]) -> Vec<Name> {
    templates.iter().map(|template| template.expand(pattern, path)[..].into()).collect()
}
