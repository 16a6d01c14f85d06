//! Telling restarted seats how far this node has come, and keeping its bookmarks.

use super::Core;
use crate::group::Group;
use crate::message::{Body, Position};
use crate::{Bookmarks, GroupId, NodeId};

impl Core {
    /// For a server that has stopped taking part, in place of the last [`Effect::Bookmarks`].
    ///
    /// [`Effect::Bookmarks`]: crate::Effect::Bookmarks
    pub fn last_bookmarks(&self) -> Bookmarks {
        self.bookmarks.last()
    }

    pub(super) fn keep_bookmarks(&mut self) {
        for (&id, group) in &self.groups {
            if let Some(bookmark) = group.bookmark() {
                self.bookmarks.note(id, bookmark);
            }
        }
        self.bookmarks.advance(&self.config, &mut self.out);
    }

    pub(super) fn ask_for_positions(&mut self) {
        let asking = self.groups.iter().map(|(&id, group)| (id, group.asks(&self.out)));
        for (id, nodes) in asking.collect::<Vec<_>>() {
            nodes.into_iter().for_each(|node| self.send_position(node, id, true));
        }
    }

    pub(super) fn on_position(&mut self, from: NodeId, id: GroupId, position: Position) {
        if position.wants_answer {
            self.send_position(from, id, false);
        }
        if let Some(group) = self.groups.get_mut(&id) {
            group.on_position(from, position, &mut self.out);
        }
    }

    fn send_position(&mut self, to: NodeId, id: GroupId, wants_answer: bool) {
        let group = self.groups.get(&id);
        let hints = self.roster().seats.get(&id).filter(|_| group.is_none());
        let position = Position {
            survivor: group.map(Group::survivor),
            is_awake: group.is_some_and(Group::is_awake),
            bookmark: self.bookmarks.get(id),
            hints: hints.cloned().unwrap_or_default(),
            wants_answer,
        };
        self.out.send(to, Body::Position(id, Box::new(position)));
    }
}
