//! From the nodes' records to what happened in the night.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use weir_core::GenId;
use weir_mount::FileEvent;

use crate::admin::Wanted;
use crate::server::record::{Event, FORMAT, Line};
use crate::text;

const NO_STEP: &str = "(no step)";
const CUT_SHORT: &str = "its server stopped or died, and recorded no end for it";

/// Nanoseconds since the Unix epoch.
pub type Span = Range<i64>;

/// A task, or one attempt at a file.
#[derive(Clone)]
pub struct Run {
    pub node: Arc<str>,
    /// It lasts until the report if it has no `outcome`.
    pub span: Span,
    pub outcome: Option<Result<(), String>>,
}

struct Task {
    run: Run,
    step: String,
    waited_ns: i64,
    inputs: Vec<GenId>,
}

#[derive(Clone)]
pub struct File {
    pub run: Run,
    pub path: String,
    pub bytes: u64,
    task: u64,
}

pub struct Stall {
    pub node: Arc<str>,
    pub span: Span,
    pub path: String,
    pub wanted: Wanted,
    task: u64,
}

/// A file or a task that failed.
pub struct Mishap {
    pub at_ns: i64,
    pub file: Option<GenId>,
    pub what: String,
    pub step: String,
    pub node: String,
    pub cause: String,
}

#[derive(Default)]
pub struct Gathered {
    /// Sentences on what the records lack, or cannot hold yet.
    pub gaps: Vec<String>,
    tasks: HashMap<u64, Task>,
    /// Ids start again when a cluster is discarded, so one may come up twice.
    files: Vec<(GenId, File)>,
    stalls: Vec<Stall>,
    /// When the files were discarded, or every step was reset.
    fresh_starts_ns: Vec<i64>,
    /// The last event of each server that did not stop in order.
    crashes: Vec<(i64, Arc<str>)>,
}

#[derive(Default)]
pub struct Step {
    pub tasks: Vec<Run>,
    pub files: Vec<File>,
    pub stalls: Vec<Stall>,
    waited_ns: i64,
}

pub struct Night {
    pub span: Span,
    /// In the order in which they began to write.
    pub steps: Vec<(String, Step)>,
    /// The last file to commit, after the input that it got last, and so on back. Each has its step.
    pub chain: Vec<(String, File)>,
    pub mishaps: Vec<Mishap>,
    pub gaps: Vec<String>,
}

/// What one server process has begun and not ended.
#[derive(Default)]
struct Open {
    /// Set until it has stopped in order.
    node: Option<Arc<str>>,
    tasks: HashMap<u64, Task>,
    files: HashMap<GenId, File>,
}

impl Gathered {
    pub fn add(&mut self, name: &str, record: &[u8], is_running: bool) {
        let (node, mut open) = (Arc::<str>::from(name), Open::default());
        let (mut last_ns, mut skipped) = (0, 0);
        for line in record.split(|byte| *byte == b'\n').filter(|line| !line.is_empty()) {
            let Ok(Line { format: FORMAT, at_ns, event }) = serde_json::from_slice(line) else {
                skipped += 1;
                continue;
            };
            match event {
                Event::Started => self.close(&mut open, Some(last_ns)),
                _ if last_ns == 0 => self.gaps.push(format!(
                    "The record of {name} is full, and goes back only to {}.",
                    text::moment(at_ns)
                )),
                _ => {}
            }
            last_ns = at_ns.max(1);
            match event {
                Event::Dropped { events } => skipped += events,
                event => self.apply(
                    &mut open,
                    Run { node: node.clone(), span: last_ns..last_ns, outcome: None },
                    event,
                ),
            }
        }
        self.close(&mut open, (!is_running).then_some(last_ns));
        if skipped > 0 {
            let skipped = text::count(skipped, "event");
            self.gaps.push(format!("The record of {name} lacks {skipped}: not written, damaged, or in another release's format."));
        }
    }

