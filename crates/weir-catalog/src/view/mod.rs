//! This node's views: its copies of the roster and of the directories that it looks at.
//!
//! Programs are answered from here, so polling never reaches a leader. Each view is fed by a
//! parent and feeds a few children, so a leader's work does not grow with the number of watchers.
//! But of a ruled directory a node has only a [part], until a program reads more than a few of its names.

mod commit_or_fail_news;
mod dir;
mod feed;
mod part;
mod proof;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use self::commit_or_fail_news::OpenFiles;
pub use self::dir::contents;
pub use self::dir::{DirView, Lacks};
pub use self::feed::PULSE_EVERY;
use self::feed::{Feed, STALE_AFTER};
pub use self::part::MOST_NAMES;
use self::part::Part;
pub use self::proof::{Moment, Proof};
use crate::client::Client;
use crate::{
    Answer, DirId, Effect, Entry, Fate, GenId, GroupId, Located, Name, NodeId, Progress, Racks,
    RequestId, Roster, Topic,
};
use weir_proto::change::Change;
use weir_proto::message::{Body, Notice, ToLeader, ToView, Update};
use weir_proto::outbox::Outbox;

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

pub struct Views {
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
    /// Where the last part's serials began.
    serial: u64,
}

struct View {
    feed: Feed,
    /// Unused by the roster's view.
    dir: DirView,
    /// Programs are answered from this, until the whole directory is wanted and has caught up with it.
    part: Option<Box<Part>>,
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
            // So that a notice meant for this node's last process matches nothing.
            serial: out.rng.clone().u64(..1 << 62),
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
        views.filter_map(|(_, view)| view.feed.version.max(view.version())).max().unwrap_or(0)
    }

    pub fn is_seeking(&self) -> bool {
        !self.seeking.is_empty()
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Starts the view if need be, and keeps it for a while.
    fn view(&mut self, topic: Topic, out: &Outbox) -> &mut View {
        let view = self.views.entry(topic).or_insert_with(|| {
            self.seeking.insert(topic);
            self.serial += 1 << 32;
            let part =
                if let Topic::Dir(dir) = topic { Some(Part::new(dir, self.serial)) } else { None };
            let mut view = View {
                part: part.map(Box::new),
                feed: Feed::new(topic),
                dir: DirView::default(),
                used_at: out.now,
                pins: 0,
                syncs: Default::default(),
                held: Vec::new(),
            };
            if view.part.is_none() {
                view.feed.want();
            }
            view
        });
        view.used_at = out.now;
        view
    }

    /// The same, for all of the topic.
    fn whole(&mut self, topic: Topic, out: &Outbox) -> &mut View {
        if self.view(topic, out).feed.want() {
            self.seeking.insert(topic);
        }
        self.view(topic, out)
    }

    pub fn directory(&mut self, dir: DirId, out: &Outbox) -> Option<&DirView> {
        let view = self.whole(Topic::Dir(dir), out);
        (view.part.is_none() && view.feed.is_fresh(out)).then_some(&view.dir)
    }

    /// The view that programs are answered from.
    pub fn known(&mut self, dir: DirId, out: &Outbox) -> Option<&DirView> {
        if let Some(part) = self.view(Topic::Dir(dir), out).part.as_ref().filter(|it| it.lists) {
            let at = part.members_at;
            let listed = self.view(Topic::Members(dir), out);
            let is_level = at.is_some() && listed.feed.version == at;
            let members = is_level.then(|| listed.dir.pushed_entries().clone());
            let part = self.view(Topic::Dir(dir), out).part.as_mut()?;
            part.lacks_members_since.take_if(|_| is_level);
            part.dir.set_members(members);
        }
        let view = self.view(Topic::Dir(dir), out);
        view.is_fresh(out).then(|| view.shown())
    }

    /// The members as far as this node has heard of them, with their version. They may trail the directory.
    pub fn members_so_far(&mut self, dir: DirId, out: &Outbox) -> Option<(u64, DirView)> {
        let listed = self.view(Topic::Members(dir), out);
        Some((listed.feed.version?, listed.dir.snapshot()))
    }

    /// Sends for what a look has lacked. True if that is nothing, and so its result holds.
    pub fn send_for(&mut self, dir: DirId, lacks: Lacks, out: &Outbox) -> bool {
        let (topic, holds) = (Topic::Dir(dir), lacks.is_empty());
        if holds && !lacks.will_list {
            return true;
        }
        let Some(part) = &mut self.view(topic, out).part else { return holds };
        let lists = lacks.members || lacks.will_list;
        part.lists |= lists;
        if lacks.members {
            part.lacks_members_since.get_or_insert(out.now);
        }
        if lacks.all || !lacks.names.into_iter().all(|name| part.want(name)) {
            tracing::debug!("a program needs the whole view of {}", part.dir.info().path);
            self.whole(topic, out);
        } else if lists {
            self.prepare(Topic::Members(dir), out);
        }
        let is_due = self.view(topic, out).needs_to_ask();
        self.seeking.extend(is_due.then_some(topic));
        holds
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
        entry: Option<weir_proto::Shared<Entry>>,
        version: u64,
        out: &mut Outbox,
    ) {
        self.open_files.saw(entry.as_deref(), out);
        let view = self.view(Topic::Dir(dir), out);
        view.expect(version, out);
        if view.version() < Some(version)
            && view.shown_mut().run_ahead(&name, entry, version, out.wall_ns)
        {
            self.changes += 1;
            out.emit(Effect::NameChanged { dir, name });
            out.emit(Effect::DirChanged { dir, wholly: false });
        }
    }

    pub fn track(&mut self, dir: DirId, generation: GenId, out: &Outbox) {
        let is_shown = self.view(Topic::Dir(dir), out).shown().is_growing(generation);
        self.open_files.track(dir, generation, is_shown);
    }

    pub fn untrack(&mut self, generation: GenId) {
        self.open_files.untrack(generation);
    }

    pub fn located(&mut self, generation: GenId, located: Option<Located>, out: &mut Outbox) {
        let names = Vec::from_iter(located.iter().map(|it| it.path.split().1.into()));
        if let Some(dir) = self.open_files.located(generation, located, out) {
            self.send_for(dir, Lacks { names, ..Lacks::default() }, out);
        }
    }

    pub fn settle(&mut self, generation: GenId, fate: Fate, out: &mut Outbox) {
        self.open_files.settle(generation, Some(fate), out);
    }

    pub fn handle(&mut self, from: NodeId, topic: Topic, message: ToView, out: &mut Outbox) {
        // A part that has just asked for names may be given a parent instead, and an update may overtake that.
        let has_use = |view: &&mut View| {
            view.feed.is_wanted() || view.part.as_ref().is_some_and(|part| !part.is_open())
        };
        match (message, self.views.get_mut(&topic).filter(has_use)) {
            (ToView::Notice(notice), _) => self.notice(from, topic, *notice, out),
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
        self.whole(topic, out).feed.children.insert(child);
        let view = &self.views[&topic];
        if let Some(to) = view.feed.version {
            let from = have.map(|have| have.min(to));
            let (from, changes) = match (topic, from.and_then(|from| view.dir.since(from))) {
                (Topic::Dir(_), Some(changes)) => (from, changes),
                _ if from == Some(to) => (from, Vec::new()),
                (Topic::Dir(_) | Topic::Members(_) | Topic::Outputs(_), _) => {
                    (None, view.dir.contents())
                }
                (Topic::Roster, _) => (None, self.roster.snapshot()),
            };
            view.feed.send(child, Arc::new(Update::new(from, to, changes)), 0, out);
        }
    }

    fn notice(&mut self, from: NodeId, topic: Topic, notice: Notice, out: &mut Outbox) {
        let Topic::Dir(dir) = topic else { return };
        // Once the whole directory is here, the part stands still for that to catch up.
        let view = self.views.get_mut(&topic).filter(|view| view.feed.version.is_none());
        let Some(view @ View { part: Some(_), .. }) = view else {
            return out
                .send(from, Body::Leader(topic.group(), ToLeader::Unlisten(dir, notice.serial)));
        };
        let Some(part) = &mut view.part else { return };
        let before = (part.is_fresh(out), part.dir.is_known_empty(), part.loaded_names());
        let changed = (part.version, part.members_at) != (Some(notice.to), notice.members_at);
        let is_admitted = part.admits(from, &notice, out);
        self.seeking.extend(part.is_due().then_some(topic));
        if !is_admitted {
            return;
        }
        // Whoever has found it empty expects to hear of every name.
        let is_whole_news = before != (true, notice.is_empty, notice.names);
        let news =
            News { dir, changes: &notice.changes, version: notice.to, is_whole_news, changed };
        news.apply(&mut part.dir, &mut self.open_files, out);
        if notice.from.is_none() || before.2 != notice.names {
            recall(&self.old_sizes, dir, &mut part.dir);
        }
        view.release(out);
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
            Topic::Members(dir) => {
                view.dir.apply(&update.changes, update.to, out.wall_ns, |_| {});
                if changed {
                    out.emit(Effect::DirChanged { dir, wholly: false });
                }
            }
            Topic::Outputs(_) => {
                _ = view.dir.apply(&update.changes, update.to, out.wall_ns, |_| {})
            }
            Topic::Dir(dir) => {
                let part = view.part.take_if(|part| part.version <= Some(update.to));
                let is_whole_news = part.is_some() || !was_fresh && view.feed.is_fresh(out);
                let news = News {
                    dir,
                    changes: &update.changes,
                    version: update.to,
                    is_whole_news,
                    changed,
                };
                news.apply(&mut view.dir, &mut self.open_files, out);
                if from.is_none() {
                    recall(&self.old_sizes, dir, &mut view.dir);
                }
                if let Some(part) = part {
                    view.dir.succeed(part.dir, update.to);
                }
            }
        }
        view.release(out);
    }

    /// Asks the leader for a place again, starting the view if need be.
    pub fn watch_again(&mut self, topic: Topic, out: &mut Outbox) {
        self.whole(topic, out).feed.seek(false, out);
        self.seeking.insert(topic);
    }

    /// Repeats unanswered watches. A new leader knows nothing of the old one's trees, so it is
    /// sent all.
    pub fn leader_found(&mut self, group: GroupId, is_new: bool, out: &mut Outbox) {
        for (&topic, view) in self.views.iter_mut().filter(|(topic, _)| topic.group() == group) {
            view.part.iter_mut().for_each(|part| part.listen_again());
            if is_new || view.feed.parent().is_none() {
                view.feed.seek(false, out);
                self.seeking.insert(topic);
            }
        }
    }

    pub fn link_broke(&mut self, node: NodeId, out: &mut Outbox) {
        for (&topic, view) in &mut self.views {
            view.feed.children.remove(&node);
            view.part.iter_mut().for_each(|part| part.link_broke(node));
            if view.feed.parent() == Some(node) {
                view.feed.seek(true, out);
            }
            self.seeking.extend(view.needs_to_ask().then_some(topic));
        }
    }

    pub fn idle_until(&self) -> Option<Duration> {
        // This is asked at every poll.
        (self.views.len() <= MANY_VIEWS).then_some(())?;
        self.views.values().try_fold(Duration::MAX, |at, it| Some(at.min(it.idle_until()?)))
    }

    pub fn tick(&mut self, timeout: Duration, client: &mut Client, out: &mut Outbox) {
        for dir in self.open_files.tick(
            |dir, id| {
                self.views.get(&Topic::Dir(dir)).is_some_and(|view| view.shown().is_growing(id))
            },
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
                true if view.shown().len() <= SMALL_ENTRIES => briefly,
                false if view.shown().has_had_subdirectory => PARENT_UNUSED_FOR,
                _ => UNUSED_FOR,
            };
            let is_used = view.pins > 0
                || !view.held.is_empty()
                || !view.feed.children.is_empty()
                || out.since(view.used_at) < limit;
            if let (false, Topic::Dir(dir) | Topic::Members(dir) | Topic::Outputs(dir)) =
                (is_used, topic)
            {
                let (shown, is_whole) =
                    (view.shown(), topic == Topic::Dir(dir) && view.part.is_none());
                self.old_sizes.retain(|&(of, id, _)| of != dir || !is_whole && !shown.has_size(id));
                self.old_sizes.extend(shown.sizes().map(|(id, progress)| (dir, id, progress)));
                self.old_sizes.drain(..self.old_sizes.len().saturating_sub(MAX_OLD_SIZES));
                view.feed.detach(out);
                let leader = client.routes.known(topic.group());
                if let Some(leader) = leader.filter(|_| view.feed.is_wanted()) {
                    out.send(leader, Body::Leader(topic.group(), ToLeader::Unwatch(topic)));
                }
            } else if view.tick(client, out) {
                self.seeking.insert(topic);
            }
            is_used
        });
    }

    /// Sends the watches and lookups that are due.
    pub fn advance(&mut self, client: &mut Client, out: &mut Outbox) {
        self.seeking
            .retain(|topic| self.views.get_mut(topic).is_some_and(|view| !view.ask(client, out)));
        self.open_files.advance(client);
    }
}

