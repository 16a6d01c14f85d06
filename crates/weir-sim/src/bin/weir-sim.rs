//! Runs the simulator from the command line.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use weir_sim::night::{self, Report};

/// Runs weir's protocol in a seeded simulation
#[derive(Parser)]
enum Command {
    /// Run many nights in parallel, and print each seed that breaks a promise
    Nights {
        #[arg(long, default_value_t = 0)]
        first: u64,
        #[arg(long, default_value_t = 1000)]
        count: u64,
        /// Threads; 0 means one for each core
        #[arg(long, default_value_t = 0)]
        jobs: usize,
    },
    /// Run one night and print what happens in it
    Replay {
        seed: u64,
        /// info shows faults, debug adds requests and effects, and trace adds every message
        #[arg(long, default_value = "info")]
        log: tracing::Level,
    },
}

fn main() -> ExitCode {
    let is_sound = match Command::parse() {
        Command::Nights { first, count, jobs } => nights(first..first.saturating_add(count), jobs),
        Command::Replay { seed, log } => {
            tracing_subscriber::fmt().without_time().with_target(false).with_max_level(log).init();
            println!("{:?}", night::plan(seed));
            run(seed).inspect(|report| println!("{report:?}")).is_some()
        }
    };
    ExitCode::from(u8::from(!is_sound))
}

fn run(seed: u64) -> Option<Report> {
    let cause = match catch_unwind(|| night::run(seed)) {
        Ok(Ok(report)) => return Some(report),
        Ok(Err(violation)) => violation.to_string(),
        Err(_) => "[panic]".into(),
    };
    println!("seed {seed} ({:?}): {cause}", night::plan(seed).1);
    None
}

fn nights(seeds: std::ops::Range<u64>, jobs: usize) -> bool {
    let started = Instant::now();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(jobs).build().expect("threads start");
    let reports: Vec<Option<Report>> = pool.install(|| seeds.into_par_iter().map(run).collect());
    let passed = || reports.iter().flatten();
    println!(
        "{} of {} nights kept every promise: {} events, {} commits and {:.1} virtual hours in {:.0?}",
        passed().count(),
        reports.len(),
        passed().map(|report| report.events).sum::<u64>(),
        passed().map(|report| report.commits).sum::<usize>(),
        passed().map(|report| report.length).sum::<Duration>().as_secs_f64() / 3600.0,
        started.elapsed(),
    );
    passed().count() == reports.len()
}
