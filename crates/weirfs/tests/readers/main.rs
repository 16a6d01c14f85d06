//! A listed reader gets all of its input or an error, whether it looks, lists, measures or reads.

mod drafts;
mod listings;
mod loops;
mod missing;
mod reads;
mod side_files;
mod sizes;

use weir_testkit::operator::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, Running, wait_until};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
