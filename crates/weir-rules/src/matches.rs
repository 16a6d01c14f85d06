//! What the rules say about a step whose tasks `weir work` starts.

use std::collections::BTreeSet;

use crate::pattern::Example;
use crate::{DirCommit, DirRule, FileCommit, Keep, Pattern, Pipeline};

/// How often a match is tried in a step that does not say.
const ATTEMPTS: u32 = 3;

impl Pipeline {
    /// How often `weir work` tries each match of `step`.
    pub fn attempts(&self, step: &str) -> u32 {
        self.steps.get(step).and_then(|step| step.attempts).unwrap_or(ATTEMPTS)
    }

    /// Whether `weir work` may end an attempt that has not failed, and run its match elsewhere.
    pub fn may_move(&self, step: &str) -> bool {
        let is_repeatable = |it: &crate::Step| {
            it.retry == crate::Retry::Clean && it.speculate != Some(false) && !it.sink
        };
        self.attempts(step) > 1 && self.steps.get(step).is_some_and(is_repeatable)
    }

    /// The other steps that write what `each` matches, or fill it if it may be a folder. Not among them is
    /// one that works on this step's own results, unless it writes for this step.
    /// An error says why `step` cannot work on those matches.
    pub fn sources<'p>(&'p self, step: &str, each: &Pattern) -> Result<BTreeSet<&'p str>, String> {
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
        let inputs = each.takers(&files).ok_or_else(too_complex)?;
        let is_foreign = |writer: &Option<String>| writer.as_deref() != Some(step);
        if let Some(rule) = inputs.iter().map(|&it| &self.files[it]).find(|it| {
            it.keep != Keep::UntilDeleted && is_foreign(&it.writer) && !it.is_reader(step)
        }) {
            return Err(format!(
                "the rule for {} may free a match before step {step:?} has run; add the step to its `readers`",
                rule.path
            ));
        }
        inputs.iter().try_for_each(|&index| self.check_not_freed_beside(step, index))?;
        let writers = |pattern: &Pattern| {
            let files = pattern.takers(&files)?.into_iter().map(|it| &self.files[it]);
            let dirs = pattern.takers(&dirs)?.into_iter().map(|it| &self.directories[it]);
            let files = files.map(|rule| (rule.writer.as_deref(), rule.is_reader(step)));
            let dirs = dirs.map(|rule| (rule.writer.as_deref(), rule.is_reader(step)));
            Some(Vec::from_iter(files.chain(dirs)))
        };
        let mut all = writers(each).ok_or_else(too_complex)?;
        // They may not be the matches' writers, so the step must not end with them alone.
        let mut doubtful = Vec::new();
        let all_have = |rules: &[&Pattern]| matches!(each.example(rules), Example::Taken(_));
        // A rule that ends in `**` matches folders' names too, so it does not show that the matches are files.
        let of_files = Vec::from_iter(files.iter().copied().filter(|it| it.last_name() != "**"));
        if let Ok(below) = Pattern::new(&format!("{}/**", each.as_str())) {
            let has_writer = all.iter().any(|(writer, _)| writer.is_some_and(|it| it != step));
            let (are_ruled_dirs, are_files) =
                (has_writer && all_have(&dirs), has_writer && all_have(&of_files));
            if are_ruled_dirs || !are_files {
                let mut inputs = below.takers(&files).ok_or_else(too_complex)?;
                inputs.retain(|&it| self.files[it].is_reader(step));
                inputs.iter().try_for_each(|&index| self.check_not_freed_beside(step, index))?;
                let below = writers(&below).ok_or_else(too_complex)?;
                // Where the rules say what this step reads there, the rest is other steps' results.
                let is_said = are_ruled_dirs
                    || below
                        .iter()
                        .any(|&(writer, is_input)| is_input && writer.is_some_and(|it| it != step));
                all.extend(below.into_iter().filter(|&(_, is_input)| is_input || !is_said));
            }
            // Their writer may be named only for a directory or a store that they lie in.
            for (end, _) in
                each.as_str().match_indices('/').filter(|_| !are_ruled_dirs && !are_files)
            {
                let Ok(above) = Pattern::new(&each.as_str()[..end]) else { continue };
                let dirs = above
                    .takers(&dirs)
                    .ok_or_else(too_complex)?
                    .into_iter()
                    .map(|it| &self.directories[it]);
                for rule in dirs.filter(|it| it.is_reader(step)) {
                    let has_count = self.steps.get(step).is_some_and(|it| it.tasks.is_some());
                    match rule.takes_in(&each.as_str()[end + 1..]) {
                        Share::All => &mut all,
                        Share::Some if !has_count => &mut all,
                        Share::Some | Share::None => &mut doubtful,
                    }
                    .push((rule.writer.as_deref(), true));
                }
                let stores = above
                    .takers(&files)
                    .ok_or_else(too_complex)?
                    .into_iter()
                    .map(|it| &self.files[it]);
                let stores =
                    stores.filter(|it| it.is_reader(step) && !above.as_str().contains("**"));
                all.extend(stores.map(|rule| (rule.writer.as_deref(), false)));
            }
        }
        let source = |(writer, is_input): (Option<&'p str>, bool)| {
            writer.filter(|&it| it != step && (is_input || !self.leads_to(step, it)))
        };
        let mut sources = BTreeSet::from_iter(all.into_iter().filter_map(source));
        if !sources.is_empty() {
            sources.extend(doubtful.into_iter().filter_map(source));
        }
        Ok(sources)
    }

    /// Refuses inputs, under the rule at `index`, that a step frees which does not wait for `step`.
    fn check_not_freed_beside(&self, step: &str, index: usize) -> Result<(), String> {
        let is_beside = |other: &&str| *other != step && !self.leads_to(step, other);
        match self.freeing_step(index).filter(is_beside) {
            Some(other) if self.files[index].writer.as_deref() != Some(step) => Err(format!(
                "the rule for {} frees a match once step {other:?} is done with it, which may be \
                 before step {step:?} has run; write keep = \"until-read\" there",
                self.files[index].path
            )),
            _ => Ok(()),
        }
    }

    /// The writer of the file that those of the rule at `index` are kept until.
    fn freeing_step(&self, index: usize) -> Option<&str> {
        let earlier = Vec::from_iter(self.files[..index].iter().map(|rule| &rule.path));
        let Example::Found(path) = self.files[index].path.example(&earlier) else { return None };
        self.file_rule(&self.kept_until(&path)?)?.writer.as_deref()
    }
}

