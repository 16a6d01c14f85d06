//! Which levels this process and its peers speak, and whether two of them can talk.

use std::collections::HashMap;

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use weir_core::{Level, Levels, NodeId};

/// What one end of a connection says of itself. It keeps this form in every release.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub levels: Levels,
    /// The highest level that it knows the cluster to have reached.
    pub reached: Level,
}

pub struct Speech {
    pub levels: Levels,
    reached: watch::Sender<Level>,
    heard: watch::Sender<Level>,
    /// The newest level of each node, as of its last greeting.
    peers: RwLock<HashMap<NodeId, Level>>,
}

impl Terms {
    /// Nodes must speak the same level. A command may speak any that the cluster has not left behind.
    pub fn check(caller: Self, server: Self, is_node: bool) -> Result<(), String> {
        let reached = caller.reached.max(server.reached);
        let (caller, server) = (caller.levels, server.levels);
        let is_alike = !is_node || caller.at(reached) == server.at(reached);
        let cause = match caller.shared_with(server) {
            Some(shared) if shared >= reached && is_alike => return Ok(()),
            Some(shared) if shared < reached => format!(
                "the cluster has risen to {reached}, so install a release that speaks it, or raise \
                 --max-level"
            ),
            _ if caller.newest.min(server.newest) < Level::DIRECT => format!(
                "0.11.0 and earlier cannot run beside {}, so stop all servers with the old release's \
                 `weir down`, and then use one release on every host",
                env!("CARGO_PKG_VERSION")
            ),
            _ => {
                "upgrade one release at a time, and let the cluster's level rise in between".into()
            }
        };
        Err(format!("the caller speaks {caller} and the server {server}; {cause}"))
    }
}

impl Speech {
    pub(crate) fn new(levels: Levels) -> Self {
        Self {
            levels,
            reached: Default::default(),
            heard: Default::default(),
            peers: Default::default(),
        }
    }

    pub(crate) fn terms(&self) -> Terms {
        Terms { levels: self.levels, reached: self.levels.newest.min(*self.reached.borrow()) }
    }

    /// Takes in a node's greeting, also one that is refused.
    pub(crate) fn hear(&self, peer: NodeId, terms: Terms) {
        self.peers.write().insert(peer, terms.levels.newest);
        self.heard.send_if_modified(|last| {
            std::mem::replace(last, terms.reached) != terms.reached
                || terms.reached > self.levels.newest
        });
    }

    /// Turns away whoever does not speak `level`, from now on.
    pub fn reach(&self, level: Level) {
        self.reached.send_replace(level);
    }

    /// The cluster's level, by the last greeting from another node.
    pub fn heard(&self) -> watch::Receiver<Level> {
        self.heard.subscribe()
    }

    /// The cluster's level, by [`Self::reach`].
    pub fn reached(&self) -> watch::Receiver<Level> {
        self.reached.subscribe()
    }

    /// Whether `peer`, by its last greeting, speaks only levels below this process's.
    pub fn is_older(&self, peer: NodeId) -> bool {
        self.peers.read().get(&peer).is_some_and(|&newest| newest < self.levels.oldest)
    }

    /// Whether the cluster has risen past `peer` since its greeting, so that it must be sent no more.
    pub fn has_left_behind(&self, peer: NodeId) -> bool {
        self.peers.read().get(&peer).is_some_and(|&newest| newest < *self.reached.borrow())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn terms([oldest, newest, reached]: [u32; 3]) -> Terms {
        let levels = Levels { oldest: Level(oldest), newest: Level(newest) };
        Terms { levels, reached: Level(reached) }
    }

    #[test]
    fn nodes_talk_at_the_clusters_level_and_commands_at_any_since() {
        for (one, other, as_nodes, as_command) in [
            ([10, 10, 10], [10, 11, 10], true, true),
            ([10, 10, 10], [10, 11, 11], false, false),
            ([10, 11, 0], [11, 12, 11], true, true),
            ([10, 11, 10], [11, 12, 10], false, true),
            // All were stopped at level 10, and have skipped a release.
            ([11, 12, 10], [11, 12, 10], true, true),
            ([10, 11, 11], [12, 13, 0], false, false),
        ] {
            for [caller, server] in [[one, other], [other, one]] {
                let can_talk =
                    |is_node| Terms::check(terms(caller), terms(server), is_node).is_ok();
                let found = (can_talk(true), can_talk(false));
                assert_eq!(found, (as_nodes, as_command), "{caller:?} calls {server:?}");
            }
        }
    }
}
