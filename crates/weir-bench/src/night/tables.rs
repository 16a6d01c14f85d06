//! Where a night's time went, from its hosts' outcomes.

use std::collections::{BTreeMap, HashMap};

use weir_telescope::observatory::{Record, Stage, Step};

use super::outcome::{Outcome, Run};
use super::plan::Plan;
use super::samples::Sample;
use crate::report::Table;

const WEIR: &str = "weir";
const LIMIT: &str = "plain TCP";
/// Of a longer night, only the slowest scans are listed.
const MOST_SCANS: usize = 12;
const MOST_ERRORS: usize = 10;
/// How many of the slowest scans, and of each one's last ranks, are explained.
const MOST_EXPLAINED: usize = 3;

/// A moment that each task of a step comes to.
struct Phase(&'static str, Step, fn(&Record) -> i64);

const CLOSE: Phase = Phase("ingest closes", Step::Ingest, |record| record.ended_us);
const EOF: Phase = Phase("calibration has end-of-file", Step::Calibrate, |record| record.ended_us);
const CALIBRATED: Phase = Phase("it has closed", Step::Calibrate, |record| record.done_us);
const LISTING: Phase = Phase("a rank has its listing", Step::Rank, |record| record.opened_us);
const READ: Phase = Phase("it has read its files", Step::Rank, |record| record.ended_us);
const PLANE: Phase = Phase("it has closed its plane", Step::Rank, |record| record.done_us);
const PLANES: Phase = Phase("the sum has its listing", Step::Sum, |record| record.opened_us);
const IMAGE: Phase = Phase("it has closed the image", Step::Sum, |record| record.done_us);
const END: Phase = Phase("its weir run has ended", Step::Launcher, |record| record.done_us);

/// The night on all hosts, over plain TCP or on weir.
struct Night<'a> {
    name: &'static str,
    plan: &'a Plan,
    runs: BTreeMap<u32, &'a Run>,
    /// Those in which every file was made, from the quickest to the slowest.
    scans: Vec<Scan>,
}

struct Scan {
    number: u32,
    /// With their hosts. Of a chunk that was calibrated twice, the later.
    records: Vec<(u32, Record)>,
    last_close_us: i64,
}

