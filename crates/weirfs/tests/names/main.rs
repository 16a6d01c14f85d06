//! A create, a rename or a removal gets the log's answer.

mod creates;
mod renames;

use weir_testkit::tasks::*;
use weir_testkit::{Cluster, Running};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