/// How many of a pattern's matches a directory above them waits for.
enum Share {
    All,
    Some,
    None,
}

impl DirRule {
    /// `rest` is the part of the pattern below the directory.
    fn takes_in(&self, rest: &str) -> Share {
        let is_deep = rest.contains('/') || rest == "**";
        let matching = match &self.commit {
            // A folder is no part of a count.
            DirCommit::Files { .. } if rest.contains('/') && !rest.starts_with("**") => {
                return Share::None;
            }
            _ if is_deep => return Share::Some,
            DirCommit::Files { matching: Some(matching), .. } => matching,
            _ => return Share::All,
        };
        let Ok(names) = Pattern::new(rest) else { return Share::Some };
        match names.example(&[matching]) {
            Example::Taken(_) => Share::All,
            _ if names.takers(&[matching]).is_some_and(|it| it.is_empty()) => Share::None,
            _ => Share::Some,
        }
    }
}

impl Pattern {
    /// Which of `rules` are the first to match some path that this does. `None` if that is too hard to tell.
    pub(crate) fn takers(&self, rules: &[&Pattern]) -> Option<Vec<usize>> {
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
    fn a_rule_for_any_folder_hides_no_source_and_adds_no_later_step() {
        let rules = r#"
            files = [
                { path = "raw/*/*.vis", writer = "ingest", readers = ["image"] },
                { path = "images/*.txt", writer = "image", readers = ["plot"] },
                { path = "**/*.json", writer = "plan" }, { path = "**/*.png", writer = "plot" },
            ]
        "#;
        assert_eq!(sources(rules, "image", "raw/scan*").unwrap(), "ingest plan");
        assert_eq!(sources(rules, "image", "raw/*/*.vis").unwrap(), "ingest");
        assert_eq!(sources(rules, "plot", "images/*.txt").unwrap(), "image");
    }

    #[test]
    fn steps_that_put_their_results_in_the_same_folders_do_not_wait_for_each_other() {
        let rules = r#"
            files = [
                { path = "scans/*/image", writer = "image" }, { path = "scans/*/flags", writer = "flag" },
                { path = "scans/**", writer = "ingest", readers = ["image", "flag"] },
            ]
        "#;
        assert_eq!(sources(rules, "image", "scans/*").unwrap(), "ingest");
        assert_eq!(sources(&rules.replace("**", "*/*.vis"), "flag", "scans/*").unwrap(), "ingest");
    }

    #[test]
    fn matches_that_a_step_beside_this_one_frees_are_refused() {
        let rules = r#"
            files = [
                { path = "raw/*", writer = "in", readers = ["cal", "flag"], keep = { until = "cal/{1}" } },
                { path = "cal/*", writer = "cal" }, { path = "flags/*", writer = "flag", readers = ["plot"] },
            ]
        "#;
        assert_eq!(sources(rules, "cal", "raw/*").unwrap(), "in");
        assert!(sources(rules, "flag", "raw/*").unwrap_err().contains("once step \"cal\" is done"));
        assert_eq!(sources(&rules.replace("plot", "cal"), "flag", "raw/*").unwrap(), "in");
    }

    #[test]
    fn so_are_folders_whose_files_it_frees() {
        let rules = r#"files = [
            { path = "raw/*/a", writer = "in", readers = ["cal", "flag"], keep = { until = "cal/{1}" } },
            { path = "cal/*", writer = "cal" },
        ]"#;
        assert_eq!(sources(rules, "cal", "raw/*").unwrap(), "in");
        assert!(sources(rules, "flag", "raw/*").unwrap_err().contains("once step \"cal\" is done"));
    }

