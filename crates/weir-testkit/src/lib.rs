//! Real weir clusters for tests.
//!
//! The kit drives the `weir` program as a user would and links none of its code. Whatever goes
//! wrong panics, with the servers' logs. Every wait has a deadline, and no process or mount
//! outlives its [`Cluster`], even if the test is killed.
//!
//! ```no_run
//! use weir_testkit::Cluster;
//!
//! let pipeline = r#"
//!     [[files]]
//!     path = "*.vis"
//!     writer = "ingest"
//!     readers = ["calibrate"]
//!     commit= "close"
//!     stream = true
//! "#;
//! let cluster = Cluster::start("target/debug/weir", pipeline);
//! let mut reader = cluster.task(1, "calibrate", "cat a.vis");
//! let mut writer = cluster.task(0, "ingest", "{ echo one; read -r; echo two; } > a.vis");
//! cluster.wait_state(1, "a.vis", "growing");
//! reader.assert_blocked();
//! writer.send_line("");
//! writer.succeeds();
//! assert_eq!(reader.succeeds(), "one\ntwo\n");
//! ```

mod builder;
mod cluster;
mod faults;
mod janitor;
mod known;
mod network;
pub mod operator;
mod ports;
mod process;
mod sandbox;
pub mod scripts;
mod server;
mod status;
pub mod tasks;
mod wait;

pub use builder::Builder;
pub use cluster::Cluster;
pub use known::{Answers, known_bug, known_error, known_hang, shared_limit};
pub use network::Network;
pub use ports::Reserved;
pub use process::{Finished, Running, signal};
pub use rustix::process::Signal;
pub use sandbox::Sandbox;
pub use status::{FileCounts, NodeStatus, Status};
pub use wait::{PATIENCE, poll, wait_for, wait_until};
