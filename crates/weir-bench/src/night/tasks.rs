//! A host's tasks on weir, each started as a scheduler would start it.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Result, bail};
use rustix::process::Signal;
use weir_telescope::observatory::{Product, Record, Step};

use super::plan::Plan;
use super::server::Server;
use super::timing::Clock;
use crate::rig::{Lab, Process, TELESCOPE};

/// How many patterns one `weir run` takes.
const MOST_PATTERNS: usize = 64;
/// Tasks that run all night are looked at this seldom, since looking costs the host's time.
const LOOK_US: i64 = 500_000;

pub struct Tasks<'a> {
    plan: &'a Plan,
    host: u32,
    lab: &'a Lab,
    clock: Clock,
    folder: PathBuf,
    all_night: Vec<Process>,
    /// With their scan and rank.
    ranks: Vec<(Process, u32, u32)>,
    ends: Vec<Record>,
    pub errors: Vec<String>,
}

impl<'a> Tasks<'a> {
    pub fn new(plan: &'a Plan, host: u32, clock: Clock, lab: &'a Lab) -> Result<Self> {
        let folder = lab.new_folder("tasks")?;
        fs::write(folder.join("sky.json"), serde_json::to_vec(&plan.sky)?)?;
        fs::write(folder.join("log"), "")?;
        let (all_night, ranks, ends, errors) = Default::default();
        Ok(Self { plan, host, lab, clock, folder, all_night, ranks, ends, errors })
    }

    /// Returns when all have ended, or this host has fallen silent. One task's failure stops no other.
    pub fn run(&mut self, server: &mut Server) -> Result<()> {
        let (plan, own_ranks) = (self.plan, self.plan.ranks_on(self.host));
        self.start_all_night(server)?;
        self.start_parts(server)?;
        let own_ranks = if plan.parts { Vec::new() } else { own_ranks };
        let (mut scans, mut looked_us) = ((0..plan.sky.scans).peekable(), i64::MIN);
        while scans.peek().is_some() || !self.all_night.is_empty() || !self.ranks.is_empty() {
            self.lab.pause()?;
            let now_us = self.clock.now_us();
            if plan.silence_us(self.host).is_some_and(|silence_us| now_us >= silence_us) {
                server.process.signal(Signal::STOP);
                return Ok(());
            }
            while let Some(scan) = scans.next_if(|scan| plan.launch_us(*scan) <= now_us) {
                own_ranks.iter().try_for_each(|rank| self.start_rank(server, scan, *rank))?;
            }
            let Self { ranks, all_night, ends, errors, .. } = self;
            let mut runs = |task: &mut Process| {
                task.has_succeeded().map_err(|error| errors.push(format!("{error:#}"))) == Ok(false)
            };
            let ended = ranks.extract_if(.., |(task, ..)| !runs(task));
            ends.extend(
                ended.map(|(_, scan, rank)| Record::at(Step::Launcher, scan, rank, now_us)),
            );
            if now_us >= looked_us.saturating_add(LOOK_US) {
                looked_us = now_us;
                all_night.retain_mut(runs);
                server.process.has_succeeded()?;
            }
            if now_us > plan.deadline_us() {
                let (all_night, ranks) = (all_night.len(), ranks.len());
                bail!("{ranks} ranks and {all_night} other tasks did not end; see --patience");
            }
        }
        Ok(())
    }

    fn start_all_night(&mut self, server: &Server) -> Result<()> {
        let step = if self.plan.ingests(self.host) { "ingest" } else { "calibrate" };
        if self.plan.workers && step == "calibrate" {
            let mut work = server.task("work", step);
            work.args(["--each", "raw/*/*.vis", "--slots", &self.plan.slots.to_string()]);
            let worker = self.start(server, work, "the worker", ["chunk", "{1}", "{2}"])?;
            self.all_night.push(worker);
            return Ok(());
        }
        for task in self.plan.tasks_on(self.host) {
            let (name, run) = (format!("{step} task {task}"), server.task("run", step));
            self.all_night.push(self.start(server, run, &name, [step, &task.to_string()])?);
        }
        Ok(())
    }

