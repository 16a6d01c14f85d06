//! Checks on the graph of steps: who waits for whom, and names that look misspelt.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Findings;
use crate::finding::{Span, closest};
use crate::{DirCommit, Draft, FileCommit, Pattern};

/// One rule makes one step wait for another.
struct Wait<'d> {
    reader: &'d str,
    writer: &'d str,
    path: &'d Pattern,
    span: &'d Span,
    /// The reader cannot go on until the whole of the writer step has ended.
    for_the_end: bool,
}

/// Waits by their reader.
struct Graph<'w, 'd>(BTreeMap<&'d str, Vec<&'w Wait<'d>>>);

pub(super) fn examine(draft: &Draft, findings: &mut Findings) {
    let waits = waits(draft);
    let certain = Graph::new(waits.iter().filter(|wait| wait.for_the_end));
    for cycle in certain.cycles() {
        findings.error(cycle[0].span, format!("these steps would wait on each other for ever, each for the next to exit: {}; commit on something other than \"exit\"", describe(&cycle)));
    }
    // Tasks of one step often feed each other, so a step's wait for itself is not remarked on.
    let graph = Graph::new(waits.iter().filter(|wait| wait.reader != wait.writer));
    for cycle in graph.cycles() {
        findings.warn(cycle[0].span, format!("these steps wait on each other, and will hang unless one commits before it reads: {}", describe(&cycle)));
    }
    misspelt_names(draft, &graph, findings);
    for (rule, span) in draft.pipeline.directories.iter().zip(&draft.dir_spans) {
        if let (DirCommit::Exit, Some(writer)) = (&rule.commit, &rule.writer)
            && tasks(draft, writer).is_none()
        {
            findings.warn(span, format!("\"{}\" fires only on `weir finish {writer}`, because that step has no count of tasks", rule.path));
        }
    }
}

fn tasks(draft: &Draft, step: &str) -> Option<u64> {
    draft.pipeline.steps.get(step)?.tasks
}

fn waits(draft: &Draft) -> Vec<Wait<'_>> {
    let mut waits = Vec::new();
    for (rule, span) in draft.pipeline.files.iter().zip(&draft.file_spans) {
        let Some(writer) = &rule.writer else { continue };
        let at_the_end = rule.commit == FileCommit::Exit && tasks(draft, writer) == Some(1);
        for reader in &rule.readers {
            let for_the_end = at_the_end && reader != writer && !rule.streams_to(reader);
            waits.push(Wait { reader, writer, path: &rule.path, span, for_the_end });
        }
    }
    for (rule, span) in draft.pipeline.directories.iter().zip(&draft.dir_spans) {
        let Some(writer) = &rule.writer else { continue };
        for reader in &rule.readers {
            let for_the_end = rule.commit == DirCommit::Exit && !rule.streams_to(reader);
            waits.push(Wait { reader, writer, path: &rule.path, span, for_the_end });
        }
    }
    waits
}

fn describe(cycle: &[&Wait]) -> String {
    let each = cycle.iter().map(|Wait { reader, writer, path, .. }| {
        format!("{reader:?} waits for \"{path}\" from {writer:?}")
    });
    each.collect::<Vec<_>>().join(", and ")
}

impl<'w, 'd> Graph<'w, 'd> {
    fn new(waits: impl Iterator<Item = &'w Wait<'d>>) -> Self {
        let mut graph = Graph(BTreeMap::new());
        for wait in waits {
            graph.0.entry(wait.reader).or_default().push(wait);
        }
        graph
    }

    /// The shortest chain of one or more waits that leads from `reader` to `writer`.
    fn chain(&self, reader: &str, writer: &str) -> Option<Vec<&'w Wait<'d>>> {
        let mut reached_by: BTreeMap<&str, &Wait> = BTreeMap::new();
        let mut queue = VecDeque::from([reader]);
        while !reached_by.contains_key(writer) {
            for &wait in self.0.get(queue.pop_front()?).into_iter().flatten() {
                reached_by.entry(wait.writer).or_insert_with(|| {
                    queue.push_back(wait.writer);
                    wait
                });
            }
        }
        let earlier = |wait: &&Wait| (wait.reader != reader).then(|| reached_by[wait.reader]);
        let mut chain: Vec<_> = std::iter::successors(Some(reached_by[writer]), earlier).collect();
        chain.reverse();
        Some(chain)
    }

    /// Cycles that share no step. One broad pattern can otherwise make dozens.
    fn cycles(&self) -> Vec<Vec<&'w Wait<'d>>> {
        let mut named = BTreeSet::new();
        let mut cycles = Vec::new();
        for &step in self.0.keys() {
            if !named.contains(step)
                && let Some(cycle) = self.chain(step, step)
                && cycle.iter().all(|wait| !named.contains(wait.reader))
            {
                named.extend(cycle.iter().map(|wait| wait.reader));
                cycles.push(cycle);
            }
        }
        cycles
    }
}

/// A misspelt step is a second step to weir, and its tasks neither wait nor are waited for.
fn misspelt_names(draft: &Draft, graph: &Graph, findings: &mut Findings) {
    let pipeline = &draft.pipeline;
    let files = pipeline.files.iter().map(|rule| (&rule.writer, &rule.readers));
    let dirs = pipeline.directories.iter().map(|rule| (&rule.writer, &rule.readers));
    let (mut writers, mut readers) = (BTreeMap::new(), BTreeMap::new());
    for ((writer, listed), span) in files.zip(&draft.file_spans).chain(dirs.zip(&draft.dir_spans)) {
        writers.extend(writer.iter().map(|name| (name.as_str(), span)));
        readers.extend(listed.iter().map(|name| (name.as_str(), span)));
    }
    let pollers = pipeline.files.iter().flat_map(|rule| &rule.poll).map(String::as_str);
    let in_rules: BTreeSet<&str> =
        writers.keys().chain(readers.keys()).copied().chain(pollers).collect();
    for (name, span) in &draft.step_spans {
        if !in_rules.contains(name.as_str()) {
            let fix = closest(name, in_rules.iter().copied())
                .map(|meant| format!("; did you mean {meant:?}?"));
            findings
                .warn(span, format!("no rule names the step {name:?}{}", fix.unwrap_or_default()));
        }
    }
    // A slip in a middle step's name cuts the graph: one spelling only reads, the other writes.
    let letters = |name: &str| name.replace(|char: char| char.is_ascii_digit(), "");
    for (&reader, span) in readers.iter().filter(|(name, _)| !writers.contains_key(*name)) {
        if let Some(writer) = closest(reader, writers.keys().copied())
            && reader.len() > 3
            && letters(reader) != letters(writer)
            && graph.chain(reader, writer).is_none()
        {
            findings
                .warn(span, format!("the step {reader:?} only reads; did you mean {writer:?}?"));
        }
    }
}
