//! Bugs that are still open. Each test is named for the right behaviour, and passes only on its bug's own answer.
//!
//! Whoever fixes a bug has its test demand the right answer, and moves that to its subject's program.

mod as_root;
mod calls;
mod capio;
mod commands;
mod commits;
mod firing;
mod handles;

mod limits;
mod locks;
mod marks;
mod saving;
mod steps;

use std::time::Duration;

use weir_testkit::operator::*;
use weir_testkit::scripts::*;
use weir_testkit::tasks::*;
use weir_testkit::{Answers, Cluster, known_bug, known_error, known_hang, poll, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
