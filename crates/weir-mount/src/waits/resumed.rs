//! Waits that a signal has ended and that their threads have taken up again.
//!
//! Each is a new request. If its limits started afresh, a program with a timer would wait for ever.

use std::time::{Duration, Instant};

use dashmap::DashMap;
use weir_core::Name;

use crate::waits::waiters::Awaited;

/// The same wait, this soon after a signal, goes on from where it was.
const REPEAT_WITHIN: Duration = Duration::from_secs(1);

/// By thread.
#[derive(Default)]
pub(crate) struct Resumed(pub DashMap<u32, Interrupted>);

pub(crate) struct Interrupted {
    pub what: (Name, Awaited),
    pub at: Instant,
    pub began: Instant,
    pub troubled_since: Option<Instant>,
}

impl Interrupted {
    pub fn is_recent(&self) -> bool {
        self.at.elapsed() < REPEAT_WITHIN
    }
}
