//! `weir demo` and `weir bench`.
//!
//! Both run the synthetic telescope's programs, and reach weir only through its commands, as a user
//! does. `rig` starts and stops things, and `benchmarks` says what to run and what to make of it.
//! `night` is the headline benchmark, which runs on many hosts.

mod benchmarks;
mod demo;
mod night;
mod report;
mod rig;
mod timeline;

pub use benchmarks::{BenchArgs, bench};
pub use demo::{DemoArgs, demo};
