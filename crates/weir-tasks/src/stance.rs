//! What a writer waits for outside weir, and why a listing may go on without it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::Name;

/// How long a task must have polled, and done nothing else.
pub const POLLED_FOR: Duration = Duration::from_secs(10);
/// How long a task must have done nothing, if it may as well be waiting for something else.
pub const CALM_FOR: Duration = Duration::from_secs(600);

/// A process's id and the time of its start, which tell it from those of other hosts too.
pub type Run = (u32, u64);

/// What a task's processes wait for, other than weir.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stance {
    /// The `weir run`s that it has started on its host.
    pub launched: Vec<Run>,
    /// The steps of the tasks that it has started through `ssh` or the like.
    pub launched_afar: Vec<String>,
    /// Whether it can do nothing before one of those tasks does.
    pub only_waits: bool,
    /// The missing name that it keeps looking for.
    pub polls: Option<Name>,
    /// For how long it has changed no name, written no input of another step and done next to no work. If it polls, no longer than that.
    pub calm_for: Duration,
    /// Whether a task that polls has a socket, or a second process that may bring the name.
    pub has_other_means: bool,
}

/// Stands for the tasks of a step that have yet to start, among those that have a number.
pub const UNSTARTED: u64 = u64::MAX;

/// The process that started a node's latest task of a step with `tasks`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Script {
    pub step: String,
    /// The `weir run`s for which it has long been waiting. None if it may do anything before those.
    pub awaits: Vec<Run>,
}

/// Why a task's listings need not wait for a writer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Excuse {
    /// The writer waits for the reader, so what it writes later is meant to come later.
    Awaits,
    /// It polls for `name`. The reader succeeds only if that comes from one of `readers`, which have all
    /// been waiting for it.
    Polls { name: Name, readers: Vec<u64> },
    /// It needs the room that the reader would free, or polls for what a later step makes of the reader's
    /// files. That comes too late to fail the reader, so the folder is sealed against it.
    Stalled,
    /// The script that has started this step's tasks so far waits for the reader. Others may still come
    /// from elsewhere, so the listing ends in an error.
    Scripted(String),
}

/// Tasks go by their numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pass {
    pub reader: u64,
    pub writers: Vec<u64>,
    pub excuse: Excuse,
}

impl Stance {
    /// Whether other nodes are worth asking about it.
    pub fn is_suspect(&self) -> bool {
        let has_launched = !self.launched.is_empty() || !self.launched_afar.is_empty();
        self.polls.is_some() && self.calm_for >= POLLED_FOR
            || self.only_waits
            || has_launched && self.calm_for >= CALM_FOR
    }
}
