//! A paced night on separate machines, with faults at set times, and what they cost the others.
//!
//! Every machine runs the same [`Options`], and breaks only its own server. Nothing passes between
//! them but weir's own traffic, so their clocks must agree.

mod blow;
mod figures;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

pub use figures::table;
use serde_json::Value;

use crate::record::{Event, now_ns};
use crate::workload::{Launcher, Pace, sleep_until};
use blow::Blow;

const WATCH_EVERY: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pace: Pace,
    /// As in "30s kill 15s n3 n4": when, what, for how long, and to which nodes. The kinds are
    /// kill, pause, limp and fill
    #[arg(long = "fault")]
    faults: Vec<Blow>,
}

/// Plays this machine's part, on the launcher's first node.
pub fn run(options: &Options, launcher: &Arc<Launcher>) {
    let Options { pace, faults } = options;
    thread::scope(|scope| {
        for blow in faults.iter().filter(|blow| blow.nodes.iter().any(|n| n == launcher.name(0))) {
            scope.spawn(move || {
                let server = blow::server(launcher, pace.start + blow.after);
                sleep_until(pace.start + blow.after);
                blow.strike(launcher, server, &pace.night);
            });
        }
        pace.run(launcher);
    });
}

/// Notes each time that the cluster is healthy, and prints its state whenever that changes.
pub fn watch(launcher: &Launcher) -> ! {
    let mut last = String::new();
    loop {
        let status = launcher.status(0);
        if status["healthy"] == true {
            launcher.note(Event::Calm);
        }
        let state = summary(&status);
        if state != last {
            println!("{} {state}", crate::check::clock(now_ns()));
            last = state;
        }
        thread::sleep(WATCH_EVERY);
    }
}

fn summary(status: &Value) -> String {
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
    let name = |name: &Value| name.as_str().unwrap_or("?").to_owned();
    let (nodes, groups) = (list(&status["nodes"]), list(&status["catalog"]["groups"]));
    let down = nodes.iter().filter(|node| node["state"] != "up").map(|node| name(&node["name"]));
    format!(
        "healthy {}, under-replicated {}, lost {}, not up [{}], leaders [{}]",
        status["healthy"],
        status["files"]["under_replicated"],
        status["files"]["lost"],
        Vec::from_iter(down).join(" "),
        Vec::from_iter(groups.iter().map(|group| name(&group["nodes"][0]))).join(" "),
    )
}
