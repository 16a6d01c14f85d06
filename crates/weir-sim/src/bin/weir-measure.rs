//! Prints the simulator's measurements. It is a program of its own because it counts allocations.

use std::alloc::System;
use std::fmt::Debug;
use std::time::Duration;

use clap::Parser;
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};
use weir_core::{Config, Level, Levels};
use weir_sim::Violation;
use weir_sim::measure::death::{self, Aftermath, Mishap};
use weir_sim::measure::storm::{self, Storm};
use weir_sim::measure::{ROUND_TRIP, burst, directory, scans, size};
use weir_sim::{ms, world::Cost};

#[global_allocator]
static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

/// Measures weir's protocol in virtual time
#[derive(Parser)]
enum Command {
    /// Readers' time to an error, and writers' stalls, when a node crashes, falls silent or pauses
    Death {
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..))]
        seeds: u64,
        /// Open on the node that dies
        #[arg(long, default_value_t = 10_000)]
        files: usize,
    },
    /// One directory of growing files, polled from many nodes
    Directory {
        #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(1..10_000))]
        watchers: u16,
        #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(160..))]
        files: u32,
        #[command(flatten)]
        cost: CostArgs,
    },
    /// Scans that all writers start and end together, 144 s apart
    Scans {
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(10..))]
        nodes: u16,
        #[arg(long, default_value_t = 3)]
        scans: usize,
        /// Seconds from the start of one scan to the next
        #[arg(long, default_value_t = scans::SCAN_EVERY.as_secs())]
        every_s: u64,
        /// How far apart a scan's closes are
        #[arg(long, default_value_t = 20)]
        spread_ms: u64,
        /// What loses power during the last scan
        #[arg(long)]
        loss: Option<scans::Loss>,
        /// Start a task to write each chunk, and one to calibrate it
        #[arg(long)]
        tasks: bool,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        #[command(flatten)]
        cost: CostArgs,
    },
    /// The scans of `weir bench night`, one straight after another
    Burst {
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(10..))]
        nodes: u16,
        /// The chunks that a node ingests in each scan
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(2..))]
        tasks: u16,
        #[arg(long, default_value_t = 3)]
        scans: usize,
        #[arg(long, default_value_t = 3000)]
        round_trip_us: u32,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        #[command(flatten)]
        cost: CostArgs,
    },
    /// A night's files on a large cluster, then the crash of the root group's leader
    Night {
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(4..))]
        nodes: u16,
        /// The default is the server's
        #[arg(long)]
        shards: Option<u16>,
        #[arg(long, default_value_t = 400_000)]
        files: usize,
    },
    /// Eight tasks on every node end at once, and eight more start
    Storm {
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u16).range(3..))]
        nodes: u16,
        /// In place of that, so many tasks come each second for ten seconds
        #[arg(long)]
        flood: Option<u32>,
        #[arg(long, default_value_t = Levels::SPOKEN.newest.0, value_parser = clap::value_parser!(u32).range(i64::from(Levels::SPOKEN.oldest.0)..))]
        level: u32,
        #[command(flatten)]
        cost: CostArgs,
    },
    /// Heap bytes for each file in the catalog
    Footprint {
        #[arg(long, default_value_t = 400_000, value_parser = clap::value_parser!(u32).range(10_000..))]
        files: u32,
    },
}

#[derive(clap::Args)]
struct CostArgs {
    /// Processor time to send or receive a packet of messages, in microseconds
    #[arg(long, default_value_t = 0)]
    message_us: u16,
    /// And for each of its bytes, in nanoseconds
    #[arg(long, default_value_t = 0)]
    byte_ns: u16,
    /// And for each end of a new connection, in microseconds
    #[arg(long, default_value_t = 0)]
    handshake_us: u16,
    /// Count the core's own work too, at this share of the processor time that it takes here
    #[arg(long, default_value_t = 0)]
    core_percent: u16,
}

impl From<CostArgs> for Cost {
    fn from(args: CostArgs) -> Self {
        Self {
            per_message: Duration::from_micros(args.message_us.into()),
            per_byte: Duration::from_nanos(args.byte_ns.into()),
            per_handshake: Duration::from_micros(args.handshake_us.into()),
            core_percent: args.core_percent.into(),
        }
    }
}

fn main() -> Result<(), Violation> {
    let command = Command::parse();
    if !matches!(command, Command::Burst { .. }) {
        println!("round trip: {ROUND_TRIP:?}");
    }
    match command {
        Command::Death { seeds, files } => deaths(seeds, files),
        Command::Directory { watchers, files, cost } => {
            directory::measure(0, watchers, files as usize, cost.into()).map(print)
        }
        Command::Scans { nodes, scans, every_s, spread_ms, loss, tasks, seed, cost } => {
            let scans = (scans, Duration::from_secs(every_s));
            let scans =
                scans::measure((seed, nodes, cost.into()), scans, ms(spread_ms), loss, tasks);
            scans.map(|scans| scans.into_iter().for_each(print))
        }
        Command::Burst { nodes, tasks, scans, round_trip_us, seed, cost } => {
            let round_trip = Duration::from_micros(round_trip_us.into());
            let shape = burst::Shape { nodes, tasks: tasks.into(), scans, round_trip };
            burst::measure(seed, shape, cost.into()).map(|scans| scans.into_iter().for_each(print))
        }
        Command::Night { nodes, shards, files } => {
            let shards = shards.unwrap_or(Config::default_shards(nodes.into()));
            size::night(0, nodes, shards, files).map(print)
        }
        Command::Storm { nodes, flood, level, cost } => {
            let storm = flood.map_or(Storm::Turnover(8), |rate| Storm::Flood(rate, ms(10_000)));
            let levels = Levels { newest: Level(level), ..Levels::SPOKEN };
            storm::measure((0, nodes, cost.into()), levels, storm).map(print)
        }
        Command::Footprint { files } => size::footprint(files as usize, heap_bytes).map(print),
    }
}

fn print(report: impl Debug) {
    println!("{report:.2?}");
}

fn heap_bytes() -> usize {
    let stats = HEAP.stats();
    stats.bytes_allocated - stats.bytes_deallocated
}

fn deaths(seeds: u64, files: usize) -> Result<(), Violation> {
    for mishap in [Mishap::Crash, Mishap::Silence, Mishap::Pause] {
        let runs = (0..seeds).map(|seed| death::measure(seed, mishap, files));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;
        let spread = |figure: fn(&Aftermath) -> Duration| {
            let mut spans: Vec<_> = runs.iter().map(figure).zip(0..).collect();
            spans.sort();
            let (median, (worst, seed)) = (spans[spans.len() / 2].0, spans[spans.len() - 1]);
            format!("median {median:.2?}, worst {worst:.2?} (seed {seed})")
        };
        let (error, stall) = (spread(|run| run.last_error), spread(|run| run.stall));
        println!("{mishap:?}: last reader's error: {error}; writers' stall: {stall}");
    }
    Ok(())
}
