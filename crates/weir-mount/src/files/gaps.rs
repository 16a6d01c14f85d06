//! What a task's inputs lack, which marks its outputs as incomplete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::time::Instant;
use weir_core::{GenId, Mark};

use crate::kept::{Hindrance, Ticket};

#[derive(Default)]
pub(crate) struct Gaps {
    pub mark: Mutex<Option<Mark>>,
    /// As much of that as its open outputs, and their followers on this node, are known to have.
    pub passed_on: Mutex<Option<Mark>>,
    /// The inputs that were growing when it opened them, and may yet be marked. One leaves only after
    /// its last mark has been added.
    pub followed: Mutex<BTreeMap<GenId, Option<Hindrance>>>,
    /// Those of them that grow on other nodes, so that only the log is sure to have their marks.
    pub followed_elsewhere: Mutex<BTreeSet<GenId>>,
    /// When the last answered round of questions about those began. It is locked during a round.
    pub asked_at: tokio::sync::Mutex<Option<Instant>>,
    /// Set once it has the marks of the descriptors that it started with.
    pub inherited: tokio::sync::OnceCell<()>,
    /// Its marks would not outlast its node's loss, so it may come back only without any.
    pub ticket: OnceLock<Arc<Ticket>>,
}

impl Gaps {
    pub fn add(&self, mark: &Mark) {
        self.ticket.get().inspect(|ticket| ticket.void());
        Mark::add(&mut self.mark.lock(), mark);
    }
}
