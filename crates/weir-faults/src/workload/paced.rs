//! A night that keeps to the clock, as a telescope does, on machines that each play their share.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, SystemTime};

use fastrand::Rng;

use super::night::Scan;
use super::{Job, Launcher, Plan, Writing};
use crate::rules::{DECLARED_BYTES, Rule, Step, scan_files, scan_folder};

const CALL_BYTES: u64 = 1 << 20;

#[derive(Debug, Clone, clap::Args)]
pub struct Pace {
    /// The folder of the mount to work in; use a new one for each run
    #[arg(long, default_value = "night")]
    pub night: String,
    /// When the first scan starts, as in 2027-01-05T14:30:00Z
    #[arg(long, value_parser = humantime::parse_rfc3339_weak)]
    pub start: SystemTime,
    /// For how long scans are started
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The time between scans
    #[arg(long, default_value = "100ms", value_parser = humantime::parse_duration)]
    pub every: Duration,
    /// The size of five of a scan's six files; the other is small
    #[arg(long, default_value_t = 8 << 20)]
    pub chunk: u64,
    /// How long a scan takes to write
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub scan: Duration,
    /// How long after its image a scan is read again and deleted; longer than any fault
    #[arg(long, default_value = "40s", value_parser = humantime::parse_duration)]
    pub keep: Duration,
    /// How many machines run this night, each with the same options but --share
    #[arg(long)]
    pub shares: u64,
    /// Which of those machines this is, from 0
    #[arg(long)]
    pub share: u64,
}

pub fn sleep_until(time: SystemTime) {
    thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

impl Pace {
    /// Each scan has three writers, a follower for each, and an imager. No writer dies by itself.
    pub fn run(&self, launcher: &Arc<Launcher>) {
        let plan = Plan::endless(&self.night, 0);
        let scan = Scan { launcher, plan: &plan };
        let mut machines = Rng::with_seed(0);
        let mut is_mine = || machines.u64(..self.shares) == self.share;
        thread::scope(|scope| {
            for number in (0..).take_while(|&number| self.every * number < self.duration) {
                sleep_until(self.start + self.every * number);
                let folder = scan_folder(&self.night, number);
                for paths in scan_files(&folder).chunks(2).map(<[_]>::to_vec) {
                    let follow =
                        Job::Read { paths: paths.clone(), call_bytes: CALL_BYTES as usize };
                    if is_mine() {
                        scope.spawn(move || self.write(scan, &paths));
                    }
                    if is_mine() {
                        scope.spawn(move || {
                            scan.attempt(Step::Calibrate, follow, 0, &mut Rng::new())
                        });
                    }
                }
                if is_mine() {
                    scope.spawn(move || self.image(scan, folder));
                }
            }
        });
    }

    fn write(&self, scan: Scan, paths: &[String]) {
        let size = |path| if Rule::of(path) == Rule::Bytes { DECLARED_BYTES } else { self.chunk };
        let files = paths.iter().map(|path| (path.clone(), size(path))).collect();
        let pause_us = self.scan.as_micros() as u64 / (self.chunk.div_ceil(CALL_BYTES) + 1);
        let writing = Writing { call_bytes: CALL_BYTES, pause_us, ..Writing::new(files) };
        insist(scan, Step::Ingest, &Job::Write(writing), paths);
    }

    fn image(&self, scan: Scan, folder: String) {
        let paths = scan_files(&folder);
        if insist(scan, Step::Image, &Job::Gather { folders: vec![folder] }, &paths) {
            thread::sleep(self.keep);
            insist(scan, Step::Watch, &Job::Sweep { paths: paths.clone() }, &paths);
        }
    }
}

fn insist(scan: Scan, step: Step, job: &Job, paths: &[String]) -> bool {
    scan.persist(paths, |tries| scan.attempt(step, job.clone(), tries, &mut Rng::new()))
}
