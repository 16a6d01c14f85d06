//! A step's place in the pipeline. When memory is short, later steps get it first, since they free
//! what earlier ones wrote.

use std::collections::BTreeSet;

use weir_rules::Pipeline;

/// The longest chain of steps that feeds `step`. A cycle stops at the number of steps.
pub fn rank(pipeline: &Pipeline, step: &str) -> u8 {
    let files = pipeline.files.iter().map(|rule| (&rule.writer, &rule.readers));
    let directories = pipeline.directories.iter().map(|rule| (&rule.writer, &rule.readers));
    let feeds: BTreeSet<(&str, &str)> = (files.chain(directories))
        .filter_map(|(writer, readers)| Some((writer.as_deref()?, readers)))
        .flat_map(|(writer, readers)| readers.iter().map(move |reader| (writer, &**reader)))
        .filter(|(writer, reader)| writer != reader)
        .collect();
    let upstream = |layer: &BTreeSet<&str>| {
        let feeding = feeds.iter().filter(|(_, reader)| layer.contains(reader));
        Some(feeding.map(|(writer, _)| *writer).collect::<BTreeSet<_>>())
            .filter(|up| !up.is_empty())
    };
    let most = pipeline.step_names().len().min(u8::MAX.into());
    std::iter::successors(Some(BTreeSet::from([step])), upstream).skip(1).take(most).count() as u8
}

/// The highest rank of a step that writes files.
pub(crate) fn last_rank(pipeline: &Pipeline) -> u8 {
    let writers: BTreeSet<_> = pipeline.files.iter().flat_map(|rule| &rule.writer).collect();
    writers.into_iter().map(|writer| rank(pipeline, writer)).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_chain_counts() {
        let text = r#"files = [
            { path = "a/*", writer = "ingest", readers = ["calibrate", "image", "ingest"] },
            { path = "b/*", writer = "calibrate", readers = ["image"] },
        ]"#;
        let pipeline = Pipeline::parse("pipeline.toml", text).unwrap();
        let ranks = ["ingest", "calibrate", "image", "other"].map(|step| rank(&pipeline, step));
        assert_eq!((ranks, last_rank(&pipeline)), ([0, 1, 2, 0], 1));
    }
}
