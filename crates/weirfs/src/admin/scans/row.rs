//! One scan's state, its times and its cause. `weir progress --json` prints it as it is, and `weir down`
//! stores it, so a field that is added needs a default.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use weir_core::{Last, Scan, ScanRow, Stage};

use super::{Limits, Reading, Unfired};
use crate::admin::Overview;
use crate::text;

#[derive(Serialize, Deserialize)]
pub struct Row {
    pub path: String,
    pub state: State,
    pub short: bool,
    pub late: bool,
    pub removed: bool,
    pub members: u64,
    pub wanted: Option<u64>,
    /// In seconds since the Unix epoch, like the next.
    pub last_input_at: Option<f64>,
    pub fired_at: Option<f64>,
    /// From its last input, like the next.
    pub seconds_to_firing: Option<f64>,
    pub seconds_to_result: Option<f64>,
    pub last_member: Option<Leg>,
    pub last_result: Option<Leg>,
    /// Why it is late, short, stuck or failed. It is escaped already.
    pub cause: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Empty,
    Filling,
    /// It has not fired, and nothing will bring what it lacks.
    Stuck,
    /// No reader has come to it yet.
    Fired,
    /// Readers are at work, or some have finished and others are still to come.
    Reading,
    Done,
    /// It is a store that has failed, or a member has since it fired, or a reader has, and no retry has succeeded.
    Failed,
}

/// Where the time of the last member or the last reader went.
#[derive(Serialize, Deserialize)]
pub struct Leg {
    /// The member's name, or the reader's step.
    pub name: String,
    pub node: String,
    /// The node of a member's second copy.
    pub second: Option<String>,
    pub retry: bool,
    /// In seconds since the Unix epoch.
    pub from: f64,
    /// By the first of each stage's [words](stage_words).
    pub seconds: BTreeMap<String, f64>,
}

/// A stage's name, and what follows its length in a sentence.
pub fn stage_words(stage: Stage) -> [&'static str; 2] {
    match stage {
        Stage::Start => ["start", "until its task began"],
        Stage::Input => ["input", "waiting for input"],
        Stage::Room => ["room", "waiting for room"],
        Stage::Cluster => ["cluster", "waiting for the catalog or a lock"],
        Stage::Program => ["program", "in its program"],
        Stage::Copy => ["copy", "waiting for its second copy"],
        Stage::Success => ["success", "waiting for its success to be logged"],
    }
}

/// With two digits at least.
pub fn seconds(seconds: f64) -> String {
    match seconds.max(0.0) {
        ..1.0 => format!("{:.0} ms", seconds.max(0.0) * 1000.0),
        ..120.0 => format!("{seconds:.1} s"),
        _ => text::span(Duration::from_secs(seconds as u64)).to_string(),
    }
}

fn from_ns(ns: i64) -> f64 {
    (ns / 1_000_000) as f64 / 1000.0
}

/// From its last input to its firing, and from that to its result. The hosts' clocks may differ.
pub(super) fn legs_ns(scan: &Scan) -> [Option<i64>; 2] {
    let known = |ns: i64| Some(ns).filter(|&ns| ns > 0);
    let (input, fired) = (known(scan.input_ns), scan.fired_ns.and_then(known));
    let result = scan.result.as_ref().map(|it| it.passage.end_ns());
    [(input, fired), (fired, result)].map(|(from, to)| Some(to?.saturating_sub(from?).max(0)))
}

