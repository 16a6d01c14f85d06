//! One host's part in a night: first on weir, and then over plain TCP.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::meeting::{Meeting, Offset};
use super::outcome::{self, Outcome, Run};
use super::plain::Wires;
use super::plan::Plan;
use super::samples::Sampler;
use super::server::Server;
use super::tasks::Tasks;
use super::timing::Clock;
use crate::rig::Lab;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `weir bench night --hosts-named` prepared
    night: PathBuf,
    /// Which host this is, counting from 0
    host: u32,
    /// The folder for this host's outcome
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(args: &Args, lab: &Lab) -> Result<()> {
    let (plan, host) = (Plan::load(&args.night)?, args.host);
    ensure!(host < plan.hosts, "hosts count from 0, and this night has {}", plan.hosts);
    fs::create_dir_all(&args.out).with_context(|| format!("cannot make {:?}", args.out))?;
    let (limit, weir, metrics, warnings, errors) = Default::default();
    let mut outcome = Outcome { plan: plan.clone(), host, limit, weir, metrics, warnings, errors };
    if let Err(error) = play(&plan, &args.night, lab, &mut outcome) {
        outcome.errors.push(format!("{error:#}"));
    }
    fs::write(outcome::path(&args.out, host), serde_json::to_vec(&outcome)?)?;
    match outcome.errors.first() {
        Some(error) => bail!("on host {host}, {error}"),
        None => Ok(()),
    }
}

fn play(plan: &Plan, night: &Path, lab: &Lab, outcome: &mut Outcome) -> Result<()> {
    raise_file_limit()?;
    let host = outcome.host;
    let meeting = Meeting::join(plan, host, lab)?;
    meeting.gather()?;
    let mut server = Server::start(plan, night, host, lab)?;
    let result = on_weir(plan, &mut server, &meeting, lab, outcome);
    outcome.warnings = server.warnings();
    result?;
    meeting.gather()?;
    // The limit needs the server's memory, and gains from its having been touched.
    drop(server);
    if plan.limit_scans > 0 {
        over_tcp(&plan.limit(), &meeting, lab, outcome)?;
    }
    meeting.adjourn()
}

fn over_tcp(plan: &Plan, meeting: &Meeting, lab: &Lab, outcome: &mut Outcome) -> Result<()> {
    let wires = Wires::listen(plan, outcome.host)?;
    meeting.gather()?;
    wires.join_barrier()?;
    let watch = Watch::start(plan, outcome.host, None, meeting)?;
    let result = wires.run(watch.clock, lab, &mut outcome.limit.records);
    outcome.errors.extend(result.err().map(|error| format!("over plain TCP: {error:#}")));
    watch.finish(meeting, &mut outcome.limit)
}

/// A host whose tasks fail still serves the others until they have ended.
fn on_weir(
    plan: &Plan,
    server: &mut Server,
    meeting: &Meeting,
    lab: &Lab,
    outcome: &mut Outcome,
) -> Result<()> {
    let host = outcome.host;
    meeting.gather()?;
    if host == 0 {
        server.await_health()?;
    }
    let watch = Watch::start(plan, host, Some(server.process.id()), meeting)?;
    let mut tasks = Tasks::new(plan, host, watch.clock, lab)?;
    let mut note = |result: Result<()>| {
        outcome.errors.extend(result.err().map(|error| format!("{error:#}")));
    };
    note(tasks.run(server));
    tasks.errors.drain(..).for_each(|error| note(Err(anyhow::Error::msg(error))));
    outcome.weir.records = tasks.records()?;
    note(watch.finish(meeting, &mut outcome.weir));
    if plan.silent_host() != Some(host) {
        note(server.metrics().map(|metrics| outcome.metrics = metrics));
    }
    // The checks' own traffic is not counted.
    meeting.gather()?;
    note(tasks.check_planes(server));
    Ok(())
}

/// The clock and the samples of one run, which all hosts start and finish together.
struct Watch {
    clock: Clock,
    offset: Offset,
    sampler: Sampler,
}

impl Watch {
    fn start(plan: &Plan, host: u32, server: Option<i32>, meeting: &Meeting) -> Result<Self> {
        meeting.gather()?;
        let offset = meeting.offset()?;
        let start_ns = meeting.gather()? + u64::from(plan.lead_s) * 1_000_000_000;
        let clock = Clock { start_ns: start_ns.saturating_add_signed(offset.ahead_ns) };
        let sampler = Sampler::start(&plan.address(host), server, clock, plan.sky.scan_us)?;
        Ok(Self { clock, offset, sampler })
    }

    fn finish(self, meeting: &Meeting, run: &mut Run) -> Result<()> {
        meeting.gather()?;
        run.samples = self.sampler.finish()?;
        let drift_ns = meeting.offset()?.ahead_ns.abs_diff(self.offset.ahead_ns);
        run.clock_error_us = ((self.offset.round_trip_ns / 2).max(drift_ns) / 1000) as i64;
        Ok(())
    }
}

/// The first host has a connection from every other.
fn raise_file_limit() -> Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
