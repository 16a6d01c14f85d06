//! A file commits when its rule is met, and never after an error that its writer has met.

mod declared;
mod errors;
mod interpreters;
mod unwinding;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
