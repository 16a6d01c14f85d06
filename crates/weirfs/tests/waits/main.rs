//! Every wait ends: with what it was for, or with an error.

mod calls;
mod crowds;
mod deadlocks;
mod locks;
mod paths;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Builder, Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

/// Nodes with the smallest memory allowed.
fn small(pipeline: &str, spill: &str) -> Builder {
    Cluster::builder(WEIR, pipeline).memory("32MiB").spill(spill)
}
