//! What would end a reader's wait, in a sentence for its user.

use std::collections::BTreeSet;

use crate::finding::printable;
use crate::{DirCommit, Inflow, Pipeline};

const MOST_NAMED: usize = 3;

impl Pipeline {
    /// For a listing of `dir` by `step`. `None` if that does not wait.
    pub fn end_of_listing(&self, step: &str, dir: &[u8]) -> Option<String> {
        if let Some(rule) = self.dir_rule(dir).filter(|rule| rule.is_reader(step)) {
            return Some(match (&rule.commit, &rule.writer) {
                (DirCommit::Exit, Some(writer)) if self.leaves_files_to_settle(writer) => format!(
                    "That ends when {}, and the files that it has left under `after` or `closes` have committed",
                    self.end_of(writer)
                ),
                (DirCommit::Exit, Some(writer)) => {
                    format!("That ends when {}", self.end_of(writer))
                }
                (commit, _) if rule.is_store => {
                    format!("That ends when the store commits, {commit}")
                }
                (commit, _) => format!("That ends when its rule fires {commit}"),
            });
        }
        let ends = self.ends_of(&self.inflows_to_listing(step, dir))?;
        Some(format!(
            "That ends when {ends}. To end it sooner, give the folder a `[[directories]]` rule. \
             To list what is there now, give its files' rule `poll = [{step:?}]`"
        ))
    }

    /// For a missing `path` that `step` waits for.
    pub fn end_of_look(&self, step: &str, path: &[u8]) -> Option<String> {
        if self.is_only_a_folder(step, path) {
            let ends = self.ends_of(&self.inflows_to_missing(step, path))?;
            return Some(format!(
                "It could be a folder of inputs, so that ends when {ends}. If it is none, give it a \
                 rule of its own, or give those inputs' rule `await_folders = false`"
            ));
        }
        let of_dir = self.dir_rule(path).map(|rule| &rule.writer);
        Some(match of_dir.or(self.file_rule(path).map(|rule| &rule.writer))? {
            Some(writer) => format!("That ends when it is made, or {}", self.end_of(writer)),
            None => "That ends only when it is made, since its rule has no `writer`".into(),
        })
    }

    fn ends_of(&self, inflows: &[Inflow]) -> Option<String> {
        let shown = |path: &[u8]| match path {
            [] => ".".into(),
            path => printable(&String::from_utf8_lossy(path)),
        };
        let ends = |inflow: &Inflow| {
            let name = inflow.only_name.iter().map(|name| format!("{} exists", shown(name)));
            let fired = inflow.directories.iter().map(|dir| format!("{} has fired", shown(dir)));
            let step = inflow.writer.iter().map(|writer| self.end_of(writer));
            Vec::from_iter(name.chain(fired).chain(step)).join(", or ")
        };
        let all = BTreeSet::from_iter(inflows.iter().filter(|it| !it.is_endless()).map(ends));
        let more = (all.len() > MOST_NAMED).then(|| format!("{} more", all.len() - MOST_NAMED));
        let named = Vec::from_iter(all.into_iter().take(MOST_NAMED).chain(more));
        (!named.is_empty()).then(|| named.join("; and "))
    }

    fn end_of(&self, step: &str) -> String {
        match self.steps.get(step).and_then(|it| it.tasks) {
            Some(1) => format!("the one task of step {step:?} has succeeded"),
            Some(tasks) => format!("all {tasks} tasks of step {step:?} have succeeded"),
            None => format!("`weir finish` has ended step {step:?}, which has no `tasks`"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_wait_names_its_end_and_the_key_that_would_shorten_it() {
        let text = "steps.counted.tasks = 2
        files = [
            { path = 'raw/*/*.vis', writer = 'w', readers = ['r'] },
            { path = 'cal/*', writer = 'counted', readers = ['r'] },
        ]
        directories = [{ path = 'out', readers = ['r'], commit.after = 'done' }]";
        let pipeline = Pipeline::reread(text).unwrap();
        let listing = |dir: &str| pipeline.end_of_listing("r", dir.as_bytes()).unwrap();
        let look = |path: &str| pipeline.end_of_look("r", path.as_bytes()).unwrap();
        for (said, part) in [
            (listing("raw/1"), "when `weir finish` has ended step \"w\", which has no `tasks`."),
            (listing("raw/1"), "`poll = [\"r\"]`"),
            (listing("cal"), "when all 2 tasks of step \"counted\" have succeeded."),
            (listing("out"), "when its rule fires after done"),
            (look("raw/STOP"), "when raw/STOP exists, or `weir finish`"),
            (look("raw/STOP"), "`await_folders = false`"),
            (look("cal/a"), "when it is made, or all 2 tasks"),
            (look("out"), "its rule has no `writer`"),
        ] {
            assert!(said.contains(part), "{said}");
        }
        assert_eq!(pipeline.end_of_listing("w", b"raw"), None);
    }
}
