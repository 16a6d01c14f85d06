//! Every way of reading in `readers.txt`, against each kind of file and each end of its writer.

use std::collections::BTreeSet;
use std::fs;
use std::time::{Duration, Instant};

use weir_testkit::{Cluster, Finished, Running};

use crate::{PRELUDE, programs};

/// How long a reader must do nothing to count as having gone as far as it can.
const AT_REST: Duration = Duration::from_millis(500);

struct Way {
    name: &'static str,
    input: &'static str,
    result: &'static str,
    line: &'static str,
}

fn ways() -> Vec<Way> {
    let lines = include_str!("readers.txt").lines();
    let rows = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    let way = |row: &'static str| {
        let cells: Vec<_> = row.splitn(4, " | ").map(str::trim).collect();
        Way { name: cells[0], input: cells[1], result: cells[2], line: cells[3] }
    };
    let skipped = std::env::var("WEIR_TEST_SKIP_READERS").unwrap_or_default();
    let is_wanted = |row: &&str| !skipped.split_whitespace().any(|start| row.starts_with(start));
    rows.filter(is_wanted).map(way).collect()
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    UnknownSize,
    DeclaredSize,
    NotStreamed,
}

#[derive(Clone, Copy)]
struct Case {
    kind: Kind,
    /// How many thousandths are written when the readers start.
    written: u64,
    /// The writer's is 0.
    node: usize,
    /// Only `r` is a listed reader.
    step: &'static str,
    /// The readers start before the file exists.
    are_early: bool,
}

const fn remote(kind: Kind) -> Case {
    Case { kind, written: 500, node: 1, step: "r", are_early: false }
}

fn input_bytes(input: &str) -> u64 {
    fs::metadata(programs_inputs().join(input)).unwrap().len()
}

fn programs_inputs() -> std::path::PathBuf {
    static INPUTS: std::sync::OnceLock<std::path::PathBuf> = std::sync::OnceLock::new();
    INPUTS.get_or_init(|| programs().join("inputs")).clone()
}

impl Case {
    fn rule(&self, input: &str) -> String {
        let terms = match self.kind {
            Kind::UnknownSize => "stream = true\ncommit = 'close'".into(),
            Kind::DeclaredSize => {
                format!("stream = true\ncommit = {{ bytes = {} }}", input_bytes(input))
            }
            Kind::NotStreamed => "commit = 'close'".into(),
        };
        format!("[[files]]\npath = '{input}'\nwriter = 'w'\nreaders = ['r']\n{terms}\n")
    }

    fn streams(&self) -> bool {
        self.kind != Kind::NotStreamed && self.step == "r"
    }

    /// Starts the writer and then the readers, and ends the writer once they can go no further.
    fn run(&self, ending: &str) -> (Cluster, Vec<Finished>) {
        let ways = ways();
        let inputs = BTreeSet::from_iter(ways.iter().map(|way| way.input));
        let pipeline: String = inputs.iter().map(|input| self.rule(input)).collect();
        let cluster = crate::cluster(&pipeline).start();
        let start_readers = || {
            let start =
                |(index, way)| cluster.task(self.node, self.step, &script(way, index, "got"));
            let mut readers: Vec<_> = ways.iter().enumerate().map(start).collect();
            wait_for_rest(&mut readers);
            readers
        };
        let early = self.are_early.then(start_readers);
        let line = format!("{PRELUDE} py feed {} $BIN/inputs/*", self.written);
        let mut writer = cluster.task(0, "w", &line);
        writer.wait_for_output("paused");
        for input in inputs.iter().filter(|_| self.streams()) {
            cluster.wait_safe_bytes(self.node, input, input_bytes(input) * self.written / 1000);
        }

        let mut readers = early.unwrap_or_else(start_readers);
        wait_for_rest(&mut readers);
        let mut late: Vec<_> = (ways.iter().enumerate())
            .filter(|(_, way)| way.result == "streams" && self.streams() && self.written >= 500)
            .collect();
        weir_testkit::poll(weir_testkit::PATIENCE / 6, || {
            late.retain(|&(index, _)| output(&cluster, index, "got").is_empty());
            late.is_empty().then_some(())
        });
        let late = Vec::from_iter(late.iter().map(|(_, way)| way.name));
        assert!(late.is_empty(), "these should have begun their output: {late:?}");

        writer.send_line(ending);
        assert_eq!(writer.wait().status.success(), ending != "die");
        (cluster, readers.into_iter().map(Running::wait).collect())
    }

