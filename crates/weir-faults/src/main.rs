//! The `weir-faults` program. `docs/testing.md` shows how to use it on separate machines.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use weir_faults::check::{self, History, Limits};
use weir_faults::record::{self, Destination, Event, Fault, Line, Recorder};
use weir_faults::workload::{self, Launcher, Night, Plan};
use weir_faults::{bench, drill, rules, soak};

/// Records what programs get from weir while nodes fail, and judges the record
#[derive(Parser)]
enum Action {
    /// Print the pipeline file that the workload needs
    Pipeline,
    /// Run a night, or this machine's share of one, on a running cluster
    Work {
        #[command(flatten)]
        site: Site,
        #[command(flatten)]
        plan: Plan,
    },
    /// Play this machine's share of a night that keeps to the clock, with faults at set times
    Drill {
        #[command(flatten)]
        site: Site,
        #[command(flatten)]
        options: drill::Options,
    },
    /// Until stopped, note in a record whenever the cluster is healthy, and print what changes
    Watch {
        #[command(flatten)]
        site: Site,
    },
    /// Show what each fault of a drill cost the other nodes
    Figures {
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// List and read every scan of a night that has ended
    Audit {
        #[command(flatten)]
        site: Site,
        #[arg(long, default_value = "night")]
        night: String,
        #[arg(long, default_value_t = 200)]
        scans: u32,
        /// Take only one scan in so many
        #[arg(long, default_value = "1")]
        shares: NonZeroUsize,
        /// The first scan to take
        #[arg(long, default_value_t = 0)]
        share: usize,
    },
    /// Put a fault in a record, so that the checker knows what it excuses
    Note {
        #[command(flatten)]
        to: Destination,
        #[command(subcommand)]
        note: Note,
    },
    /// Judge records, from any number of machines, as one
    Check {
        #[command(flatten)]
        limits: Limits,
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
    /// Run load and seeded random faults on a local cluster, and watch its resources
    Soak(soak::Options),
    /// Measure how fast a local cluster gets over a node's death
    Bench(bench::Options),
    /// One task of the workload
    #[command(hide = true)]
    Act,
}

#[derive(clap::Subcommand)]
enum Note {
    /// Just after a fault has begun
    Fault {
        kind: Fault,
        node: String,
        /// How long ago it may have begun, at most
        #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
        within: Duration,
    },
    /// Just before a node's fault is lifted
    Heal { node: String },
    /// Once `weir status` is healthy again
    Calm,
}

#[derive(clap::Args)]
struct Site {
    /// The weir program
    #[arg(long, default_value = "weir")]
    weir: PathBuf,
    /// The cluster's folder
    #[arg(long, env = "WEIR_CLUSTER", default_value = ".weir")]
    cluster: PathBuf,
    /// A node of this machine to run tasks on; repeat it for more
    #[arg(long = "node", required = true)]
    nodes: Vec<String>,
    #[command(flatten)]
    to: Destination,
}

impl Site {
    fn launcher(self) -> Result<Arc<Launcher>> {
        let host = |name| {
            let mut weir = Command::new(&self.weir);
            weir.env("WEIR_CLUSTER", &self.cluster).env("WEIR", &self.weir);
            (name, weir)
        };
        Launcher::new(self.nodes.into_iter().map(host).collect(), actor()?, self.to)
    }
}

fn actor() -> Result<Vec<std::ffi::OsString>> {
    Ok(vec![std::env::current_exe()?.into(), "act".into()])
}

fn load(records: &[PathBuf]) -> Result<Vec<Line>> {
    Ok(records.iter().map(|path| record::load(path)).collect::<Result<Vec<_>>>()?.concat())
}

fn main() -> Result<ExitCode> {
    match Action::parse() {
        Action::Pipeline => print!("{}", rules::pipeline()),
        Action::Work { site, plan } => {
            ensure!(plan.share < plan.shares, "--share counts from 0, and must be below --shares");
            let launcher = site.launcher()?;
            let scans = Night::start(launcher.clone(), plan).wait().len();
            println!("{scans} scans; {} tasks succeeded here", launcher.successes());
        }
        Action::Drill { site, options } => drill::run(&options, &site.launcher()?),
        Action::Watch { site } => drill::watch(&*site.launcher()?),
        Action::Figures { records } => {
            print!("{}", drill::table(&History::new(load(&records)?, Limits::default())?));
        }
        Action::Audit { site, night, scans, shares, share } => {
            let all: Vec<_> = (0..scans).map(|scan| rules::scan_folder(&night, scan)).collect();
            let own: Vec<_> = all.iter().skip(share).step_by(shares.get()).cloned().collect();
            workload::audit(&site.launcher()?, &own, &all);
        }
        Action::Note { to, note } => Recorder::open(&to)?.note(match note {
            Note::Fault { kind, node, within } => {
                let since_ns = record::now_ns() - within.as_nanos() as i64;
                Event::Fault { fault: kind, node, since_ns }
            }
            Note::Heal { node } => Event::Heal { node },
            Note::Calm => Event::Calm,
        }),
        Action::Check { limits, records } => {
            let verdict = check::judge(load(&records)?, limits)?;
            print!("{verdict}");
            return Ok(if verdict.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
        }
        Action::Soak(options) => soak::run(&options, actor()?)?,
        Action::Bench(options) => bench::run(&options, &actor()?),
        Action::Act => workload::act(),
    }
    Ok(ExitCode::SUCCESS)
}
