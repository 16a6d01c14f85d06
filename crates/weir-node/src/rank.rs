//! A step's place in the pipeline. When memory is short, later steps get it first, since they free
//! what earlier ones wrote.

use std::collections::{BTreeMap, BTreeSet};

use weir_rules::{DirRule, FileRule, Keep, Pipeline};
use weir_store::Ranks;

/// Stands for the writers of a rule that names none. No step has this name.
const ANYONE: &str = "";
/// Each rank makes all shares lie closer together.
const MAX_FOR_OLDEST: u8 = 3;

/// Each step that writes, with each step that must get on before its files can go.
fn feeds(pipeline: &Pipeline) -> BTreeSet<(&str, &str)> {
    let freeing = |rule: &FileRule| match &rule.keep {
        Keep::Until(path) => pipeline.file_rule(path.as_str().as_bytes())?.writer.as_ref(),
        Keep::UntilDeleted | Keep::UntilRead => None,
    };
    let files = pipeline.files.iter().map(|rule| (&rule.writer, &rule.readers, freeing(rule)));
    let directories = pipeline.directories.iter().map(|rule| (&rule.writer, &rule.readers, None));
    (files.chain(directories))
        .flat_map(|(writer, readers, freeing)| {
            let writer = writer.as_deref().unwrap_or(ANYONE);
            readers.iter().chain(freeing).map(move |later| (writer, &**later))
        })
        .filter(|(writer, later)| writer != later)
        .collect()
}

/// Whether the rules let what `step` writes reach `later`, through any number of other steps.
pub fn may_feed(pipeline: &Pipeline, step: &str, later: &str) -> bool {
    let (feeds, mut reached, mut next) = (feeds(pipeline), BTreeSet::new(), vec![step, ANYONE]);
    while let Some(writer) = next.pop() {
        next.extend(
            feeds.iter().filter(|it| it.0 == writer && reached.insert(it.1)).map(|it| it.1),
        );
    }
    reached.contains(later) && rank(pipeline, step) < rank(pipeline, later)
}

/// How many ranks the oldest unfired directory has, below its reader's: one for its files, and one
/// for each of the steps before, whose files they are made from.
fn ranks_for_oldest(writer: u8) -> u8 {
    writer.saturating_add(1).min(MAX_FOR_OLDEST)
}

/// The step whose one commit frees all that a directory has under `rule`, where there are many such.
pub(crate) fn gatherer<'p>(pipeline: &'p Pipeline, rule: &FileRule) -> Option<&'p str> {
    let Keep::Until(later) = &rule.keep else { return None };
    let (dirs, _) = rule.path.as_str().rsplit_once('/')?;
    let gathers = dirs.contains(['*', '?', '[', '{'])
        && (1..rule.path.wildcards()).contains(&later.highest_wildcard());
    pipeline.file_rule(later.as_str().as_bytes()).filter(|_| gathers)?.writer.as_deref()
}

fn directory_readers(pipeline: &Pipeline) -> BTreeSet<&str> {
    let listed = pipeline.directories.iter().flat_map(|rule| &rule.readers).map(String::as_str);
    listed.chain(pipeline.files.iter().filter_map(|rule| gatherer(pipeline, rule))).collect()
}

/// By the longest chain of steps that feeds `step`. A cycle stops at the number of steps.
pub fn rank(pipeline: &Pipeline, step: &str) -> u8 {
    ranking(pipeline)(step)
}

/// Gives the [`rank`] of any step. Making it matches each `until` against all the rules, so do that once.
pub fn ranking(pipeline: &Pipeline) -> impl Fn(&str) -> u8 {
    let (feeds, mut ranks) = (feeds(pipeline), BTreeMap::<&str, u8>::new());
    let (steps, gatherers) = (pipeline.step_names(), directory_readers(pipeline));
    for _ in 0..steps.len().min(u8::MAX.into()) {
        let before = ranks.clone();
        for &(writer, later) in &feeds {
            let writer = before.get(writer).copied().unwrap_or(0);
            let between = ranks_for_oldest(writer) * u8::from(gatherers.contains(later));
            let rank = ranks.entry(later).or_default();
            *rank = writer.saturating_add(between + 1).max(*rank);
        }
        if ranks == before {
            break;
        }
    }
    move |step| ranks.get(step).copied().unwrap_or(0)
}

