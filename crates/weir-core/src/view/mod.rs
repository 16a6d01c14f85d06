//! This node's views: its copies of the roster and of the directories that it looks at.
//!
//! Programs are answered from here, so polling never reaches a leader. Each view is fed by a
//! parent and feeds a few children, so a leader's work does not grow with the number of watchers.

mod commit_or_fail_news;
mod dir;
mod feed;
mod proof;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use self::commit_or_fail_news::OpenFiles;
pub use self::dir::DirView;
pub(crate) use self::dir::contents;
pub(crate) use self::feed::PULSE_EVERY;
use self::feed::{Feed, STALE_AFTER};
pub(crate) use self::proof::{Moment, Proof};
use crate::change::Change;
use crate::client::Client;
use crate::message::{Body, ToLeader, ToView, Update};
use crate::outbox::Outbox;
use crate::{
    Answer, DirId, Effect, Entry, Fate, GenId, GroupId, Located, Name, NodeId, Progress, Racks,
    RequestId, Roster, Topic,
};

/// A view that nobody uses is dropped after this long.
const UNUSED_FOR: Duration = Duration::from_secs(30);
/// Unless it is of a directory of directories. The next scan will be looked for there.
const PARENT_UNUSED_FOR: Duration = Duration::from_secs(900);
/// A night passes through hundreds of directories a second, and each view costs memory and pulses.
/// So among more than this many, a small one goes sooner.
const MANY_VIEWS: usize = 256;
const SMALL_ENTRIES: usize = 64;

/// The most sizes that are remembered from dropped views.
const MAX_OLD_SIZES: usize = 1 << 16;

pub(crate) struct Views {
    views: BTreeMap<Topic, View>,
    roster: Roster,
    racks: Racks,
    /// The views whose watch is still to be sent.
    seeking: BTreeSet<Topic>,
    open_files: OpenFiles,
    /// The sizes that dropped views showed, oldest first. They are not logged, so a later leader may
    /// not know them, and they must not shrink.
    old_sizes: VecDeque<(DirId, GenId, Progress)>,
    /// Counts the updates that changed more than sizes.
    changes: u64,
    moment: Moment,
}

struct View {
    feed: Feed,
    /// Unused by the roster's view.
    dir: DirView,
    used_at: Duration,
    pins: usize,
    syncs: proof::Syncs,
    /// Answers that are held back until the view has reached a version.
    held: Vec<(u64, RequestId, Answer)>,
}

