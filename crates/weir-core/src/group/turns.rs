//! Whose turn it is to make a directory.
//!
//! Every writer makes a scan's directory at the same moment, and all but one would log three changes in vain.
//! This is only a guess, and is not logged: the log still decides among those who go ahead.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{DirId, Name, NodeId};
use weir_proto::outbox::Outbox;

/// How long others wait for the node whose turn it is.
pub const TURN_LASTS: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Turns(BTreeMap<(DirId, Name), (NodeId, Duration)>);

impl Turns {
    /// False if it is another node's.
    pub fn take(&mut self, dir: DirId, name: Name, node: NodeId, out: &Outbox) -> bool {
        self.0.entry((dir, name)).or_insert((node, out.now)).0 == node
    }

    pub fn end(&mut self, dir: DirId, name: &Name) {
        if !self.0.is_empty() {
            self.0.remove(&(dir, name.clone()));
        }
    }

    pub fn tick(&mut self, out: &Outbox) {
        self.0.retain(|_, (_, since)| out.since(*since) < TURN_LASTS);
    }
}
