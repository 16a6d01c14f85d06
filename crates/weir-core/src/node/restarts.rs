//! Telling restarted replicas how far this node has come, and keeping its bookmarks.

use super::Core;
use super::keeper::Keeper;
use crate::group::Group;
use crate::{Bookmarks, GroupId, LogWrite, NodeId};
use weir_proto::message::{Body, Position};

/// Stored in place of the root group's log on a member that has no replica in it, before that group's
/// lineage. Without this, a cluster whose nodes mostly hold nothing could be founded a second time.
const MEMBER_MARK: &[u8] = b"member";

/// If `records` are a member's mark, the lineage that it names, or 0.
pub(super) fn marked_lineage(records: &[Vec<u8>]) -> Option<u64> {
    let [record] = records else { return None };
    Some(record.strip_prefix(MEMBER_MARK)?.try_into().map_or(0, u64::from_le_bytes))
}

/// What is stored for a group in which this node holds no replica.
pub(super) fn no_replica(group: GroupId, bookmarks: &Keeper) -> LogWrite {
    let lineage = bookmarks.founding.unwrap_or(0).to_le_bytes();
    match group {
        GroupId::Root => LogWrite::Replace(group, [MEMBER_MARK, &lineage].concat()),
        GroupId::Shard(_) => LogWrite::Erase(group),
    }
}

/// Today's catalog knows none of the files on a disk of an abandoned founding, and would delete them.
pub(super) fn check_founding(lineage: u64, bookmarks: &Keeper) -> Result<(), String> {
    match bookmarks.is_abandoned(lineage) {
        false => Ok(()),
        true => {
            Err("its disk was missing when the cluster started empty, and its files would now be \
                     deleted. To go back to them, run `weir down`, put every disk back, and delete \
                     `bookmarks` in the cluster's folder. To give them up, empty its data_dir"
                .into())
        }
    }
}

impl Core {
    /// For a server that has stopped taking part, in place of the last [`Effect::Bookmarks`].
    ///
    /// [`Effect::Bookmarks`]: crate::Effect::Bookmarks
    pub fn last_bookmarks(&self) -> Bookmarks {
        self.bookmarks.last()
    }

    /// Tells this catalog from any that the cluster had before it last started empty. None until known.
    pub fn lineage(&self) -> Option<u64> {
        self.bookmarks.founding
    }

    pub(super) fn keep_bookmarks(&mut self) {
        for (&id, group) in &self.groups {
            if let Some(bookmark) = group.bookmark() {
                self.bookmarks.note(id, bookmark);
                if id == GroupId::Root {
                    self.bookmarks.note_founding(bookmark.lineage);
                }
            }
        }
        let is_ahead = self.groups.values().any(|group| group.is_ahead_of_disk());
        self.bookmarks.advance(is_ahead, &self.config, &mut self.out);
    }

    pub(super) fn ask_for_positions(&mut self) {
        let asking = self.groups.iter_mut().map(|(&id, group)| (id, group.asks(&mut self.out)));
        for (id, nodes) in asking.collect::<Vec<_>>() {
            nodes.into_iter().for_each(|node| self.send_position(node, id, true));
        }
        self.ask_for_founding();
    }

    pub(super) fn ask_for_founding(&mut self) {
        if let (Some(_), None) = (self.incarnation(), self.bookmarks.founding)
            && let Some(leader) = self.client.routes.known(GroupId::Root)
        {
            self.send_position(leader, GroupId::Root, true);
        }
    }

    pub(super) fn on_position(&mut self, from: NodeId, id: GroupId, position: Position) {
        if position.wants_answer {
            self.send_position(from, id, false);
        }
        let lineage = position.survivor.as_ref().map(|it| it.lineage);
        if let (GroupId::Root, None) = (id, self.bookmarks.founding)
            && self.client.routes.known(id) == Some(from)
            && let Some(bookmark) =
                position.bookmark.filter(|it| position.is_awake && Some(it.lineage) == lineage)
        {
            self.bookmarks.note_founding(bookmark.lineage);
            if !self.groups.contains_key(&id) {
                self.out.write(no_replica(id, &self.bookmarks));
            }
        }
        if let Some(group) = self.groups.get_mut(&id) {
            group.on_position(from, position, &mut self.out);
        }
    }

    fn send_position(&mut self, to: NodeId, id: GroupId, wants_answer: bool) {
        let group = self.groups.get(&id);
        let hints = self.roster().replicas.get(&id).filter(|_| group.is_none());
        let position = Position {
            survivor: group.map(Group::survivor),
            is_awake: group.is_some_and(Group::is_awake),
            bookmark: self.bookmarks.get(id),
            hints: hints.cloned().unwrap_or_default(),
            wants_answer,
            is_stalled: self.stalled_for().is_some(),
        };
        self.out.send(to, Body::Position(id, Box::new(position)));
    }
}