impl Views {
    pub fn new(out: &Outbox) -> Self {
        let (views, seeking) = (BTreeMap::new(), BTreeSet::new());
        let mut all = Self {
            views,
            roster: Roster::default(),
            racks: Racks::default(),
            seeking,
            open_files: OpenFiles::default(),
            old_sizes: VecDeque::new(),
            changes: 0,
            moment: Moment::default(),
        };
        all.view(Topic::Roster, out).pins = 1;
        all
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn racks(&self) -> &Racks {
        &self.racks
    }

    pub fn roster_version(&self) -> u64 {
        self.views.get(&Topic::Roster).and_then(|view| view.feed.version).unwrap_or(0)
    }

    pub fn highest_version(&self, group: GroupId) -> u64 {
        let views = self.views.iter().filter(|(topic, _)| topic.group() == group);
        views.filter_map(|(_, view)| view.feed.version).max().unwrap_or(0)
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Starts the view if need be, and keeps it for a while.
    fn view(&mut self, topic: Topic, out: &Outbox) -> &mut View {
        let view = self.views.entry(topic).or_insert_with(|| {
            self.seeking.insert(topic);
            View {
                feed: Feed::new(topic),
                dir: DirView::default(),
                used_at: out.now,
                pins: 0,
                syncs: Default::default(),
                held: Vec::new(),
            }
        });
        view.used_at = out.now;
        view
    }

    pub fn directory(&mut self, dir: DirId, out: &Outbox) -> Option<&DirView> {
        let view = self.view(Topic::Dir(dir), out);
        view.feed.is_fresh(out).then_some(&view.dir)
    }

    pub fn pin(&mut self, dir: DirId, out: &Outbox) {
        self.view(Topic::Dir(dir), out).pins += 1;
    }

    pub fn unpin(&mut self, dir: DirId, out: &Outbox) {
        let view = self.view(Topic::Dir(dir), out);
        view.pins = view.pins.saturating_sub(1);
    }

    /// Starts loading a view that will be needed soon.
    pub fn prepare(&mut self, topic: Topic, out: &Outbox) {
        self.view(topic, out);
    }

    /// Gives `answer` once the view has reached `version`.
    pub fn answer_at(
        &mut self,
        topic: Topic,
        version: u64,
        request: RequestId,
        answer: Answer,
        out: &mut Outbox,
    ) {
        let view = self.view(topic, out);
        view.expect(version, out);
        view.held.push((version, request, answer));
        view.release(out);
    }

    /// Shows at once what one of this node's own requests did.
    pub fn run_ahead(
        &mut self,
        dir: DirId,
        name: Name,
        entry: Option<Arc<Entry>>,
        version: u64,
        out: &mut Outbox,
    ) {
        self.open_files.saw(entry.as_deref(), out);
        let view = self.view(Topic::Dir(dir), out);
        view.expect(version, out);
        if view.feed.version < Some(version)
            && view.dir.run_ahead(&name, entry, version, out.wall_ns)
        {
            self.changes += 1;
            out.emit(Effect::NameChanged { dir, name });
            out.emit(Effect::DirChanged { dir, wholly: false });
        }
    }

    pub fn track(&mut self, dir: DirId, generation: GenId, out: &Outbox) {
        let is_shown = self.view(Topic::Dir(dir), out).dir.is_growing(generation);
        self.open_files.track(dir, generation, is_shown);
    }

    pub fn untrack(&mut self, generation: GenId) {
        self.open_files.untrack(generation);
    }

    pub fn located(&mut self, generation: GenId, located: Option<Located>, out: &mut Outbox) {
        if let Some(dir) = self.open_files.located(generation, located, out) {
            self.prepare(Topic::Dir(dir), out);
        }
    }

    pub fn settle(&mut self, generation: GenId, fate: Fate, out: &mut Outbox) {
        self.open_files.settle(generation, Some(fate), out);
    }

    pub fn handle(&mut self, from: NodeId, topic: Topic, message: ToView, out: &mut Outbox) {
        match (message, self.views.get_mut(&topic)) {
            (ToView::Attach { have }, _) => self.attach(topic, from, have, out),
            (ToView::Parent(parent), Some(view)) => view.feed.adopt(from, parent, out),
            (ToView::Detach, Some(view)) => drop(view.feed.children.remove(&from)),
            (ToView::Patience(extra), Some(view)) => view.feed.be_patient(from, extra, out),
            (ToView::Update { update, age, hops }, Some(view)) => {
                if view.feed.admits(from, &update, out) {
                    self.update(topic, update, age, hops, out);
                } else if view.feed.needs_watch() {
                    self.seeking.insert(topic);
                }
            }
            (ToView::Update { .. } | ToView::Patience(_), None) => {
                out.send(from, Body::View(topic, ToView::Detach))
            }
            (ToView::Parent(_) | ToView::Detach, None) => {}
        }
    }

    pub fn attach(&mut self, topic: Topic, child: NodeId, have: Option<u64>, out: &mut Outbox) {
        self.view(topic, out).feed.children.insert(child);
        let view = &self.views[&topic];
        if let Some(to) = view.feed.version {
            let from = have.map(|have| have.min(to));
            let (from, changes) = match (topic, from.and_then(|from| view.dir.since(from))) {
                (Topic::Dir(_), Some(changes)) => (from, changes),
                _ if from == Some(to) => (from, Vec::new()),
                (Topic::Dir(_), None) => (None, view.dir.contents()),
                (Topic::Roster, _) => (None, self.roster.snapshot()),
            };
            view.feed.send(child, Arc::new(Update::new(from, to, changes)), 0, out);
        }
    }

    fn update(
        &mut self,
        topic: Topic,
        mut update: Arc<Update>,
        age: Duration,
        hops: u8,
        out: &mut Outbox,
    ) {
        let Some(view) = self.views.get_mut(&topic) else { return };
        let (was_fresh, from) = (view.feed.is_fresh(out), view.feed.version);
        if update.from.is_none() && from.is_some() && topic != Topic::Roster {
            update = Arc::new(Update::new(from, update.to, view.dir.difference(&update.changes)));
        }
        view.feed.version = Some(update.to);
        view.feed.vouched_at = view.feed.vouched_at.max(out.now.checked_sub(age));
        view.feed.forward(&update, hops, out);
        let changed = from != Some(update.to);
        self.changes += u64::from(changed);
        match topic {
            Topic::Roster => {
                if update.from.is_none() {
                    self.roster = Roster::default();
                }
                update.changes.iter().for_each(|change| self.roster.apply(change));
                if update.changes.iter().any(|change| matches!(change, Change::Member(_))) {
                    self.racks = self.roster.racks();
                }
                self.roster.version = update.to;
                if changed {
                    out.emit(Effect::RosterChanged);
                }
            }
            Topic::Dir(dir) => {
                let taken = view.dir.apply(&update.changes, update.to, out.wall_ns, |entry| {
                    self.open_files.saw(entry, out)
                });
                if from.is_none() {
                    let old = self.old_sizes.iter().filter(|(of, ..)| *of == dir);
                    old.for_each(|&(_, id, progress)| view.dir.recall(id, progress));
                }
                let mut wholly = !was_fresh && view.feed.is_fresh(out);
                for change in update.changes.iter().filter(|_| was_fresh) {
                    match change {
                        Change::Entry(name, _) => {
                            out.emit(Effect::NameChanged { dir, name: name.clone() })
                        }
                        Change::Entries(_) => wholly = true,
                        _ => {}
                    }
                }
                self.open_files.lost_sight_of(&taken);
                if wholly || changed {
                    out.emit(Effect::DirChanged { dir, wholly });
                }
            }
        }
        view.release(out);
    }

    /// Asks the leader for a place again, starting the view if need be.
    pub fn watch_again(&mut self, topic: Topic, out: &mut Outbox) {
        self.view(topic, out).feed.seek(false, out);
        self.seeking.insert(topic);
    }

    /// Repeats unanswered watches. A new leader knows nothing of the old one's trees, so it is
    /// sent all.
    pub fn leader_found(&mut self, group: GroupId, is_new: bool, out: &mut Outbox) {
        for (&topic, view) in self.views.iter_mut().filter(|(topic, _)| topic.group() == group) {
            if is_new || view.feed.parent().is_none() {
                view.feed.seek(false, out);
                self.seeking.insert(topic);
            }
        }
    }

    pub fn link_broke(&mut self, node: NodeId, out: &mut Outbox) {
        for (&topic, view) in &mut self.views {
            view.feed.children.remove(&node);
            if view.feed.parent() == Some(node) {
                view.feed.seek(true, out);
                self.seeking.insert(topic);
            }
        }
    }

    pub fn idle_until(&self) -> Option<Duration> {
        // This is asked at every poll.
        (self.views.len() <= MANY_VIEWS).then_some(())?;
        self.views.values().try_fold(Duration::MAX, |at, it| Some(at.min(it.feed.idle_until()?)))
    }

    pub fn tick(&mut self, timeout: Duration, client: &mut Client, out: &mut Outbox) {
        for dir in self.open_files.tick(
            |dir, id| self.views.get(&Topic::Dir(dir)).is_some_and(|view| view.dir.is_growing(id)),
            out,
        ) {
            self.prepare(Topic::Dir(dir), out);
        }
        // Any sooner, and it could come back older, from a relay that had been cut off.
        let briefly = UNUSED_FOR.min(timeout.saturating_add(STALE_AFTER));
        let are_many = self.views.len() > MANY_VIEWS;
        self.views.retain(|&topic, view| {
            view.feed.children.retain(|child| {
                self.roster.members.get(child).is_none_or(|member| member.is_live())
                    || topic == Topic::Roster
            });
            let limit = match are_many {
                true if view.dir.len() <= SMALL_ENTRIES => briefly,
                false if view.dir.has_had_subdirectory => PARENT_UNUSED_FOR,
                _ => UNUSED_FOR,
            };
            let is_used = view.pins > 0
                || !view.held.is_empty()
                || !view.feed.children.is_empty()
                || out.since(view.used_at) < limit;
            if let (false, Topic::Dir(dir)) = (is_used, topic) {
                self.old_sizes.retain(|(of, ..)| *of != dir || view.feed.version.is_none());
                self.old_sizes.extend(view.dir.sizes().map(|(id, progress)| (dir, id, progress)));
                self.old_sizes.drain(..self.old_sizes.len().saturating_sub(MAX_OLD_SIZES));
                view.feed.detach(out);
                if let Some(leader) = client.routes.known(topic.group()) {
                    out.send(leader, Body::Leader(topic.group(), ToLeader::Unwatch(topic)));
                }
            } else if view.feed.tick(client, out) {
                self.seeking.insert(topic);
            }
            is_used
        });
    }

    /// Sends the watches and lookups that are due.
    pub fn advance(&mut self, client: &mut Client, out: &mut Outbox) {
        self.seeking.retain(|topic| {
            self.views.get_mut(topic).is_some_and(|view| !view.feed.watch(client, out))
        });
        self.open_files.advance(client);
    }
}

impl View {
    /// Every writer waits to see its scan's directory. The scan's own tree is new, and too busy to be disturbed.
    fn expect(&mut self, version: u64, out: &Outbox) {
        if self.feed.version < Some(version) && self.dir.has_had_subdirectory {
            self.feed.hurry(out);
        }
    }

    fn release(&mut self, out: &mut Outbox) {
        for (_, request, answer) in
            self.held.extract_if(.., |(version, ..)| Some(*version) <= self.feed.version)
        {
            out.emit(Effect::Answer { request, answer });
        }
        if self.held.is_empty() {
            self.held = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Now;

    #[test]
    fn small_views_go_early_only_when_there_are_many() {
        let left_after = |dirs: u64, seconds| {
            let mut out = Outbox::new(NodeId(1), 0, Now::default());
            let (mut views, mut client) = (Views::new(&out), Client::new(&mut out));
            (0..dirs).for_each(|serial| {
                views.prepare(Topic::Dir(DirId { serial, ..DirId::ROOT }), &out)
            });
            views.pin(DirId::ROOT, &out);
            out.now = Duration::from_secs(seconds);
            views.tick(Duration::from_secs(10), &mut client, &mut out);
            views.views.len() - 1
        };
        assert_eq!([left_after(1000, 12), left_after(1000, 13)], [1000, 1]);
        assert_eq!([left_after(100, 29), left_after(100, 30)], [100, 1]);
    }
}
