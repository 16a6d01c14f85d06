//! A view of only those names of a ruled directory that this node's programs have asked for.
//!
//! Every node writes or reads a few of a scan's files. Were each told of them all, a scan would cost the
//! square of the cluster. So the node *listens* for its names at the shard's leader, which sends it *notices*.
//! Each notice leaves the part exactly as the log had it at one version.

use std::collections::BTreeSet;
use std::time::Duration;

use super::dir::DirView;
use super::feed::{SILENT_AFTER, STALE_AFTER, WATCH_LIMIT};
use crate::client::Client;
use crate::{DirId, GroupId, Name, NodeId};
use weir_proto::message::{Body, Listen, Notice, ToLeader};
use weir_proto::outbox::Outbox;

/// Each new name costs a round trip, so a node that wants more than this many takes the whole directory.
pub const MOST_NAMES: usize = 32;

/// The members may never be level with a part, in a fired directory whose other names keep changing.
const MEMBERS_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Line {
    Due { is_repeat: bool },
    Asked { leader: NodeId, at: Duration },
    Open { leader: NodeId },
}

pub(super) struct Part {
    id: DirId,
    pub dir: DirView,
    /// `None` until it is loaded.
    pub version: Option<u64>,
    vouched_at: Option<Duration>,
    /// The wanted ones. They are only ever added to, so a count says which a notice speaks of.
    names: Vec<Name>,
    line: Line,
    /// The serials of the request that is loaded and of the last that was sent.
    loaded: u64,
    asked: u64,
    /// See [`Notice::members_at`].
    pub members_at: Option<u64>,
    /// Whether a program is to list the members, and since when one has waited for them.
    pub lists: bool,
    pub lacks_members_since: Option<Duration>,
}

impl Part {
    /// No notice that is on its way may have a serial a little above `serial`.
    pub fn new(id: DirId, serial: u64) -> Self {
        Self {
            id,
            dir: DirView::partial(),
            version: None,
            vouched_at: None,
            names: Vec::new(),
            line: Line::Due { is_repeat: false },
            loaded: serial,
            asked: serial,
            members_at: None,
            lists: false,
            lacks_members_since: None,
        }
    }

    pub fn is_fresh(&self, out: &Outbox) -> bool {
        self.vouched_at.is_some_and(|at| out.since(at) < STALE_AFTER)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.line, Line::Open { .. })
    }

    pub fn is_due(&self) -> bool {
        matches!(self.line, Line::Due { .. })
    }

    /// False if it has too many names for another.
    pub fn want(&mut self, name: Name) -> bool {
        if self.names.contains(&name) {
            return true;
        }
        let has_room = self.names.len() < MOST_NAMES;
        if has_room {
            self.names.push(name);
            self.ask_for_more();
        }
        has_room
    }

    /// Names that are wanted while a request is out share the next one.
    fn ask_for_more(&mut self) {
        if self.is_open() && self.names.len() > self.loaded_names() {
            self.line = Line::Due { is_repeat: false };
        }
    }

    /// What it has asked, or been sent, may have been lost.
    pub fn listen_again(&mut self) {
        if !self.is_due() {
            self.line = Line::Due { is_repeat: true };
        }
    }

    pub fn link_broke(&mut self, node: NodeId) {
        if matches!(self.line, Line::Asked { leader, .. } | Line::Open { leader } if leader == node)
        {
            self.listen_again();
        }
    }

    /// Sends the request, if one is due. False while it has to wait for a leader to be found.
    pub fn listen(&mut self, client: &mut Client, out: &mut Outbox) -> bool {
        let Line::Due { is_repeat } = self.line else { return true };
        let Some(leader) = client.routes.leader(self.group(), out) else { return false };
        self.asked += 1;
        self.line = Line::Asked { leader, at: out.now };
        let (dir, serial, names) = (self.id, self.asked, self.names.clone());
        let listen = ToLeader::Listen(Listen { dir, serial, names, is_repeat });
        out.send(leader, Body::Leader(self.group(), listen));
        true
    }

    /// Whether `notice` leads on from this version, or replaces it. If so its changes must be applied.
    pub fn admits(&mut self, from: NodeId, notice: &Notice, out: &Outbox) -> bool {
        let is_own = (self.loaded..=self.asked).contains(&notice.serial);
        let leads_on = (notice.from, notice.names_before) == (self.version, self.loaded_names());
        if Some(notice.to) < self.version {
            return false;
        }
        if !is_own || notice.from.is_some() && !leads_on {
            // One has been missed, or the leader has taken an old request for the last.
            let is_awaited = self.is_open() || notice.serial == self.asked;
            if is_awaited && (Some(notice.to) > self.version || notice.names > self.loaded_names())
            {
                self.listen_again();
            }
            return false;
        }
        if notice.serial == self.asked && matches!(self.line, Line::Asked { .. }) {
            self.line = Line::Open { leader: from };
        }
        let names = self.names.get(self.loaded_names()..notice.names);
        self.dir.set_scope(names, notice.is_empty);
        (self.loaded, self.version) = (notice.serial, Some(notice.to));
        (self.vouched_at, self.members_at) = (Some(out.now), notice.members_at);
        self.ask_for_more();
        true
    }

    pub fn loaded_names(&self) -> usize {
        self.dir.known_names().map_or(0, BTreeSet::len)
    }

    pub fn has_lacked_members_too_long(&self, out: &Outbox) -> bool {
        self.lacks_members_since.is_some_and(|at| out.since(at) >= MEMBERS_LIMIT)
    }

    /// When its next tick would do something, unless the leader speaks first.
    pub fn idle_until(&self) -> Option<Duration> {
        match self.line {
            _ if self.lacks_members_since.is_some() => None,
            Line::Open { .. } => Some(self.vouched_at? + SILENT_AFTER),
            Line::Due { .. } | Line::Asked { .. } => None,
        }
    }

    pub fn tick(&mut self, client: &mut Client, out: &Outbox) {
        let is_overdue = match self.line {
            Line::Asked { at, .. } => out.since(at) >= WATCH_LIMIT,
            Line::Open { .. } => self.vouched_at.is_none_or(|at| out.since(at) >= SILENT_AFTER),
            Line::Due { .. } => false,
        };
        if is_overdue {
            client.routes.doubt(self.group(), out);
            self.listen_again();
        }
    }

    fn group(&self) -> GroupId {
        GroupId::Shard(self.id.shard())
    }
}
