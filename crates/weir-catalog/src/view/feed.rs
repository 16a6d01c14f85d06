//! One view's place in its push tree: where its updates come from, and who gets them next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::client::Client;
use crate::{NodeId, Topic};
use weir_proto::change::Change;
use weir_proto::message::{Body, ToLeader, ToView, Update};
use weir_proto::outbox::Outbox;

/// A leader pushes this often even when nothing has changed.
pub const PULSE_EVERY: Duration = Duration::from_millis(500);

/// A relay that has had nothing to pass on for this long says that it is still there.
const KEEPALIVE_AFTER: Duration = Duration::from_millis(800);

/// A parent that is silent for this long is left for one further up.
pub(super) const SILENT_AFTER: Duration = Duration::from_millis(1400);

/// Or for this long while a program waits, but only this often, lest an overload send all to the leader.
const HURRIED_AFTER: Duration = Duration::from_millis(60);
const HURRIED_EVERY: Duration = Duration::from_secs(30);

/// A view that the leader has not vouched for in this long answers nobody.
pub(super) const STALE_AFTER: Duration = Duration::from_secs(3);

/// How long the answer to a watch may take.
pub(super) const WATCH_LIMIT: Duration = Duration::from_secs(1);

/// A parent that speaks, but has had nothing current for this long, may be part of a ring.
const ADRIFT_AFTER: Duration = Duration::from_secs(6);

/// An update with more changes than this is announced, with this much time for each. Otherwise a
/// child would give up on a busy parent, and make another send it all again.
const LARGE_CHANGES: usize = 10_000;
const TIME_PER_CHANGE: Duration = Duration::from_micros(50);

/// No tree is this deep. But places given by two leaders can form a ring, in which an update would
/// go round for ever and keep stale views looking fresh.
const MAX_HOPS: u8 = 16;

#[derive(Clone, Copy)]
enum Source {
    /// A part has been enough so far.
    Unwanted,
    /// A watch is to be sent, or was at this time.
    Seeking { asked_at: Option<Duration>, avoid: Option<NodeId> },
    Parent {
        node: NodeId,
        since: Duration,
        /// When it counts as silent, unless it speaks first.
        silent_at: Duration,
        asked_whole_at: Option<Duration>,
    },
}

pub(super) struct Feed {
    topic: Topic,
    source: Source,
    /// `None` until it is loaded.
    pub version: Option<u64>,
    /// When the leader last vouched for this version.
    pub vouched_at: Option<Duration>,
    pub children: BTreeSet<NodeId>,
    sent_at: Duration,
    /// Since when a program has waited with no word from the parent.
    awaited_at: Option<Duration>,
    patient_until: Duration,
}

impl Feed {
    pub fn new(topic: Topic) -> Self {
        Self {
            topic,
            source: Source::Unwanted,
            version: None,
            vouched_at: None,
            children: BTreeSet::new(),
            sent_at: Duration::ZERO,
            awaited_at: None,
            patient_until: Duration::ZERO,
        }
    }

    pub fn is_wanted(&self) -> bool {
        !matches!(self.source, Source::Unwanted)
    }

    /// True if a watch is now due.
    pub fn want(&mut self) -> bool {
        let is_new = !self.is_wanted();
        if is_new {
            self.source = Source::Seeking { asked_at: None, avoid: None };
        }
        is_new
    }

    pub fn is_fresh(&self, out: &Outbox) -> bool {
        self.vouched_at.is_some_and(|at| out.since(at) < STALE_AFTER)
    }

    /// When its next tick would do something, unless its parent speaks first.
    pub fn idle_until(&self) -> Option<Duration> {
        let (Source::Parent { silent_at, .. }, None) = (self.source, self.awaited_at) else {
            return None;
        };
        let until = silent_at.min(self.vouched_at? + STALE_AFTER);
        Some(if self.children.is_empty() {
            until
        } else {
            until.min(self.sent_at + KEEPALIVE_AFTER)
        })
    }

    pub fn parent(&self) -> Option<NodeId> {
        match self.source {
            Source::Parent { node, .. } => Some(node),
            Source::Seeking { .. } | Source::Unwanted => None,
        }
    }

    /// The leader has answered with a later version than this.
    pub fn hurry(&mut self, out: &Outbox) {
        if self.parent().is_some() && out.now >= self.patient_until {
            self.awaited_at.get_or_insert(out.now);
        }
    }

    /// Leaves the parent, to ask the leader for another. With `blame`, for one further up.
    pub fn seek(&mut self, blame: bool, out: &mut Outbox) {
        self.detach(out);
        self.awaited_at = None;
        let avoid = match self.source {
            Source::Parent { node, .. } => blame.then_some(node),
            Source::Seeking { avoid, .. } => avoid,
            Source::Unwanted => return,
        };
        self.source = Source::Seeking { asked_at: None, avoid };
    }

    pub fn detach(&self, out: &mut Outbox) {
        if let Some(parent) = self.parent() {
            out.send(parent, Body::View(self.topic, ToView::Detach));
        }
    }