    /// `now` is a run that begins with the event.
    fn apply(&mut self, open: &mut Open, now: Run, event: Event) {
        let at_ns = now.span.start;
        match event {
            Event::Started => open.node = Some(now.node),
            Event::Stopped { discard } => {
                open.node = None;
                self.fresh_starts_ns.extend(discard.then_some(at_ns));
            }
            Event::Reset => self.fresh_starts_ns.push(at_ns),
            Event::Dropped { .. } => {}
            Event::TaskBegan { task, step } => {
                open.tasks.insert(task, Task { run: now, step, waited_ns: 0, inputs: Vec::new() });
            }
            Event::TaskWaited { task, lasted_ns } => {
                open.tasks.entry(task).and_modify(|task| task.waited_ns += lasted_ns);
            }
            Event::File(FileEvent::Opened { file, task }) => {
                open.tasks.entry(task).and_modify(|task| task.inputs.push(file));
            }
            Event::TaskEnded { task: id, failure } => {
                if let Some(task) = open.tasks.remove(&id) {
                    self.tasks.insert(id, Task { run: task.run.ended(at_ns, failure), ..task });
                }
            }
            Event::File(FileEvent::Created { file, path, task }) => {
                open.files.insert(file, File { run: now, path, bytes: 0, task });
            }
            Event::File(FileEvent::Ended { file, path, bytes, failure }) => {
                let (run, task) =
                    open.files.remove(&file).map_or((now, 0), |file| (file.run, file.task));
                self.files.push((file, File { run: run.ended(at_ns, failure), path, bytes, task }));
            }
            Event::Stalled { path, task, wanted, lasted_ns } => {
                self.stalls.push(Stall {
                    node: now.node,
                    span: at_ns - lasted_ns..at_ns,
                    path,
                    wanted,
                    task,
                });
            }
        }
    }

    /// `died_ns` is the time of the server's last event, unless it still runs.
    fn close(&mut self, open: &mut Open, died_ns: Option<i64>) {
        self.crashes.extend(died_ns.zip(open.node.take()));
        let end = |run: Run| match died_ns {
            Some(at_ns) => run.ended(at_ns, Some(CUT_SHORT.into())),
            None => run,
        };
        self.tasks
            .extend(open.tasks.drain().map(|(id, task)| (id, Task { run: end(task.run), ..task })));
        self.files
            .extend(open.files.drain().map(|(id, file)| (id, File { run: end(file.run), ..file })));
    }

    /// `failed` is what the catalog says of files that are failed now.
    pub fn finish(mut self, since_ns: i64, now_ns: i64, failed: Vec<Mishap>) -> Night {
        let last_start_ns = self.runs().map(|run| run.span.start).max().unwrap_or(0);
        let earlier = self.fresh_starts_ns.iter().filter(|at_ns| **at_ns < last_start_ns);
        let since_ns = earlier.fold(since_ns, |since_ns, at_ns| since_ns.max(*at_ns));
        for run in self.runs().filter(|run| run.outcome.is_none()) {
            run.span.end = now_ns.max(run.span.start);
        }
        for (at_ns, node) in self.crashes.iter().filter(|(at_ns, _)| *at_ns >= since_ns) {
            let moment = text::moment(*at_ns);
            self.gaps.push(format!("The server of {node} died or fell silent after {moment}."));
        }
        self.tasks.retain(|_, task| task.run.span.end >= since_ns);
        self.files.retain(|(_, file)| file.run.span.end >= since_ns);
        self.stalls.retain(|stall| stall.span.end >= since_ns);
        let spans = self.runs().map(|run| run.span.clone());
        let span = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        let (chain, mishaps) = (self.chain(), self.mishaps(failed));
        let mut steps = BTreeMap::<String, Step>::new();
        for (_, file) in std::mem::take(&mut self.files) {
            steps.entry(self.step_of(file.task)).or_default().files.push(file);
        }
        for stall in std::mem::take(&mut self.stalls) {
            steps.entry(self.step_of(stall.task)).or_default().stalls.push(stall);
        }
        for task in self.tasks.into_values() {
            let step = steps.entry(task.step).or_default();
            step.waited_ns += task.waited_ns.min(length(&task.run.span));
            step.tasks.push(task.run);
        }
        let mut steps = Vec::from_iter(steps);
        steps.sort_by_cached_key(|(_, step)| {
            step.files.iter().map(|file| file.run.span.end).min().unwrap_or(i64::MAX)
        });
        Night { span, steps, chain, mishaps, gaps: self.gaps }
    }

