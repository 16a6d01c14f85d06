//! A seeded simulator for weir's protocol. It runs many [`weir_core::Core`]s and their data planes on
//! one thread, in virtual time, through their public interfaces. The same seed gives the same run.
//!
//! | Module | Its job |
//! |---|---|
//! | `world` | Machines, clocks, disks, the network, and the programs that run on them |
//! | `plane` | The data plane's own decisions, on simulated memory and links |
//! | `host` | What `weir-fs` needs of a server, so that programs make the real file calls |
//! | `night` | One seed's workload and faults, then healing |
//! | `check` | The promises, judged at every step and at the end |
//! | `model` | Programs of file calls with retries and faults, checked against a reference |
//! | `fuzz` | Nights in which messages and log records are garbled |
//! | `measure` | Scenarios that give figures: deaths, a polled directory, a large cluster |

mod check;
pub mod fuzz;
pub mod host;
pub mod measure;
pub mod model;
pub mod night;
pub mod plane;
pub mod world;

use std::fmt;
use std::time::Duration;

/// A promise that was broken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: &'static str,
    /// In virtual time.
    pub at: Duration,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}] at {:.6?}: {}", self.promise, self.at, self.detail)
    }
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
