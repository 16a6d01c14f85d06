//! A firing, a commit and a "missing" are true when they are given, and no mark is lost on the way.

mod marks;
mod records;
mod stores;

use weir_testkit::Cluster;
use weir_testkit::operator::*;
use weir_testkit::tasks::*;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