    fn runs(&mut self) -> impl Iterator<Item = &mut Run> {
        let files = self.files.iter_mut().map(|(_, file)| &mut file.run);
        self.tasks.values_mut().map(|task| &mut task.run).chain(files)
    }

    fn step_of(&self, task: u64) -> String {
        self.tasks.get(&task).map_or(NO_STEP, |task| &task.step).into()
    }

    fn chain(&self) -> Vec<(String, File)> {
        let committed = self.files.iter().filter(|(_, file)| file.run.outcome == Some(Ok(())));
        let mut unused: HashMap<GenId, &File> = committed.map(|(id, file)| (*id, file)).collect();
        let mut candidates: Vec<GenId> = unused.keys().copied().collect();
        let (mut chain, mut before_ns) = (Vec::new(), i64::MAX);
        loop {
            let ends = candidates.iter().filter_map(|id| Some((unused.get(id)?.run.span.end, *id)));
            let latest = ends.filter(|(end_ns, _)| *end_ns <= before_ns).max();
            let Some(file) = latest.and_then(|(_, id)| unused.remove(&id)) else { break };
            chain.push((self.step_of(file.task), file.clone()));
            candidates =
                self.tasks.get(&file.task).map(|task| task.inputs.clone()).unwrap_or_default();
            before_ns = file.run.span.end;
        }
        chain.reverse();
        chain
    }

    fn mishaps(&self, failed: Vec<Mishap>) -> Vec<Mishap> {
        let mut failed: HashMap<_, _> =
            failed.into_iter().map(|mishap| (mishap.file, mishap)).collect();
        let mishap = |run: &Run, file, what: &str, task| {
            let cause = run.outcome.clone()?.err()?;
            let (step, node) = (self.step_of(task), run.node.to_string());
            Some(Mishap { at_ns: run.span.end, file, what: what.into(), step, node, cause })
        };
        let files = self
            .files
            .iter()
            .filter_map(|(id, file)| mishap(&file.run, Some(*id), &file.path, file.task));
        let as_the_catalog_says = |mishap: Mishap| match failed.remove(&mishap.file) {
            Some(logged) => Mishap { step: mishap.step, ..logged },
            None => mishap,
        };
        let mut all: Vec<_> = files.map(as_the_catalog_says).collect();
        all.extend(failed.into_values());
        all.extend(
            self.tasks.iter().filter_map(|(id, task)| mishap(&task.run, None, "a task", *id)),
        );
        all.sort_by_key(|mishap| mishap.at_ns);
        all
    }
}

impl Run {
    fn ended(self, at_ns: i64, failure: Option<String>) -> Self {
        let span = self.span.start..at_ns.max(self.span.start);
        Self { span, outcome: Some(failure.map_or(Ok(()), Err)), ..self }
    }
}

impl Step {
    /// For how long at least one of its tasks ran.
    pub fn running_ns(&self) -> i64 {
        let mut spans: Vec<_> =
            self.tasks.iter().map(|task| (task.span.start, task.span.end)).collect();
        spans.sort_unstable();
        let add = |(total, covered): (i64, i64), (start, end): (i64, i64)| {
            (total + (end - start.max(covered)).max(0), end.max(covered))
        };
        spans.into_iter().fold((0, 0), add).0
    }

    /// The part of its tasks' time for which they were blocked on their inputs.
    pub fn waiting_share(&self) -> f64 {
        self.waited_ns as f64
            / self.tasks.iter().map(|task| length(&task.span)).sum::<i64>().max(1) as f64
    }

    /// How long it would have taken with its inputs ready.
    pub fn working_ns(&self) -> i64 {
        (self.running_ns() as f64 * (1.0 - self.waiting_share())) as i64
    }
}

impl Night {
    /// The steps' working times end to end, less the time for which any task ran.
    pub fn saved_ns(&self) -> i64 {
        let tasks = self.steps.iter().flat_map(|(_, step)| step.tasks.clone()).collect();
        let staged_ns: i64 = self.steps.iter().map(|(_, step)| step.working_ns()).sum();
        (staged_ns - Step { tasks, ..Step::default() }.running_ns()).max(0)
    }
}