/// What an update or a notice brings to a directory's view.
struct News<'a> {
    dir: DirId,
    changes: &'a [Change],
    version: u64,
    /// Whether any name may look different to a program, whatever the changes are.
    is_whole_news: bool,
    /// Whether it is more than sizes.
    changed: bool,
}

impl News<'_> {
    fn apply(self, view: &mut DirView, open_files: &mut OpenFiles, out: &mut Outbox) {
        let Self { dir, changes, version, is_whole_news, changed } = self;
        let taken = view.apply(changes, version, out.wall_ns, |entry| open_files.saw(entry, out));
        open_files.lost_sight_of(&taken);
        let wholly = is_whole_news || changes.iter().any(|it| matches!(it, Change::Entries(_)));
        for change in changes.iter().filter(|_| !wholly) {
            if let Change::Entry(name, _) = change {
                out.emit(Effect::NameChanged { dir, name: name.clone() })
            }
        }
        if wholly || changed {
            out.emit(Effect::DirChanged { dir, wholly });
        }
    }
}

fn recall(old_sizes: &VecDeque<(DirId, GenId, Progress)>, dir: DirId, view: &mut DirView) {
    let old = old_sizes.iter().filter(|(of, ..)| *of == dir);
    old.for_each(|&(_, id, progress)| view.recall(id, progress));
}

