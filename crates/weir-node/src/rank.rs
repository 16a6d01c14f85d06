//! A step's place in the pipeline. When memory is short, later steps get it first, since they free
//! what earlier ones wrote.

use std::collections::BTreeSet;

use weir_rules::{FileRule, Keep, Pipeline};
use weir_store::Ranks;

/// Stands for the writers of a rule that names none. No step has this name.
const ANYONE: &str = "";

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

/// The longest chain of steps that feeds `step`. A cycle stops at the number of steps.
pub fn rank(pipeline: &Pipeline, step: &str) -> u8 {
    let feeds = feeds(pipeline);
    let upstream = |layer: &BTreeSet<&str>| {
        let feeding = feeds.iter().filter(|(_, later)| layer.contains(later));
        Some(feeding.map(|(writer, _)| *writer).collect::<BTreeSet<_>>())
            .filter(|up| !up.is_empty())
    };
    let most = pipeline.step_names().len().min(u8::MAX.into());
    std::iter::successors(Some(BTreeSet::from([step])), upstream).skip(1).take(most).count() as u8
}

pub(crate) fn ranks(pipeline: &Pipeline) -> Ranks {
    let writers: BTreeSet<_> = pipeline.files.iter().flat_map(|rule| &rule.writer).collect();
    let last_writer = writers.into_iter().map(|step| rank(pipeline, step)).max().unwrap_or(0);
    let has_later =
        pipeline.step_names().into_iter().any(|step| rank(pipeline, step) > last_writer);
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
    fn a_reader_comes_after_a_writer_that_is_not_named() {
        assert_eq!(
            ranks(r#"files = [{ path = "a/*", readers = ["image"] }]"#),
            ([0, 0, 1, 0], 0, true)
        );
    }

    #[test]
    fn a_step_whose_files_free_others_comes_after_their_writer() {
        let text = r#"files = [
            { path = "a/*.vis", writer = "ingest", keep = { until = "b/{1}.vis" } },
            { path = "b/*.vis", writer = "calibrate" },
        ]"#;
        assert_eq!(ranks(text), ([0, 1, 0, 0], 1, false));
    }
}
