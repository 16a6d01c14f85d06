//! What the rules say about a step whose tasks `weir work` starts.

use std::collections::BTreeSet;

use crate::pattern::Example;
use crate::{FileCommit, Keep, Pattern, Pipeline};

/// How often a match is tried in a step that does not say.
const ATTEMPTS: u32 = 3;

impl Pipeline {
    /// How often `weir work` tries each match of `step`.
    pub fn attempts(&self, step: &str) -> u32 {
        self.steps.get(step).and_then(|step| step.attempts).unwrap_or(ATTEMPTS)
    }

    /// The other steps that write what `each` matches or, if no rule names one, what is below that.
    /// An error says why `step` cannot work on those matches.
    pub fn sources(&self, step: &str, each: &Pattern) -> Result<BTreeSet<&str>, String> {
        let is_shared =
            |it: &FileCommit| matches!(it, FileCommit::After(_) | FileCommit::Closes(2..));
        let mut outputs = self.files.iter().filter(|rule| rule.writer.as_deref() == Some(step));
        if let Some(rule) = outputs.find(|rule| is_shared(&rule.commit)) {
            return Err(format!(
                "step {step:?} writes {}, whose `commit` waits for others, but an attempt's \
                 outputs commit together when it succeeds; write commit = \"exit\" there",
                rule.path
            ));
        }
        if each.is_root() || each.is_negated() {
            return Err(format!("{each} is no pattern for names in the mount, as raw/*/*.vis is"));
        }
        let too_complex = || format!("{each} is too complex to compare with the rules");
        let files = Vec::from_iter(self.files.iter().map(|rule| &rule.path));
        let dirs = Vec::from_iter(self.directories.iter().map(|rule| &rule.path));
        let mut inputs =
            each.takers(&files).ok_or_else(too_complex)?.into_iter().map(|it| &self.files[it]);
        let is_foreign = |writer: &Option<String>| writer.as_deref() != Some(step);
        if let Some(rule) = inputs.find(|it| {
            it.keep != Keep::UntilDeleted && is_foreign(&it.writer) && !it.is_reader(step)
        }) {
            return Err(format!(
                "the rule for {} may free a match before step {step:?} has run; add the step to its `readers`",
                rule.path
            ));
        }
        let writers = |pattern: &Pattern| {
            let files = pattern.takers(&files)?.into_iter().map(|it| &self.files[it].writer);
            let dirs = pattern.takers(&dirs)?.into_iter().map(|it| &self.directories[it].writer);
            Some(BTreeSet::from_iter(
                files.chain(dirs).filter(|it| is_foreign(it)).filter_map(|it| it.as_deref()),
            ))
        };
        let own = writers(each).ok_or_else(too_complex)?;
        match Pattern::new(&format!("{}/**", each.as_str())) {
            Ok(below) if own.is_empty() => writers(&below).ok_or_else(too_complex),
            _ => Ok(own),
        }
    }
}

impl Pattern {
    /// Which of `rules` are the first to match some path that this does. `None` if that is too hard to tell.
    fn takers(&self, rules: &[&Pattern]) -> Option<Vec<usize>> {
        let anything = Pattern::new("**").ok()?;
        match self.example(&[rules, &[&anything]].concat()) {
            Example::Taken(takers) => {
                Some(takers.into_iter().filter(|&it| it < rules.len()).collect())
            }
            Example::Found(_) | Example::Unknown => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sources(rules: &str, step: &str, each: &str) -> Result<String, String> {
        let (pipeline, each) = (Pipeline::reread(rules).unwrap(), Pattern::new(each).unwrap());
        Ok(Vec::from_iter(pipeline.sources(step, &each)?).join(" "))
    }

    #[test]
    fn the_sources_are_the_other_writers_of_the_rules_that_a_match_can_get() {
        let rules = r#"
            files = [
                { path = "raw/*/a.vis", writer = "east" }, { path = "raw/*/*.vis", writer = "west" },
                { path = "cal/*/*", writer = "cal" }, { path = "**/*.vis", writer = "other" },
            ]
            directories = [{ path = "cal/*", writer = "cal", commit = "exit" }]
        "#;
        assert_eq!(sources(rules, "cal", "raw/*/*.vis").unwrap(), "east west");
        assert_eq!(sources(rules, "west", "raw/*/*.vis").unwrap(), "east");
        assert_eq!(sources(rules, "cal", "raw/1/b.vis").unwrap(), "west");
        assert_eq!(sources(rules, "image", "cal/[0-9]").unwrap(), "cal");
        assert_eq!(sources(rules, "cal", "raw/[0-9]").unwrap(), "east other west");
        assert_eq!(sources("", "cal", "raw/*").unwrap(), "");
    }

    #[test]
    fn rules_that_workers_cannot_keep_are_refused() {
        let freed =
            r#"files = [{ path = "in/*", writer = "a", readers = ["b"], keep = "until-read" }]"#;
        assert_eq!(sources(freed, "b", "in/*").unwrap(), "a");
        assert!(sources(freed, "c", "in/*").unwrap_err().contains("add the step to its `readers`"));
        let shared = r#"files = [{ path = "out", writer = "b", commit = { closes = 2 } }]"#;
        assert!(sources(shared, "b", "in/*").unwrap_err().contains("write commit = \"exit\""));
        assert!(sources("", "b", "!in").unwrap_err().contains("is no pattern"));
    }

    #[test]
    fn attempts_is_a_count_with_a_default() {
        let pipeline = Pipeline::reread("[steps.a]\nattempts = 5").unwrap();
        assert_eq!([pipeline.attempts("a"), pipeline.attempts("b")], [5, 3]);
        assert!(Pipeline::reread("[steps.a]\nattempts = 0").is_err());
    }
}