impl Row {
    pub(super) fn of(
        row: &ScanRow,
        overview: &Overview,
        (Limits(limits), most): (Limits, Option<Duration>),
        now_ns: i64,
    ) -> Self {
        let (scan, (state, trouble)) = (&row.scan, state(row, overview, now_ns));
        let [to_firing, to_result] = legs_ns(scan);
        let fired_ns = scan.fired_ns.filter(|&ns| ns > 0);
        let to_result = to_result.filter(|_| state == State::Done);
        let is_under_way = matches!(state, State::Fired | State::Reading) && !scan.is_gone;
        let so_far = to_result.or(fired_ns.filter(|_| is_under_way).map(|ns| now_ns - ns));
        let took = [to_firing, so_far];
        let is_late = match most {
            Some(most) => [took.iter().flatten().sum::<i64>() > most.as_nanos() as i64; 2],
            None => [0, 1].map(|leg| limits[leg].is_some() && took[leg] > limits[leg]),
        };
        let mut row = Self {
            path: String::from_utf8_lossy(&scan.path).into(),
            state,
            short: scan.is_incomplete(),
            late: is_late.contains(&true),
            removed: scan.is_gone,
            members: scan.members,
            wanted: scan.wanted,
            last_input_at: Some(scan.input_ns).filter(|&ns| ns > 0).map(from_ns),
            fired_at: fired_ns.map(from_ns),
            seconds_to_firing: to_firing.map(from_ns),
            seconds_to_result: to_firing.zip(to_result).map(|(a, b)| from_ns(a + b)),
            last_member: scan.last.as_ref().map(|last| Leg::of(last, overview)),
            last_result: scan.result.as_ref().map(|last| Leg::of(last, overview)),
            cause: shortage(row),
        };
        let causes = [
            trouble,
            row.cause.take(),
            // Its deadline has been waited for.
            row.firing_words().filter(|_| is_late[0] && !scan.is_short),
            so_far.filter(|_| is_late[1]).map(|ns| row.result_words(scan, overview, ns)),
        ];
        row.cause = Some(causes.into_iter().flatten().join("; ")).filter(|it| !it.is_empty());
        row
    }

    fn firing_words(&self) -> Option<String> {
        let last = self.last_member.as_ref()?;
        let idle = self.fired_at? - last.from - last.total();
        Some(match idle > last.total() {
            true => format!("its rule was met {} after its last member", seconds(idle)),
            false => format!("its last member was {last}"),
        })
    }

    fn result_words(&self, scan: &Scan, overview: &Overview, lasted_ns: i64) -> String {
        let lasted = seconds(from_ns(lasted_ns));
        match (self.state, &self.last_result) {
            (State::Done, Some(last)) => {
                let idle = last.from - self.fired_at.unwrap_or(last.from);
                match idle > last.total() {
                    true => format!(
                        "its last reader, {} on {}, came {} after the firing",
                        text::safe(&last.name),
                        last.node,
                        seconds(idle)
                    ),
                    false => format!("its last reader was {last}"),
                }
            }
            (State::Reading, _) => {
                let readers = Reading { scan, overview };
                let nodes = Some(text::some_of(readers.nodes())).filter(|it| !it.is_empty());
                let nodes = nodes.map(|it| format!("it is still read on {it}"));
                let left = nodes.into_iter().chain(readers.still_to_come()).join(", and ");
                format!("{lasted} after the firing, {left}")
            }
            _ => format!("no reader has come in the {lasted} since the firing"),
        }
    }

    /// Its state, and whether it is short, late, or removed though it is not done.
    pub fn words(&self) -> String {
        let is_abandoned = self.removed && self.state != State::Done;
        let flags = [(self.short, ", short"), (self.late, ", late"), (is_abandoned, ", removed")];
        let flags = flags.into_iter().filter_map(|(is_so, word)| is_so.then_some(word));
        format!("{:?}", self.state).to_lowercase() + &flags.collect::<String>()
    }

    pub fn shown_path(&self) -> String {
        crate::paths::show(&self.path[..].into())
    }

    pub fn cells(&self) -> Vec<String> {
        let of = self.wanted.map_or(String::new(), |wanted| format!(" of {wanted}"));
        let last = self.last_member.as_ref();
        let cells = [
            Some(self.shown_path()),
            Some(self.words()),
            Some(format!("{}{of}", self.members)),
            self.seconds_to_firing.map(seconds),
            self.seconds_to_result.map(seconds),
            last.map(|it| format!("{} on {}", text::safe(&it.name), it.node)),
            Some(self.cause.clone().unwrap_or_default()),
        ];
        cells.map(|cell| cell.unwrap_or("-".into())).into()
    }
}

