//! A task that is run again: what it finds, what it fences, and how it counts.

mod failed_files;
mod fencing;
mod going_back;
mod lines;
mod repeats;
mod shared_output;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