/// The one at this share of `sorted`.
fn at<T: Copy>(sorted: &[T], share: f64) -> Option<T> {
    sorted.get(((sorted.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

fn seconds(us: i64) -> f64 {
    us as f64 / 1e6
}

impl Scan {
    fn of(&self, step: Step) -> impl Iterator<Item = &(u32, Record)> {
        self.records.iter().filter(move |(_, record)| record.step == step)
    }

    /// When each host had finished a phase, from the scan's last close, and which host. In order.
    fn finishes(&self, Phase(_, step, moment): &Phase) -> Vec<(i64, u32)> {
        let mut latest = HashMap::new();
        for (host, record) in self.of(*step) {
            let us = latest.entry(*host).or_insert(i64::MIN);
            *us = (moment(record) - self.last_close_us).max(*us);
        }
        let mut finishes: Vec<_> = latest.into_iter().map(|(host, us)| (us, host)).collect();
        finishes.sort();
        finishes
    }

    fn until_us(&self, phase: &Phase, share: f64) -> i64 {
        at(&self.finishes(phase), share).map_or(0, |(us, _)| us)
    }
}

impl<'a> Night<'a> {
    fn new(name: &'static str, outcomes: &'a [Outcome], run: fn(&Outcome) -> &Run) -> Self {
        let plan = &outcomes[0].plan;
        let runs: BTreeMap<_, _> = outcomes.iter().map(|it| (it.host, run(it))).collect();
        let of_host =
            |(&host, run): (&u32, &&'a Run)| run.records.iter().map(move |it| (host, *it));
        let mut all: Vec<_> = runs.iter().flat_map(of_host).collect();
        all.sort_by_key(|(_, it)| (it.scan, it.step as u8, it.index, -it.done_us));
        all.dedup_by_key(|(_, it)| (it.scan, it.step, it.index));
        let scans = all.chunk_by(|a, b| a.1.scan == b.1.scan).map(|records| {
            let closes = records.iter().filter(|(_, record)| record.step == Step::Ingest);
            let last_close_us = closes.map(|(_, record)| record.ended_us).max().unwrap_or(0);
            Scan { number: records[0].1.scan, records: records.to_vec(), last_close_us }
        });
        let (bands, ranks) = (plan.sky.bands, plan.sky.ranks);
        let wanted = [
            (Step::Ingest, bands),
            (Step::Calibrate, bands),
            (Step::Rank, ranks),
            (Step::Sum, plan.parts.into()),
        ];
        let is_whole =
            |scan: &Scan| wanted.iter().all(|(step, n)| scan.of(*step).count() == *n as usize);
        let mut scans: Vec<_> = scans.filter(is_whole).collect();
        scans.sort_by_cached_key(|scan| scan.until_us(&PLANE, 1.0));
        Self { name, plan, runs, scans }
    }

    fn typical_and_worst(&self) -> impl Iterator<Item = (&'static str, &Scan)> {
        let typical = self.scans.get(self.scans.len() / 2);
        let both = [("median", typical), ("worst", self.scans.last())];
        both.into_iter().filter_map(|(name, scan)| Some((name, scan?)))
    }

    /// How long after it was due a scan's last close came.
    fn lateness_us(&self, scan: &Scan) -> i64 {
        scan.last_close_us - self.plan.sky.start_us(scan.number + 1)
    }

    /// Raw and calibrated bytes together.
    fn written_bytes(&self) -> f64 {
        let records = self.scans.iter().flat_map(|scan| scan.of(Step::Ingest));
        let raw = records.map(|(_, it)| self.plan.sky.bytes(Stage::Raw.of(it.scan, it.index)));
        2.0 * raw.sum::<u64>() as f64
    }

    /// What all hosts used between two times. Namespaces each see the same machine's cores.
    fn used(&self, from_us: i64, to_us: i64) -> Sample {
        let each = self.runs.values().map(|run| Sample::between(&run.samples, from_us, to_us));
        let sum = each.fold(Sample::default(), |sum, one| sum.zip(one, |a, b| a + b));
        let sharers = if self.plan.names.is_none() { self.runs.len() as f64 } else { 1.0 };
        let Sample { server, sent, received, .. } = sum;
        Sample { server, sent, received, ..sum.zip(sum, |total, _| total / sharers) }
    }

    fn describe(&self, host: u32, from_us: i64, to_us: i64) -> String {
        let used = Sample::between(&self.runs[&host].samples, from_us, to_us);
        let [idle, stolen] =
            [used.idle, used.stolen].map(|ms| 100.0 * ms / used.all_cores().max(1.0));
        format!(
            "host {host} received {:.1} MB and sent {:.1}, its server took {:.0} ms, and its \
             machine was {idle:.0}% idle and {stolen:.0}% stolen",
            used.received / 1e6,
            used.sent / 1e6,
            used.server
        )
    }
}

pub fn of(outcomes: &[Outcome]) -> Vec<Table> {
    let nights =
        [Night::new(WEIR, outcomes, |it| &it.weir), Night::new(LIMIT, outcomes, |it| &it.limit)];
    let mut tables = vec![scans(&nights)];
    tables.extend(nights.iter().filter(|night| !night.scans.is_empty()).map(phases));
    tables.extend([requests(&nights), shares(&nights), last_ones(&nights[0])]);
    tables.push(headline(&nights, outcomes));
    tables
}

fn headline(nights: &[Night; 2], outcomes: &[Outcome]) -> Table {
    let plan = nights[0].plan;
    let (sky, hosts) = (&plan.sky, plan.hosts);
    let caption = format!(
        "{hosts} hosts, {} scans of {} s and {:.3} GB, {} {}{}, under weir {}, seed {}",
        sky.scans,
        seconds(sky.scan_us),
        f64::from(sky.bands) * sky.chunk_bytes as f64 / 1e9,
        sky.ranks,
        match (plan.parts, plan.unnamed) {
            (true, _) => "parts",
            (_, true) => "unnamed ranks",
            _ => "named ranks",
        },
        if sky.steady { " with steady bands" } else { "" },
        if plan.workers { "work" } else { "run" },
        sky.seed
    );
    let mut table = Table::new("Night", caption);
    for night in nights.iter().filter(|night| !night.scans.is_empty()) {
        let mut put = |row: &str, figure| table.put(row, night.name, figure);
        for (which, scan) in night.typical_and_worst() {
            put(
                &format!("last close to last plane, {which} scan, s"),
                seconds(scan.until_us(&PLANE, 1.0)),
            );
        }
        for (which, scan) in night.typical_and_worst().filter(|_| plan.parts) {
            let image_s = seconds(scan.until_us(&IMAGE, 1.0));
            put(&format!("last close to summed image, {which} scan, s"), image_s);
        }
        let from_end = |scan| night.lateness_us(scan) + scan.until_us(&PLANE, 1.0);
        let mut from_end: Vec<_> = night.scans.iter().map(from_end).collect();
        from_end.sort();
        for (which, place) in [("median", from_end.len() / 2), ("worst", from_end.len() - 1)] {
            put(&format!("scan's end to last plane, {which} scan, s"), seconds(from_end[place]));
        }
        let (used, written) = (night.used(0, i64::MAX), night.written_bytes());
        put("bytes on the links for each written", used.sent / written);
        put("CPU-s/GB written", used.busy * 1e6 / written);
        if night.name == WEIR {
            let total =
                |name: &str| outcomes.iter().filter_map(|it| it.metrics.get(name)).sum::<f64>();
            let files = night.scans.len() as f64 * f64::from(2 * sky.bands + sky.ranks);
            put("servers' CPU for each file, ms", used.server / files);
            put("file bytes sent for each written", total("sent_bytes") / written);
            put("bytes spilled for each written", total("disk_written_bytes") / written);
        }
    }
    table.put_ratios_of_columns("times the limit", WEIR, LIMIT);
    if let (Some(host), Some(scan)) = (plan.silent_host(), plan.silent_in) {
        table.note(format!("Host {host} fell silent in scan {scan}. Its metrics are not counted."));
    }
    let runs = nights.iter().flat_map(|night| night.runs.values());
    let error_ms = runs.map(|run| run.clock_error_us).max().unwrap_or(0) as f64 / 1e3;
    table.note(format!("No clock is out by more than {error_ms:.1} ms."));
    let warnings: usize = outcomes.iter().map(|outcome| outcome.warnings.len()).sum();
    table.note(format!("The outcomes hold {warnings} warnings of servers."));
    table.failures = failures(nights, outcomes);
    table
}

fn failures(nights: &[Night; 2], outcomes: &[Outcome]) -> Vec<String> {
    let (plan, mut failures) = (nights[0].plan, Vec::new());
    if outcomes.len() != plan.hosts as usize {
        failures.push(format!("only {} of {} hosts left an outcome", outcomes.len(), plan.hosts));
    }
    for (night, wanted) in nights.iter().zip([plan.sky.scans, plan.limit_scans]) {
        if night.scans.len() != wanted as usize {
            let (name, whole) = (night.name, night.scans.len());
            failures.push(format!("{name} imaged {whole} of {wanted} scans"));
        }
    }
    let mut errors: Vec<_> =
        outcomes.iter().flat_map(|it| it.errors.iter().map(|error| (it.host, error))).collect();
    errors.sort_by_key(|(_, error)| error.contains("host has left"));
    failures.extend(errors.iter().take(MOST_ERRORS).map(|(host, it)| format!("host {host}: {it}")));
    let more = errors.len().saturating_sub(MOST_ERRORS);
    failures.extend((more > 0).then(|| format!("{more} more errors are in the outcomes")));
    failures
}

fn scans(nights: &[Night; 2]) -> Table {
    let mut table = Table::new("Scans", "seconds from the last close until the last host");
    let mut listed: Vec<_> = nights[0].scans.iter().rev().take(MOST_SCANS).collect();
    listed.sort_by_key(|scan| scan.number);
    for scan in listed {
        let mut put = |column, us| table.put(&format!("scan {}", scan.number), column, seconds(us));
        put("that close was late by", nights[0].lateness_us(scan));
        put("end-of-file", scan.until_us(&EOF, 1.0));
        put("listing", scan.until_us(&LISTING, 1.0));
        put("90% of planes", scan.until_us(&PLANE, 0.9));
        put("plane", scan.until_us(&PLANE, 1.0));
        scan.of(Step::Sum).for_each(|_| put("image", scan.until_us(&IMAGE, 1.0)));
        if let Some(same) = nights[1].scans.iter().find(|it| it.number == scan.number) {
            put("plain TCP", same.until_us(&PLANE, 1.0));
            put("its close was late by", nights[1].lateness_us(same));
        }
    }
    table
}

fn phases(night: &Night) -> Table {
    let caption = "seconds from the last close until that many hosts had finished";
    let mut table = Table::new(format!("Phases on {}", night.name), caption);
    for (which, scan) in night.typical_and_worst() {
        for phase in [CLOSE, EOF, CALIBRATED, LISTING, READ, PLANE, END, PLANES, IMAGE] {
            let finishes = scan.finishes(&phase);
            for (part, share) in [("half", 0.5), ("90%", 0.9), ("last", 1.0)] {
                if let Some((us, _)) = at(&finishes, share) {
                    table.put(phase.0, &format!("{which}: {part}"), seconds(us));
                }
            }
        }
        table.note(format!("The {which} is scan {}.", scan.number));
    }
    table
}

fn requests(nights: &[Night; 2]) -> Table {
    type Request = (&'static str, Step, fn(&Record, i64) -> i64);
    let requests: [Request; 6] = [
        ("ingest's mkdir and create", Step::Ingest, |it, _| it.opened_us - it.began_us),
        ("a chunk's longest write", Step::Ingest, |it, _| it.longest_us),
        ("its close", Step::Ingest, |it, _| it.done_us - it.ended_us),
        ("close to remote end-of-file", Step::Calibrate, |it, close_us| it.ended_us - close_us),
        ("calibration's create", Step::Calibrate, |it, _| it.opened_us - it.began_us),
        ("making a plane", Step::Rank, |it, _| it.done_us - it.ended_us),
    ];
    let mut table = Table::new("Requests", "seconds for the typical one, and the slowest 1%");
    for (night, (row, step, time)) in nights.iter().flat_map(|it| requests.map(|one| (it, one))) {
        let mut times = Vec::new();
        for scan in &night.scans {
            let closes: Vec<_> = scan.of(Step::Ingest).map(|(_, it)| it.ended_us).collect();
            times.extend(scan.of(step).map(|(_, it)| time(it, closes[it.index as usize])));
        }
        times.sort();
        for (part, share) in [("p50", 0.5), ("p99", 0.99)] {
            if let Some(us) = at(&times, share) {
                table.put(row, &format!("{} {part}", night.name), seconds(us));
            }
        }
    }
    table
}

fn shares(nights: &[Night; 2]) -> Table {
    let mut table = Table::new("Cores", "percent of all of them, over all scans");
    for night in nights.iter().filter(|night| !night.scans.is_empty()) {
        let moments = night.scans.iter().map(|scan| {
            let [start_us, end_us] = [0, 1].map(|n| night.plan.sky.start_us(scan.number + n));
            let after = |phase| scan.last_close_us + scan.until_us(phase, 0.9);
            [start_us, end_us, after(&LISTING), after(&PLANE)]
        });
        let moments: Vec<_> = moments.collect();
        let spans = ["during a scan", "its end to 90% of listings", "then to 90% of planes"];
        for (index, span) in spans.iter().enumerate() {
            let each = moments.iter().map(|it| night.used(it[index], it[index + 1]));
            let used = each.fold(Sample::default(), |sum, one| sum.zip(one, |a, b| a + b));
            let span_us: i64 = moments.iter().map(|it| it[index + 1] - it[index]).sum();
            let row = format!("{}: {span}", night.name);
            for (column, ms) in [
                ("servers", used.server),
                ("programs and kernel", (used.busy - used.server).max(0.0)),
                ("disk", used.disk),
                ("stolen", used.stolen),
                ("idle", used.idle),
            ] {
                table.put(&row, column, 100.0 * ms / used.all_cores().max(1e-9));
            }
            let host_us = span_us.max(1) as f64 * night.runs.len() as f64;
            table.put(&row, "a host sends, MB/s", used.sent / host_us);
        }
    }
    table
}

fn last_ones(night: &Night) -> Table {
    let mut table = Table::new("The last ones", "in weir's slowest scans");
    let sky = &night.plan.sky;
    for scan in night.scans.iter().rev().take(MOST_EXPLAINED) {
        let (number, end_us) = (scan.number, sky.start_us(scan.number + 1));
        for phase in [CLOSE, CALIBRATED] {
            let Some(&(us, host)) = scan.finishes(&phase).last() else { continue };
            let (step, at_us) = (phase.1, scan.last_close_us + us);
            let (late_s, meanwhile) =
                (seconds(at_us - end_us), night.describe(host, end_us, at_us));
            table.note(format!(
                "Scan {number}: {step:?} ended {late_s:.2} s after the scan. Meanwhile {meanwhile}."
            ));
        }
        let mut ranks: Vec<_> = scan.of(Step::Rank).collect();
        ranks.sort_by_key(|(_, record)| -record.done_us);
        for (host, record) in ranks.into_iter().take(MOST_EXPLAINED) {
            let row = format!("scan {number}, rank {} on host {host}", record.index);
            let used = Sample::between(&night.runs[host].samples, record.opened_us, record.done_us);
            for (column, figure) in [
                ("listing, s", seconds(record.opened_us - scan.last_close_us)),
                ("reading, s", seconds(record.ended_us - record.opened_us)),
                ("slowest file, s", seconds(record.longest_us)),
                ("plane, s", seconds(record.done_us - record.ended_us)),
                ("share, MB", record.bytes as f64 / 1e6),
                ("received since, MB", used.received / 1e6),
                ("idle, %", 100.0 * used.idle / used.all_cores().max(1e-9)),
                ("stolen, %", 100.0 * used.stolen / used.all_cores().max(1e-9)),
            ] {
                table.put(&row, column, figure);
            }
        }
    }
    table
}

#[cfg(test)]
mod tests {
    use super::super::plan::tests::plan;
    use super::*;

    /// One scan of a second, with two bands. Host 1 is late to close, and host 4's rank is slow.
    fn outcomes() -> Vec<Outcome> {
        let plan = plan("--hosts 5 --tasks 1 --scans 1 --limit-scans 0 --scan-seconds 1").unwrap();
        let at = |step, index, ms: i64| Record::at(step, 0, index, ms * 1000);
        let hosts = [
            vec![at(Step::Ingest, 0, 1000)],
            vec![at(Step::Ingest, 1, 1100)],
            vec![at(Step::Calibrate, 0, 1200), at(Step::Calibrate, 1, 1250)],
            vec![at(Step::Calibrate, 1, 1300), at(Step::Rank, 0, 1400)],
            vec![at(Step::Rank, 1, 3100)],
        ];
        let outcome = |(host, records)| {
            let (limit, metrics, warnings, errors) = Default::default();
            let weir = Run { records, ..Run::default() };
            Outcome { plan: plan.clone(), host, limit, weir, metrics, warnings, errors }
        };
        (0..).zip(hosts).map(outcome).collect()
    }

    #[test]
    fn times_count_from_the_last_close_and_a_repeat_replaces_its_first_try() {
        let json = Table::to_json(&of(&outcomes()));
        assert_eq!(json["night"]["failures"], serde_json::json!([]));
        assert_eq!(json["night"]["last_close_to_last_plane_worst_scan_s"]["weir"], 2.0);
        assert_eq!(json["night"]["scan_s_end_to_last_plane_worst_scan_s"]["weir"], 2.1);
        assert_eq!(json["scans"]["scan_0"]["end_of_file"], 0.2);
        assert_eq!(json["phases_on_weir"]["it_has_closed_its_plane"]["worst_half"], 0.3);
    }

    #[test]
    fn a_missing_plane_a_missing_host_and_an_error_each_fail_the_night() {
        let damages: [fn(&mut Vec<Outcome>); 3] = [
            |outcomes| outcomes[4].weir.records.clear(),
            |outcomes| outcomes[0].plan.hosts += 1,
            |outcomes| outcomes[2].errors.push("wrong bytes".into()),
        ];
        for damage in damages {
            let mut outcomes = outcomes();
            damage(&mut outcomes);
            assert_eq!(of(&outcomes).iter().flat_map(|table| &table.failures).count(), 1);
        }
    }
}
