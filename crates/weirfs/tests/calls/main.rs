//! A file call gives a disk's answer or an error, with the library or without.

mod callers;
mod hard_links;
mod hosts;
mod library;
mod locks;
mod older;
mod remade;
mod small;
mod writes;

use weir_testkit::Cluster;
use weir_testkit::tasks::*;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const ESTALE: &str = "Stale file handle";

/// A cluster with no rules, on which a task has run `line`.
fn after(line: &str) -> Cluster {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "make", line).succeeds();
    cluster
}

fn look(cluster: &Cluster, line: &str) -> String {
    cluster.task(2, "look", line).succeeds()
}