    /// A host has a slot for each rank that it would have had.
    fn start_parts(&mut self, server: &Server) -> Result<()> {
        let (plan, slots) = (self.plan, self.plan.ranks_on(self.host).len());
        if plan.parts && slots > 0 {
            let mut work = server.task("work", "image");
            work.args(["--each", "cal/*", "--parts", &plan.sky.ranks.to_string()]);
            work.arg(format!("--slots={slots}"));
            let duty = ["part", "{1}", "{part}", "{files}"];
            self.all_night.push(self.start(server, work, "the worker of parts", duty)?);
        }
        if plan.may_sum(self.host) {
            let mut work = server.task("work", "sum");
            work.args(["--each", "planes/*"]);
            self.all_night.push(self.start(server, work, "the worker of sums", ["sum", "{1}"])?);
        }
        Ok(())
    }

    fn start_rank(&mut self, server: &Server, scan: u32, rank: u32) -> Result<()> {
        let mut run = server.task("run", "image");
        if !self.plan.unnamed {
            let share = self.plan.sky.share(scan, rank);
            for files in share.chunks(share.len().div_ceil(MOST_PATTERNS)) {
                run.arg("--will-read").arg(pattern(files));
            }
        }
        let duty = ["rank", &scan.to_string(), &rank.to_string()];
        let task = self.start(server, run, &format!("rank {rank} of scan {scan}"), duty)?;
        self.ranks.push((task, scan, rank));
        Ok(())
    }

    fn start<const N: usize>(
        &self,
        server: &Server,
        mut launcher: Command,
        name: &str,
        duty: [&str; N],
    ) -> Result<Process> {
        launcher.arg("--").arg(self.lab.beside_weir(TELESCOPE)).arg("observe");
        launcher.arg("--sky").arg(self.folder.join("sky.json"));
        launcher.arg("--log").arg(self.folder.join("log")).arg("--root").arg(&server.mount);
        self.lab.start(name, launcher.arg(format!("--start-ns={}", self.clock.start_ns)).args(duty))
    }

    /// Reads planes or images back on the hosts that ingest, none of which wrote one.
    pub fn check_planes(&self, server: &Server) -> Result<()> {
        let ingesters = (0..self.plan.hosts).filter(|host| self.plan.ingests(*host)).count() as u32;
        let ranks = if self.plan.parts { 1 } else { self.plan.sky.ranks };
        for rank in (0..ranks).filter(|rank| rank % ingesters == self.host) {
            let (run, name) = (server.task("run", "check"), format!("check {rank}"));
            let mut check = match self.plan.parts {
                true => self.start(server, run, &name, ["images"])?,
                false => self.start(server, run, &name, ["planes", &rank.to_string()])?,
            };
            self.lab.wait_until(&name, || check.has_succeeded())?;
        }
        Ok(())
    }

    pub fn records(&self) -> Result<Vec<Record>> {
        let log = fs::read_to_string(self.folder.join("log"))?;
        let logged = log.lines().map(|line| Ok(serde_json::from_str(line)?));
        logged.chain(self.ends.iter().copied().map(Ok)).collect()
    }
}

impl Drop for Tasks<'_> {
    fn drop(&mut self) {
        let ranks = self.ranks.iter_mut().map(|(task, ..)| task);
        self.all_night.iter_mut().chain(ranks).for_each(|task| task.signal(Signal::KILL));
    }
}

/// A pattern for exactly these calibrated files, which are of one scan.
fn pattern(files: &[Product]) -> String {
    let [first, _, ..] = files else { return files[0].to_string() };
    let bands: Vec<_> = files.iter().map(|file| format!("{:04}", file.index)).collect();
    format!("cal/{:04}/{{{}}}.vis", first.scan, bands.join(","))
}