pub fn duration(ns: i64) -> String {
    crate::admin::scans::seconds((ns / 1_000_000) as f64 / 1000.0)
}

pub fn length(span: &Span) -> i64 {
    span.end - span.start
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;

    fn id(serial: u64) -> GenId {
        GenId { home: Incarnation(1), serial }
    }

    fn record(events: Vec<(i64, Event)>) -> Vec<u8> {
        let line =
            |(at_ns, event)| crate::task::to_line(&Line { format: FORMAT, at_ns, event }).unwrap();
        events.into_iter().flat_map(line).collect()
    }

    /// A task that reads `inputs` and writes one file of its own number.
    fn task(
        task: u64,
        step: &str,
        span: Span,
        lasted_ns: i64,
        inputs: &[u64],
    ) -> Vec<(i64, Event)> {
        let (file, path) = (id(task), format!("file{task}"));
        let mut events = vec![(span.start, Event::TaskBegan { task, step: step.into() })];
        events.extend(
            inputs.iter().map(|input| {
                (span.start, Event::File(FileEvent::Opened { file: id(*input), task }))
            }),
        );
        events.extend([
            (span.start, Event::File(FileEvent::Created { file, path: path.clone(), task })),
            (span.end, Event::File(FileEvent::Ended { file, path, bytes: 1, failure: None })),
            (span.end, Event::TaskWaited { task, lasted_ns }),
            (span.end, Event::TaskEnded { task, failure: None }),
        ]);
        events
    }

    fn night(parts: Vec<Vec<(i64, Event)>>, tail: &[u8]) -> Night {
        let events = [(1, Event::Started)].into_iter().chain(parts.into_iter().flatten());
        let mut gathered = Gathered::default();
        gathered.add("n1", &[&record(events.collect()), tail].concat(), false);
        gathered.finish(0, 10_000, Vec::new())
    }

    #[test]
    fn waiting_is_not_counted_as_time_saved_and_the_chain_takes_the_last_input() {
        let night = night(
            vec![
                task(1, "ingest", 100..150, 0, &[]),
                task(2, "ingest", 100..200, 0, &[]),
                task(3, "image", 100..220, 60, &[2, 1]),
                task(4, "image", 1000..1000, 0, &[3]),
            ],
            b"",
        );
        assert_eq!(night.saved_ns(), 100 + 60 - 120);
        let chain: Vec<_> = night.chain.iter().map(|(_, file)| &file.path).collect();
        assert_eq!(chain, ["file2", "file3", "file4"]);
        assert!(night.mishaps.is_empty());
    }

    #[test]
    fn events_of_files_are_spelt_as_in_format_1() {
        let file = serde_json::to_string(&id(2)).unwrap();
        let line =
            format!(r#"{{"format":1,"at_ns":5,"event":{{"opened":{{"file":{file},"task":7}}}}}}"#);
        let read: Line = serde_json::from_str(&line).unwrap();
        assert!(matches!(read.event, Event::File(FileEvent::Opened { task: 7, .. })));
        assert_eq!(serde_json::to_string(&read).unwrap(), line);
    }

    #[test]
    fn a_discard_ends_a_night_and_a_restart_ends_what_was_open() {
        let discard = || vec![(300, Event::Stopped { discard: true }), (310, Event::Started)];
        assert_eq!(night(vec![task(1, "old", 100..200, 0, &[]), discard()], b"").steps[0].0, "old");
        let mut unfinished = task(2, "new", 400..500, 0, &[]);
        unfinished.truncate(2);
        let parts = vec![
            task(1, "old", 100..200, 0, &[]),
            discard(),
            unfinished,
            vec![(900, Event::Started)],
        ];
        let night = night(parts, b"{\"format\":2,\"at_ns\":950,\"event\":\"started\"}\n{\"form");
        assert_eq!((night.steps.len(), night.span), (1, 400..400));
        assert_eq!(
            Vec::from_iter(night.mishaps.iter().map(|mishap| &mishap.cause)),
            [CUT_SHORT; 2]
        );
        assert!(night.gaps[0].contains("lacks 2 events") && night.gaps[1].contains("n1 died"));
    }
}
