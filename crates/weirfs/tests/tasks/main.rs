//! Directories fire, inputs are freed and commands report success only on what really happened.

mod cancelling;
mod diagnostic;
mod endings;
mod firing;
mod folder_times;
mod freeing;
mod helpers;
mod job_logs;
mod stale;
mod time_limits;

use std::process::Command;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