fn shortage(row: &ScanRow) -> Option<String> {
    let Scan { is_short, marked, members, wanted, .. } = row.scan;
    match &row.mark {
        Some(mark) => Some(text::printable(&mark.to_string())),
        None if is_short => Some(format!("it fired with {members} of {} files", wanted?)),
        None => (marked > 0).then(|| format!("{} incomplete", text::count(marked, "member"))),
    }
}

/// With the cause, if it is stuck or has failed.
fn state(row: &ScanRow, overview: &Overview, now_ns: i64) -> (State, Option<String>) {
    let scan = &row.scan;
    if let Some(failure) = row.info.as_ref().and_then(|info| info.store_failure()) {
        return (State::Failed, Some(text::printable(&failure.cause)));
    }
    if let Some(unfired) = Unfired::of(row, overview, now_ns) {
        return match overview.holdup_of(&unfired) {
            _ if !unfired.info.is_begun() => (State::Empty, None),
            Some(cause) => (State::Stuck, Some(format!("it {}, and {cause}", unfired.wait()))),
            None => (State::Filling, None),
        };
    }
    let readers = Reading { scan, overview };
    let (state, cause) = match readers.failure() {
        _ if readers.nodes().next().is_some() => (State::Reading, None),
        Some(cause) => (State::Failed, Some(cause)),
        None if !scan.has_readers => (State::Done, None),
        None if scan.result.is_none() => (State::Fired, None),
        None if readers.still_to_come().is_some() => (State::Reading, None),
        None => (State::Done, None),
    };
    let flaw = match &row.info {
        Some(info) if info.tally.failed > 0 => {
            format!("{} failed since it fired", text::count(info.tally.failed, "member"))
        }
        // Members may be cleared away once the result is made.
        Some(_) if state != State::Done || scan.result.is_none() => {
            "it has lost members since it fired".into()
        }
        _ => return (state, cause),
    };
    (State::Failed, Some(flaw))
}

impl Leg {
    fn of(last: &Last, overview: &Overview) -> Self {
        let spent = |stage| (stage_words(stage)[0], last.passage.spent_ms(stage));
        let spent = Stage::ALL.map(spent).into_iter().filter(|it| it.1 > 0);
        Self {
            name: String::from_utf8_lossy(&last.name).into(),
            node: overview.name_of(last.node),
            second: last.second.map(|node| overview.name_of(node)),
            retry: last.passage.is_retry,
            from: from_ns(last.passage.from_ns),
            seconds: spent.map(|(word, ms)| (word.into(), f64::from(ms) / 1000.0)).collect(),
        }
    }

    pub fn spent(&self, stage: Stage) -> f64 {
        self.seconds.get(stage_words(stage)[0]).copied().unwrap_or(0.0)
    }

    pub fn total(&self) -> f64 {
        self.seconds.values().sum()
    }
}

impl std::fmt::Display for Leg {
    /// With the stages that have taken a tenth of its time.
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let retry = if self.retry { ", in a retry" } else { "" };
        write!(f, "{} on {}{retry}", text::safe(&self.name), self.node)?;
        let stages = Stage::ALL.into_iter().filter(|&it| self.spent(it) > self.total() / 10.0);
        let stages = stages.sorted_by(|&a, &b| self.spent(b).total_cmp(&self.spent(a)));
        stages.enumerate().try_for_each(|(nth, stage)| {
            let (mark, spent) = (if nth == 0 { ':' } else { ',' }, seconds(self.spent(stage)));
            write!(f, "{mark} {spent} {}", stage_words(stage)[1])?;
            let second = self.second.as_ref().filter(|_| stage == Stage::Copy);
            second.map_or(Ok(()), |node| write!(f, " on {node}"))
        })
    }
}
