//! What a writer waits for outside weir, and why a listing may go on without it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::Name;

/// How long a task must have polled, if no rule says who is to write the name.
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
    /// For how long it has added no name and done next to no work. If it polls, no longer than that.
    pub calm_for: Duration,
    /// Whether it may be waiting for data from outside.
    pub has_socket: bool,
}

/// Why a task's listings need not wait for a writer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Excuse {
    /// The writer waits for the reader, so what it writes later is meant to come later.
    Awaits,
    /// It polls for `name`. Unless a rule makes sure that this is to come from the reader, that succeeds
    /// only if it comes from one of the tasks that were running, the last of which has the number `newest`.
    Polls { name: Name, is_sure: bool, newest: u64, is_only_reader: bool },
    /// It needs the room that the reader would free. The folder is sealed against it.
    Stalled,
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
        self.polls.is_some() || self.only_waits || has_launched && self.calm_for >= CALM_FOR
    }
}
