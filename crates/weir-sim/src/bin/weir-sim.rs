//! Runs the simulator from the command line.

use std::panic::catch_unwind;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use weir_sim::model;
use weir_sim::night::{self, Report, three_copies};

/// Runs weir's protocol in a seeded simulation. RAYON_NUM_THREADS limits the threads
#[derive(Parser)]
enum Command {
    /// Run many nights in parallel, and print each seed that breaks a promise
    Nights(Seeds),
    /// Check programs of file calls against the reference model, and print each seed that differs
    Model(Seeds),
    /// Run nights whose rules ask for three copies. In half of them, two nodes are lost at once
    ThreeCopies(Seeds),
    /// Check what listed readers are told while writers die, and print each seed that misleads one
    Scans(Seeds),
    /// Lead tasks from their starts to the freeing of their inputs, and print each seed that frees one too soon
    Lives(Seeds),
    /// Make, change and read stores at once, and print each seed that shows a reader no whole version
    Stores(Seeds),
    /// Garble messages and log records at random, and print each seed that makes a core panic
    Garble(Seeds),
    /// Run one night and print what happens in it
    Replay {
        seed: u64,
        /// The seed is one of `model`
        #[arg(long)]
        model: bool,
        /// The seed is one of `three-copies`
        #[arg(long, conflicts_with = "model")]
        three_copies: bool,
        /// The seed is one of `scans`
        #[arg(long, conflicts_with_all = ["model", "three_copies"])]
        scans: bool,
        /// The seed is one of `lives`
        #[arg(long, conflicts_with_all = ["model", "three_copies", "scans"])]
        lives: bool,
        /// The seed is one of `stores`
        #[arg(long, conflicts_with_all = ["model", "three_copies", "scans", "lives"])]
        stores: bool,
        /// info shows faults, debug adds requests and effects, and trace adds every message
        #[arg(long, default_value = "info")]
        log: tracing::Level,
    },
}

#[derive(clap::Args)]
struct Seeds {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
}

impl Seeds {
    fn all(self) -> impl ParallelIterator<Item = u64> {
        (self.first..self.first.saturating_add(self.count)).into_par_iter()
    }
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Night,
    Model,
    ThreeCopies,
    Scans,
    Lives,
    Stores,
}

fn main() -> ExitCode {
    let is_sound = match Command::parse() {
        Command::Nights(seeds) => nights(seeds, Kind::Night),
        Command::Model(seeds) => nights(seeds, Kind::Model),
        Command::ThreeCopies(seeds) => nights(seeds, Kind::ThreeCopies),
        Command::Scans(seeds) => nights(seeds, Kind::Scans),
        Command::Lives(seeds) => nights(seeds, Kind::Lives),
        Command::Stores(seeds) => nights(seeds, Kind::Stores),
        Command::Garble(seeds) => {
            let panics = |&seed: &u64| catch_unwind(|| weir_sim::fuzz::at_random(seed)).is_err();
            seeds.all().filter(panics).inspect(|seed| println!("seed {seed}: [panic]")).count() == 0
        }
        Command::Replay { seed, model, three_copies, scans, lives, stores, log } => {
            tracing_subscriber::fmt().without_time().with_target(false).with_max_level(log).init();
            let kind = match (model, three_copies, scans) {
                (true, ..) => Kind::Model,
                (_, true, _) => Kind::ThreeCopies,
                (.., true) => Kind::Scans,
                _ if lives => Kind::Lives,
                _ if stores => Kind::Stores,
                _ => Kind::Night,
            };
            match kind {
                Kind::Night => println!("{:?}", night::plan(seed)),
                Kind::Model => println!("{:?}", model::plan(seed)),
                Kind::ThreeCopies => println!("{:?}", three_copies::plan(seed)),
                Kind::Scans => println!("{:?}", model::scans::plan(seed)),
                Kind::Lives => println!("{:?}", model::lives::plan(seed)),
                Kind::Stores => println!("{:?}", model::stores::plan(seed)),
            }
            run(seed, kind).inspect(|report| println!("{report:?}")).is_some()
        }
    };
    ExitCode::from(u8::from(!is_sound))
}

fn run(seed: u64, kind: Kind) -> Option<Report> {
    let run = match kind {
        Kind::Night => night::run,
        Kind::Model => model::run,

        Kind::ThreeCopies => three_copies::run,
        Kind::Scans => model::scans::run,
        Kind::Lives => model::lives::run,
        Kind::Stores => model::stores::run,
    };
    let cause = match catch_unwind(|| run(seed)) {
        Ok(Ok(report)) => return Some(report),
        Ok(Err(violation)) => violation.to_string(),
        Err(_) => "[panic]".into(),
    };
    match kind {
        Kind::Night => println!("seed {seed} ({:?}): {cause}", night::plan(seed).1),
        _ => println!("seed {seed} ({kind:?}): {cause}"),
    }
    None
}

fn nights(seeds: Seeds, kind: Kind) -> bool {
    let started = Instant::now();
    let reports: Vec<Option<Report>> = seeds.all().map(|seed| run(seed, kind)).collect();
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
