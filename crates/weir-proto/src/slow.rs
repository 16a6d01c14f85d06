//! What the cluster knows of nodes and attempts that are far slower than their peers.
//!
//! All of it is a guess, so it changes only where work runs and who carries things for others.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::TaskId;

/// Why a member is passed over for now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    /// It has not answered for about a second.
    Silent,
    /// One of its attempts of this step has lately been far behind its peers.
    Behind(Arc<str>),
}

/// How long an attempt of `weir work` has taken so far. One that takes less than [`Effort::LEAST`] is not reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    pub task: TaskId,
    /// Since its match was whole and it last waited for another task, for a match of the usual size.
    pub lag: Duration,
    /// All the time in which it has not waited for other tasks, which a repeat would need too.
    pub work: Duration,
    /// If it waits for a link that crawls, how long that would take to carry what its node's attempts wait for.
    #[serde(default)]
    pub crawl: Duration,
    /// How far it has fallen behind a match that still grows, if a repeat could yet catch up.
    #[serde(default)]
    pub trail: Duration,
}

impl Effort {
    pub const LEAST: Duration = Duration::from_millis(500);
}