    /// Sends the watch, if one is due. False while it has to wait for a leader to be found.
    pub fn watch(&mut self, client: &mut Client, out: &mut Outbox) -> bool {
        let Source::Seeking { asked_at: asked_at @ None, avoid } = &mut self.source else {
            return true;
        };
        let Some(leader) = client.routes.leader(self.topic.group(), out) else { return false };
        *asked_at = Some(out.now);
        let watch = ToLeader::Watch { topic: self.topic, have: self.version, avoid: *avoid };
        out.send(leader, Body::Leader(self.topic.group(), watch));
        true
    }

    pub fn adopt(&mut self, leader: NodeId, parent: NodeId, out: &mut Outbox) {
        if self.parent().is_none() {
            self.source = Source::Parent {
                node: parent,
                since: out.now,
                silent_at: out.now + SILENT_AFTER * 2,
                asked_whole_at: None,
            };
            self.children.remove(&parent);
            // A leader that names itself has attached this node already.
            if parent != leader {
                out.send(parent, Body::View(self.topic, ToView::Attach { have: self.version }));
            }
        }
    }

    /// Whether an update from `from` leads on from this version, or replaces it. Asks for the
    /// whole topic if one was missed.
    pub fn admits(&mut self, from: NodeId, update: &Update, out: &mut Outbox) -> bool {
        let Source::Parent { node, silent_at, asked_whole_at, .. } = &mut self.source else {
            return false;
        };
        if *node != from {
            out.send(from, Body::View(self.topic, ToView::Detach));
            return false;
        }
        (*silent_at, self.awaited_at) = (out.now + SILENT_AFTER, None);
        if self.version > Some(update.to) {
            return false;
        }
        if update.from.is_none() || update.from == self.version {
            *asked_whole_at = None;
            return true;
        }
        if self.version != Some(update.to)
            && asked_whole_at.is_none_or(|at| out.since(at) >= WATCH_LIMIT)
        {
            *asked_whole_at = Some(out.now);
            if from == out.me {
                self.seek(false, out);
            } else {
                out.send(from, Body::View(self.topic, ToView::Attach { have: self.version }));
            }
        }
        false
    }

    pub fn be_patient(&mut self, from: NodeId, extra: Duration, out: &Outbox) {
        if let Source::Parent { node, silent_at, since, .. } = &mut self.source
            && *node == from
        {
            let extra = extra.min(ADRIFT_AFTER * 10);
            (*silent_at, self.awaited_at) = (out.now + SILENT_AFTER + extra, None);
            self.patient_until = self.patient_until.max(out.now + extra);
            if !extra.is_zero() {
                *since = out.now + extra;
            }
        }
    }

    pub fn send(&self, child: NodeId, update: Arc<Update>, hops: u8, out: &mut Outbox) {
        let changes: usize = update.changes.iter().map(Change::weight).sum();
        if changes > LARGE_CHANGES {
            let extra = TIME_PER_CHANGE * changes as u32;
            out.send(child, Body::View(self.topic, ToView::Patience(extra)));
        }
        let age = self.vouched_at.map_or(STALE_AFTER, |at| out.since(at));
        out.send(child, Body::View(self.topic, ToView::Update { update, age, hops }));
    }

    pub fn forward(&mut self, update: &Arc<Update>, hops: u8, out: &mut Outbox) {
        self.sent_at = out.now;
        for &child in self.children.iter().filter(|_| hops < MAX_HOPS) {
            self.send(child, update.clone(), hops + 1, out);
        }
    }

    /// True if a watch is now due.
    pub fn tick(&mut self, client: &mut Client, out: &mut Outbox) -> bool {
        if out.every(KEEPALIVE_AFTER, &mut self.sent_at) {
            match self.version {
                Some(to) => self.forward(&Arc::new(Update::new(Some(to), to, Vec::new())), 0, out),
                None => {
                    for &child in &self.children {
                        out.send(child, Body::View(self.topic, ToView::Patience(Duration::ZERO)));
                    }
                }
            }
        }
        match &mut self.source {
            Source::Unwanted => {}
            Source::Seeking { asked_at, .. } => {
                if asked_at.take_if(|at| out.since(*at) >= WATCH_LIMIT).is_some() {
                    client.routes.doubt(self.topic.group(), out);
                }
            }
            &mut Source::Parent { node, since, silent_at, .. } => {
                let is_silent = out.now >= silent_at;
                let current_at = self.vouched_at.unwrap_or(since).max(since);
                let is_leader = client.routes.known(self.topic.group()) == Some(node);
                if !is_leader && self.awaited_at.is_some_and(|at| out.since(at) >= HURRIED_AFTER) {
                    self.patient_until = out.now + HURRIED_EVERY;
                    self.seek(true, out);
                } else if is_silent || out.since(current_at) >= ADRIFT_AFTER {
                    if is_leader {
                        client.routes.doubt(self.topic.group(), out);
                    }
                    // A parent that still speaks is not passed over: it will find its own way.
                    self.seek(is_silent, out);
                }
            }
        }
        self.needs_watch()
    }

    pub fn needs_watch(&self) -> bool {
        matches!(self.source, Source::Seeking { asked_at: None, .. })
    }
}
