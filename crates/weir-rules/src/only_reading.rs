//! Where the rules say that a step reads, and that another one writes.

use crate::Pipeline;

impl Pipeline {
    /// Whether `path` is in another step's directory, which `step` reads, and no rule makes it an output.
    pub fn only_reads_beside(&self, step: &str, path: &[u8]) -> bool {
        let is_other = |writer: &Option<String>| writer.as_deref().is_some_and(|it| it != step);
        let dir = &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0)];
        self.dir_rule(dir).is_some_and(|it| it.is_reader(step) && is_other(&it.writer))
            && self.file_rule(path).is_none_or(|it| it.is_reader(step) && is_other(&it.writer))
    }
}
