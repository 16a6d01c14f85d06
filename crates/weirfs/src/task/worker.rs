//! What `weir work` and its node's server say to each other, on the socket that `weir run` uses.

use serde::{Deserialize, Serialize};
use weir_core::{Name, Verdict};

/// The first line from `weir work`.
#[derive(Serialize, Deserialize)]
pub struct Enlist {
    pub step: String,
    pub each: String,
    pub slots: u32,
}

#[derive(Serialize, Deserialize)]
pub enum ToWorker {
    /// No rule names a step that writes the matches.
    Endless,
    /// Start an attempt of this match, under the claim with this number.
    Run(u64, Name),
    /// The node has lost its membership, and with it every attempt so far.
    Lost,
    /// It has been taken out of the queue for a claim that did not start, until it answers.
    Ping,
    /// The last line, unless the server stops. An error says why it cannot go on.
    Ended(Result<Verdict, String>),
    /// The refusal of its [`Opening`](super::opening::Opening).
    Err(String),
}

#[derive(Serialize, Deserialize)]
pub enum FromWorker {
    /// The `weir run` for this claim has ended badly, perhaps before its task began.
    Failed(u64),
    Pong,
}