    #[test]
    fn the_writer_of_a_directory_or_a_store_is_a_source_of_what_is_in_it() {
        let rules = r#"
            files = [{ path = "**/*.json", writer = "plan" }, { path = "*.zarr", writer = "cube", readers = ["cal"] }]
            directories = [{ path = "raw/*", writer = "ingest", readers = ["cal"], commit = "exit" }]
        "#;
        assert_eq!(sources(rules, "cal", "raw/*/*.vis").unwrap(), "ingest plan");
        assert_eq!(sources(rules, "other", "raw/*/*.vis").unwrap(), "plan");
        assert_eq!(sources(rules, "cal", "a.zarr/c/[0-9]").unwrap(), "cube plan");
    }

    #[test]
    fn but_not_of_a_folder_that_its_count_leaves_out() {
        let rules = r#"directories = [
            { path = "scans/*", writer = "plan", readers = ["cal"], commit = { files = 1, matching = "*.json" } },
        ]"#;
        for each in ["scans/*/raw/*.vis", "scans/*/*/*.vis", "scans/*/*.vis"] {
            assert_eq!(sources(rules, "cal", each).unwrap(), "");
        }
        assert_eq!(sources(rules, "cal", "scans/*/*").unwrap(), "plan");
        let counted = format!("steps.cal.tasks = 2\n{rules}");
        assert_eq!(sources(&counted, "cal", "scans/*/*").unwrap(), "");
        assert_eq!(sources(&counted, "cal", "scans/*/*.json").unwrap(), "plan");
        let beside = format!("files = [{{ path = '**/*.log', writer = 'note' }}]\n{rules}");
        assert_eq!(sources(&beside, "cal", "scans/*/*/*").unwrap(), "note plan");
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
