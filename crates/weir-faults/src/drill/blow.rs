//! The faults that a machine can inflict on its own server.

use std::str::FromStr;
use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Error, Result, anyhow, bail};
use clap::ValueEnum;
use humantime::parse_duration;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use weir_testkit::wait_for;

use crate::record::{Event, Fault, now_ns};
use crate::rules::Step;
use crate::workload::{Job, Launcher, Writing, sleep_until};

/// How long before a fault its server is looked for.
const LOOKING: Duration = Duration::from_secs(5);
const FILLER_BYTES: u64 = 64 << 20;

#[derive(Debug, Clone, Copy, ValueEnum)]
enum Kind {
    Kill,
    Pause,
    /// The server runs a tenth of the time.
    Limp,
    /// A task on the node writes until it stalls.
    Fill,
}

#[derive(Debug, Clone)]
pub struct Blow {
    pub after: Duration,
    kind: Kind,
    lasting: Duration,
    pub nodes: Vec<String>,
}

impl FromStr for Blow {
    type Err = Error;

    fn from_str(text: &str) -> Result<Blow> {
        let words: Vec<_> = text.split_whitespace().map(str::to_owned).collect();
        let [after, kind, lasting, _, ..] = &words[..] else {
            bail!("a fault is WHEN KIND HOW_LONG NODE…")
        };
        Ok(Blow {
            after: parse_duration(after)?,
            kind: Kind::from_str(kind, false).map_err(|error| anyhow!(error))?,
            lasting: parse_duration(lasting)?,
            nodes: words[3..].to_vec(),
        })
    }
}

/// The process that is this machine's server shortly before `time`.
pub fn server(launcher: &Launcher, time: SystemTime) -> Pid {
    sleep_until(time - LOOKING);
    wait_for("status to name this machine's server", || {
        let status = launcher.status(0);
        let node = status["nodes"].as_array()?.iter().find(|it| it["name"] == launcher.name(0))?;
        Some(Pid::from_raw(node["pid"].as_i64().filter(|&pid| pid > 0)? as i32))
    })
}

impl Blow {
    pub fn strike(&self, launcher: &Arc<Launcher>, server: Pid, night: &str) {
        let (node, since_ns) = (launcher.name(0), now_ns());
        let send = |signal| kill(server, signal).expect("signal the server");
        let begin = |fault| launcher.note(Event::Fault { fault, node: node.into(), since_ns });
        let heal = || launcher.note(Event::Heal { node: node.into() });
        let end = Instant::now() + self.lasting;
        match self.kind {
            Kind::Kill => {
                send(Signal::SIGKILL);
                begin(Fault::Crash);
                sleep(self.lasting);
                heal();
                assert!(launcher.weir(0, &["up", "--node", node]), "{node} did not start again");
            }
            Kind::Pause => {
                send(Signal::SIGSTOP);
                begin(Fault::Silence);
                sleep(self.lasting);
                heal();
                send(Signal::SIGCONT);
            }
            Kind::Limp => {
                begin(Fault::Harmless);
                while Instant::now() < end {
                    send(Signal::SIGSTOP);
                    sleep(Duration::from_millis(90));
                    send(Signal::SIGCONT);
                    sleep(Duration::from_millis(10));
                }
                heal();
            }
            Kind::Fill => {
                begin(Fault::Harmless);
                fill(launcher, &format!("{night}/fill-{since_ns}"), end);
                heal();
            }
        }
    }
}

/// Writes large files until `end`, and then deletes them. Says so if the node never got full.
fn fill(launcher: &Arc<Launcher>, folder: &str, end: Instant) {
    let run = |job| launcher.start(0, Step::Ingest, job).succeeded();
    let path = |file| format!("{folder}/{file}.plain");
    let delete = |file| _ = run(Job::Move { path: path(file), to: None });
    for file in 0.. {
        let files = vec![(path(file), FILLER_BYTES)];
        let write = Job::Write(Writing { call_bytes: 1 << 20, ..Writing::new(files) });
        let is_over = thread::scope(|scope| {
            let writer = scope.spawn(|| run(write));
            while !writer.is_finished() && Instant::now() < end {
                sleep(Duration::from_millis(10));
            }
            let is_over = Instant::now() >= end;
            if is_over {
                println!("{folder}: {}", stalls(launcher));
                (0..file).for_each(delete);
            }
            is_over
        });
        if is_over {
            return delete(file);
        }
    }
}

fn stalls(launcher: &Launcher) -> &'static str {
    let status = launcher.status(0);
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    let node = nodes.find(|node| node["name"] == launcher.name(0));
    match node.and_then(|node| node["stalled_writers"].as_u64()) {
        Some(1..) => "the node was full",
        _ => "the node was NOT full",
    }
}
