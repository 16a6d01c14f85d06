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
                let path = Name::from(path);
                let must_wait = writer_step.is_some()
                    && counts_at_its_close(pipeline, rule, &path)
                    && has_temporary_suffix(rule, path.split().1);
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

    /// For a file that a task creates for its owner alone, as a temporary one is.
    pub fn for_private_file(self, pipeline: &Pipeline, path: &Name) -> Self {
        let counts =
            pipeline.file_rule(path).is_some_and(|it| counts_at_its_close(pipeline, it, path));
        let must_wait = counts && looks_random(path.split().1);
        Self { commit: if must_wait { FileCommit::Exit } else { self.commit }, ..self }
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

/// Whether a close would commit a file, and so count it towards a directory whose rule takes any name.
/// One with a temporary name commits when it is renamed, or else with its task.
fn counts_at_its_close(pipeline: &Pipeline, rule: &FileRule, path: &Name) -> bool {
    let (dir, name) = path.split();
    let takes_any = |dir: &weir_rules::DirRule| {
        matches!(&dir.commit, DirCommit::Files { matching, .. } if matching.as_ref().is_none_or(|it| it.as_str() == "*"))
            && dir.counts(name)
    };
    rule.commit == FileCommit::Close && pipeline.dir_rule(dir).is_some_and(takes_any)
}

fn has_temporary_suffix(rule: &FileRule, name: &[u8]) -> bool {
    const MARKS: [&str; 6] = [".tmp", ".temp", ".part", ".partial", ".new", "~"];
    let name = String::from_utf8_lossy(name);
    MARKS.iter().any(|&mark| {
        (name.ends_with(mark) || mark == ".tmp" && name.contains(".tmp."))
            && !rule.path.as_str().contains(mark)
    })
}

/// Whether `mkstemp` or Python's `tempfile` may have chosen it.
fn looks_random(name: &[u8]) -> bool {
    let ends_so = name.last_chunk::<6>().is_some_and(|end| {
        end.iter().all(u8::is_ascii_alphanumeric) && end.iter().any(u8::is_ascii_uppercase)
    });
    ends_so || name.starts_with(b"tmp")
}

/// The paths that an `after` rule names for `path`.
pub fn expand(templates: &[Template], pattern: &Pattern, path: &[u8]) -> Vec<Name> {
    templates.iter().map(|template| template.expand(pattern, path)[..].into()).collect()
}
