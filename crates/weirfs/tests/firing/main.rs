//! A firing, a commit and a "missing" are true when they are given, and no mark is lost on the way.

mod closes;
mod fillers;
mod flags;
mod marks;
mod members;
mod new_rules;
mod nights;
mod records;
mod remade;
mod stores;
mod subfolders;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