impl View {
    fn shown(&self) -> &DirView {
        self.part.as_ref().map_or(&self.dir, |part| &part.dir)
    }

    fn shown_mut(&mut self) -> &mut DirView {
        self.part.as_mut().map_or(&mut self.dir, |part| &mut part.dir)
    }

    /// That of what is shown, as is the next.
    fn version(&self) -> Option<u64> {
        self.part.as_ref().map_or(self.feed.version, |part| part.version)
    }

    fn is_fresh(&self, out: &Outbox) -> bool {
        self.part.as_ref().map_or_else(|| self.feed.is_fresh(out), |part| part.is_fresh(out))
    }

    /// The part, while it is all that is wanted.
    fn lone_part(&mut self) -> Option<&mut Part> {
        self.part.as_deref_mut().filter(|_| !self.feed.is_wanted())
    }

    fn needs_to_ask(&mut self) -> bool {
        self.feed.needs_watch() || self.lone_part().is_some_and(|part| part.is_due())
    }

    /// False while it has to wait for a leader to be found.
    fn ask(&mut self, client: &mut Client, out: &mut Outbox) -> bool {
        match self.lone_part() {
            Some(part) => part.listen(client, out),
            None => self.feed.watch(client, out),
        }
    }

    fn idle_until(&self) -> Option<Duration> {
        match self.part.as_ref().filter(|_| !self.feed.is_wanted()) {
            Some(part) => part.idle_until(),
            None => self.feed.idle_until(),
        }
    }

    /// True if it now needs to ask.
    fn tick(&mut self, client: &mut Client, out: &mut Outbox) -> bool {
        match self.lone_part() {
            Some(part) if part.has_lacked_members_too_long(out) => _ = self.feed.want(),
            Some(part) => part.tick(client, out),
            None => _ = self.feed.tick(client, out),
        }
        self.needs_to_ask()
    }

    /// Every writer waits to see its scan's directory. The scan's own tree is new, and too busy to be disturbed.
    fn expect(&mut self, version: u64, out: &Outbox) {
        if self.feed.version < Some(version) && self.dir.has_had_subdirectory {
            self.feed.hurry(out);
        }
    }

    fn release(&mut self, out: &mut Outbox) {
        let reached = self.version();
        for (_, request, answer) in
            self.held.extract_if(.., |(version, ..)| Some(*version) <= reached)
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
