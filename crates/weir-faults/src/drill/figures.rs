//! What each fault of a record cost the nodes that it spared.

use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;

use crate::check::{Call, Handle, History, NEVER, clock};
use crate::record::{Fault, Op};
use crate::rules::Step;

/// Faults that begin within this of each other are one, as when a rack is lost.
const TOGETHER_NS: i64 = 2_000_000_000;
/// A node's return is felt for this long after the cluster is healthy, while it catches up.
const AFTERMATH_NS: i64 = 5_000_000_000;

struct Period<'a> {
    title: String,
    from_ns: i64,
    to_ns: i64,
    broken: Vec<&'a str>,
}

/// A scan that was imaged.
#[derive(Default)]
struct Scan<'a> {
    /// Of every attempt to write or image it.
    nodes: Vec<&'a str>,
    began_ns: i64,
    written_ns: i64,
    imaged_ns: i64,
}

/// A row for each fault, one for its node's return, and two for the time before and between.
pub fn table(history: &History) -> String {
    let periods = periods(history);
    let period_of = |from_ns: i64, to_ns: i64| {
        periods.iter().position(|period| period.from_ns <= to_ns && from_ns <= period.to_ns)
    };
    // A call that spans a fault and its node's return is that node's in both.
    let is_spared = |node: &str, from_ns: i64, to_ns: i64| {
        let mut felt = periods.iter().filter(|it| it.from_ns <= to_ns && from_ns <= it.to_ns);
        felt.all(|period| !period.broken.contains(&node))
    };
    let mut calls: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for handle in history.handles.values().filter(|handle| is_recording(history, handle)) {
        let task = history.task_of(handle);
        if is_spared(&task.node, task.launched_ns, task.exited_ns()) {
            for call in &handle.calls {
                let period = period_of(call.began_ns, call.ended_ns);
                calls.entry(period).or_default().push((handle, call));
            }
        }
    }
    let mut delays: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for Scan { nodes, began_ns, written_ns, imaged_ns } in scans(history).into_values() {
        if imaged_ns > 0 && nodes.iter().all(|node| is_spared(node, began_ns, imaged_ns)) {
            delays.entry(period_of(began_ns, imaged_ns)).or_default().push(imaged_ns - written_ns);
        }
    }
    let mut text = format!(
        "{:46}{:>28}{:>28}\n{:46}{:>10}{:>9}{:>9}{:>10}{:>9}{:>9}  The longest call\n",
        "",
        "Healthy writers' calls, ms",
        "Last writer to image, ms",
        "",
        "count",
        "p99",
        "most",
        "scans",
        "median",
        "most"
    );
    for (period, mut calls) in calls {
        let length = |(_, call): &(&Handle, &Call)| call.ended_ns - call.began_ns;
        calls.sort_by_key(length);
        let lengths: Vec<_> = calls.iter().map(length).collect();
        let mut delays = delays.remove(&period).unwrap_or_default();
        delays.sort();
        let title = period.map_or("Between faults", |period| &periods[period].title);
        let (calls_ms, delays_ms) = (columns(&lengths, 0.99), columns(&delays, 0.5));
        let (handle, call) = calls[calls.len() - 1];
        let (node, began) = (&history.task_of(handle).node, clock(call.began_ns));
        let longest = format!("{:?} of {} on {node} at {began}", call.op, handle.path);
        let _ = writeln!(text, "{title:46}{calls_ms}{delays_ms}  {longest}");
    }
    text
}

fn columns(sorted_ns: &[i64], share: f64) -> String {
    let pick = |share: f64| {
        let place = (sorted_ns.len().saturating_sub(1) as f64 * share) as usize;
        sorted_ns.get(place).map_or(0, |ns| ns / 1_000_000)
    };
    format!("{:10}{:9}{:9}", sorted_ns.len(), pick(share), pick(1.0))
}

fn is_recording(history: &History, handle: &Handle) -> bool {
    history.task_of(handle).step == Step::Ingest && handle.path.contains("/scan-")
}

fn periods(history: &History) -> Vec<Period<'_>> {
    let mut troubles: Vec<_> = history.troubles.iter().collect();
    troubles.sort_by_key(|trouble| trouble.since_ns);
    let mut periods = Vec::<Period>::new();
    for group in troubles.chunk_by(|one, next| next.since_ns - one.since_ns < TOGETHER_NS) {
        let broken: Vec<_> = group.iter().map(|trouble| trouble.node.as_str()).collect();
        let (fault, from_ns) = (group[0].fault, group[0].since_ns);
        let healed_ns = group.iter().map(|trouble| trouble.healed_ns).min().unwrap_or(NEVER);
        let calm_ns = group.iter().map(|trouble| trouble.calm_ns).max().unwrap_or(NEVER);
        let over_ns = if fault == Fault::Harmless { healed_ns } else { calm_ns };
        let title = format!("{} {fault:?} {}", &clock(from_ns)[..8], broken.join(" "));
        periods.push(Period { title, from_ns, to_ns: healed_ns, broken: broken.clone() });
        let (title, to_ns) = ("         and back".to_owned(), over_ns.saturating_add(AFTERMATH_NS));
        periods.push(Period { title, from_ns: healed_ns, to_ns, broken });
    }
    // It comes last, so that a call which runs into the first fault is that fault's.
    let (title, to_ns) =
        ("Before any fault".to_owned(), periods.first().map_or(NEVER, |it| it.from_ns));
    periods.push(Period { title, from_ns: 0, to_ns, broken: Vec::new() });
    periods
}

fn scans(history: &History) -> HashMap<&str, Scan<'_>> {
    let mut scans: HashMap<_, Scan> = HashMap::new();
    for handle in history.handles.values() {
        let task = history.task_of(handle);
        let Some(first) = handle.calls.first() else { continue };
        let folder = match (first.op, handle.path.rsplit_once('/')) {
            (Op::Create, Some((folder, _))) if is_recording(history, handle) => folder,
            (Op::MakeFolder | Op::List, _) => &handle.path,
            _ => continue,
        };
        let scan = scans.entry(folder).or_insert(Scan { began_ns: NEVER, ..Scan::default() });
        scan.nodes.push(&task.node);
        scan.began_ns = scan.began_ns.min(task.launched_ns);
        match (first.op, task.quit) {
            (Op::Create, Some((quit_ns, 0, _))) => scan.written_ns = scan.written_ns.max(quit_ns),
            (Op::List, Some((quit_ns, 0, _))) => scan.imaged_ns = quit_ns,
            _ => {}
        }
    }
    scans
}