    fn finishing_writer(&self) {
        let (cluster, ends) = self.run("finish");
        let ways = ways();
        // `copy_file_range` needs its input and its output on one file system.
        cluster.shell(0, "cp -a $BIN/inputs $SCRATCH/inputs").succeeds();
        let on_disk = |(index, way)| {
            cluster.shell(0, &format!("cd $SCRATCH/inputs; {}", script(way, index, "right")))
        };
        for reader in Vec::from_iter(ways.iter().enumerate().map(on_disk)) {
            reader.succeeds();
        }
        let mut wrong = Vec::new();
        for (index, (way, end)) in ways.iter().zip(ends).enumerate() {
            let is_whole = output(&cluster, index, "got") == output(&cluster, index, "right");
            let result = match (end.status.success(), is_whole) {
                (true, true) => "whole",
                (true, false) => "SILENTLY WRONG",
                (false, _) => "error",
            };
            if result != "whole" {
                wrong.push(format!("{}: {result}: {:.300}", way.name, end.stderr.trim()));
            }
        }
        assert!(wrong.is_empty(), "{} of {}:\n{}", wrong.len(), ways.len(), wrong.join("\n"));
    }

    fn killed_writer(&self) {
        let (_cluster, ends) = self.run("die");
        let fooled = ways().into_iter().zip(ends).filter(|(_, end)| end.status.success());
        let fooled = Vec::from_iter(fooled.map(|(way, _)| way.name));
        assert!(fooled.is_empty(), "these exited 0: {fooled:?}");
    }
}

/// The limits stop a program that takes a stand-in size for real.
fn script(way: &Way, index: usize, run: &str) -> String {
    let Way { input, line, .. } = way;
    let copy = if run == "got" { format!("copy-{index}") } else { "$OUT.in".into() };
    format!(
        "{PRELUDE} ulimit -f 20000 -t 20; F={input} OUT=$SCRATCH/{index}-{run}; IN={copy}
        exec > $OUT.stdout; {line}"
    )
}

fn output(cluster: &Cluster, index: usize, run: &str) -> Vec<u8> {
    fs::read(cluster.scratch().join(format!("{index}-{run}.stdout"))).unwrap_or_default()
}

/// The CPU time of a process and its descendants, or `None` if any of them can run.
fn idle_ticks(pid: i32) -> Option<u64> {
    let mut ticks = 0;
    for thread in procfs::process::Process::new(pid).ok()?.tasks().ok()?.flatten() {
        let stat = thread.stat().ok().filter(|stat| stat.state != 'R')?;
        ticks += stat.utime + stat.stime;
        for child in thread.children().ok()? {
            ticks += u64::from(child) + idle_ticks(child as i32)?;
        }
    }
    Some(ticks)
}

fn wait_for_rest(readers: &mut [Running]) {
    let watch = |(reader, way): (_, Way)| (reader, way.name, None, Instant::now());
    let mut busy = Vec::from_iter(readers.iter_mut().zip(ways()).map(watch));
    weir_testkit::poll(weir_testkit::PATIENCE, || {
        busy.retain_mut(|(reader, _, last, since)| {
            let ticks = idle_ticks(reader.pid() as i32);
            if ticks.is_none() || std::mem::replace(last, ticks) != ticks {
                *since = Instant::now();
            }
            reader.is_running() && since.elapsed() < AT_REST
        });
        busy.is_empty().then_some(())
    });
    let busy = Vec::from_iter(busy.iter().map(|(_, name, ..)| name));
    assert!(busy.is_empty(), "these neither blocked nor ended: {busy:?}");
}

macro_rules! cases {
    ($($name:ident: $case:expr;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn finishing_writer() {
                $case.finishing_writer();
            }

            #[test]
            fn killed_writer() {
                $case.killed_writer();
            }
        }
    )*};
}

cases! {
    unknown_size: remote(Kind::UnknownSize);
    declared_size: remote(Kind::DeclaredSize);
    not_streamed: remote(Kind::NotStreamed);
    less_than_a_buffer: Case { written: 1, ..remote(Kind::UnknownSize) };
    before_the_file_exists: Case { are_early: true, ..remote(Kind::UnknownSize) };
    still_empty_on_the_writers_node: Case { written: 0, node: 0, ..remote(Kind::UnknownSize) };
    not_listed: Case { step: "other", ..remote(Kind::UnknownSize) };
}