/// The ranks that the oldest unfired directory of a rule has.
pub(crate) struct OldestRanks {
    pub members: u8,
    /// That of the step which writes them.
    writer: u8,
}

impl OldestRanks {
    pub fn of(pipeline: &Pipeline, rule: &DirRule) -> Option<Self> {
        let rank = ranking(pipeline);
        let members = rule.readers.iter().map(|step| rank(step)).min()?.checked_sub(1)?;
        let writer =
            (0..members).rfind(|&it| it.saturating_add(ranks_for_oldest(it)) <= members)?;
        Some(Self { members, writer })
    }

    /// For what a step whose rank is `own` writes for it.
    pub fn for_step(&self, own: u8) -> Option<u8> {
        Some((self.members - self.writer.checked_sub(own)?).max(self.least()))
    }

    pub fn least(&self) -> u8 {
        self.writer + 1
    }
}

pub(crate) fn ranks(pipeline: &Pipeline) -> Ranks {
    let rank = ranking(pipeline);
    let writers = pipeline.files.iter().flat_map(|rule| &rule.writer).map(|step| rank(step));
    let oldest = directory_readers(pipeline).into_iter().map(|step| rank(step).saturating_sub(1));
    let last_writer = writers.chain(oldest).max().unwrap_or(0);
    let has_later = pipeline.step_names().into_iter().any(|step| rank(step) > last_writer);
    Ranks { last_writer, has_later }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ranks(text: &str) -> ([u8; 4], u8, bool) {
        let pipeline = Pipeline::parse("pipeline.toml", text).unwrap();
        let ranks = ["ingest", "calibrate", "image", "other"].map(|step| rank(&pipeline, step));
        let Ranks { last_writer, has_later } = super::ranks(&pipeline);
        (ranks, last_writer, has_later)
    }

    #[test]
    fn the_longest_chain_counts() {
        let text = r#"files = [
            { path = "a/*", writer = "ingest", readers = ["calibrate", "image", "ingest"] },
            { path = "b/*", writer = "calibrate", readers = ["image"] },
        ]"#;
        assert_eq!(ranks(text), ([0, 1, 2, 0], 1, true));
    }

    #[test]
    fn the_oldest_directory_and_its_inputs_come_between_its_writer_and_its_reader() {
        let text = r#"
            files = [{ path = "a/*/*", writer = "ingest", readers = ["calibrate"] }]
            directories = [{ path = "b/*", writer = "calibrate", readers = ["image"], commit = { files = 2, matching = "*" } }]
        "#;
        assert_eq!(ranks(text), ([0, 1, 4, 0], 3, true));
        let pipeline = Pipeline::parse("pipeline.toml", text).unwrap();
        let oldest = OldestRanks::of(&pipeline, &pipeline.directories[0]).unwrap();
        assert_eq!([0, 1, 4].map(|own| oldest.for_step(own)), [Some(2), Some(3), None]);
        assert_eq!(oldest.members, 3);
    }

    #[test]
    fn a_reader_comes_after_a_writer_that_is_not_named() {
        assert_eq!(
            ranks(r#"files = [{ path = "a/*", readers = ["image"] }]"#),
            ([0, 0, 1, 0], 0, true)
        );
    }

    #[test]
    fn a_step_whose_files_free_others_comes_after_their_writer() {
        let text = r#"files = [
            { path = "a/*.vis", writer = "ingest", keep = { until = "b/{1}.vis", any_version = true } },
            { path = "b/*.vis", writer = "calibrate" },
        ]"#;
        assert_eq!(ranks(text), ([0, 1, 0, 0], 1, false));
    }
}
