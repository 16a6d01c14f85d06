//! A change happens before its caller ends, or not at all. One that is refused has changed nothing.

mod commands;
mod early_answers;
mod killed;
mod renames;

use weir_testkit::Cluster;
use weir_testkit::tasks::*;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const ALL_ON_CLOSE: &str = "[[files]]\npath = '**'\ncommit = 'close'";
