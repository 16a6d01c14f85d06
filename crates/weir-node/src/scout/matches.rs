//! Following every directory in which a pattern can match, and reporting its matches as they change.

use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;
use weir_core::{
    Attempt, Author, Commit, Condition, DirId, DirInfo, DirView, Each, Entry, File, GenStanding,
    Generation, Kind, Name, NodeId, Part, Query, QueueOp, QueueQuery, Refusal, Report, Request,
    Sighting, State, Topic, Version,
};
use weir_rules::{DirRule, Pattern};

use super::parts::{Sighted, Splitter};
use super::sizes::Sizes;
use crate::Node;

const SIGHTINGS_PER_ENTRY: usize = 512;
/// Each new folder takes two round trips.
const FOLDERS_AT_ONCE: usize = 64;
/// A long night has thousands of folders, and its newest scan must not wait for a look at them all.
const REPORT_EVERY: Duration = Duration::from_millis(200);

/// A folder's path, and the names that have changed in it, or `None` if any may have.
type Touched = (Name, Option<Vec<Name>>);

struct Scout {
    node: Node,
    step: Arc<str>,
    each: Pattern,
    /// Under `--parts`, where only directories match.
    splitter: Option<Splitter>,
    /// Those that match, or can have a match below them.
    folders: BTreeMap<Name, Folder>,
    /// What has been reported and is still there.
    seen: BTreeMap<Name, (Version, Condition)>,
    touched: mpsc::Sender<Touched>,
    touches: mpsc::Receiver<Touched>,
    to_visit: Vec<Touched>,
    /// The folders that it has yet to look into, by when they were made.
    unvisited: BinaryHeap<(i64, Name)>,
    /// By number, whether each task of the step that has made a match was an attempt.
    makers: BTreeMap<u64, bool>,
    /// What is yet to be reported, with when it was made.
    news: BTreeMap<Name, (i64, Sighting)>,
    sizes: Sizes,
}

struct Folder {
    id: DirId,
    /// Its version and its time, unless it is the top of the mount.
    entry: Option<(Version, i64)>,
    is_synced: bool,
    parts: Option<Sighted>,
    _watch: AbortOnDropHandle<()>,
}

/// Reports what `each` matches, until `round` is over or this node is retired.
pub async fn report_matches(node: Node, step: Arc<str>, each: Each, round: u64) {
    let mut scout = Scout::new(node, step, each);
    let mut surveyed = Some(Report::Surveyed);
    while scout.report(round, surveyed.take()).await.is_ok() {
        scout.touches.recv_many(&mut scout.to_visit, usize::MAX).await;
    }
}

/// Reports what it matches now, to a queue that has no scout.
pub(super) async fn report_once(node: Node, step: Arc<str>, each: Each, round: u64) {
    let mut scout = Scout::new(node, step, each);
    // It is refused if a scout has come meanwhile.
    drop(scout.report(round, None).await);
}

impl Scout {
    fn new(node: Node, step: Arc<str>, each: Each) -> Self {
        let (touched, touches) = mpsc::channel(256);
        let (folders, seen, to_visit, unvisited, makers, news) = Default::default();
        let splitter = each.parts.map(|count| Splitter::new(node.clone(), step.clone(), count));
        let each = each.pattern;
        let mut scout = Self {
            node,
            step,
            each,
            splitter,
            folders,
            seen,
            touched,
            touches,
            to_visit,
            unvisited,
            makers,
            news,
            sizes: Sizes::default(),
        };
        scout.follow(Name::default(), DirId::ROOT, None);
        scout
    }

    /// Reports what has changed in the folders that are to be visited, and then `last`.
    async fn report(&mut self, round: u64, last: Option<Report>) -> Result<(), Refusal> {
        let (mut told_at, mut oldest_told) = (Instant::now(), None);
        loop {
            while let Some((path, names)) = self.to_visit.pop() {
                self.visit(path, names).await;
            }
            if self.unvisited.is_empty() {
                break;
            }
            if told_at.elapsed() >= REPORT_EVERY {
                self.tell_news(round, &mut oldest_told).await?;
                told_at = Instant::now();
            }
            self.load_newest().await;
            self.to_visit.extend(std::iter::from_fn(|| self.touches.try_recv().ok()));
        }
        self.tell_news(round, &mut oldest_told).await?;
        let Some(last) = last else { return Ok(()) };
        self.node.tell_queue(&self.step, QueueOp::Report(round, last)).await.map(drop)
    }

    /// The queue runs the oldest match first, so it is told which are older than all that it has been told of.
    async fn tell_news(
        &mut self,
        round: u64,
        oldest_told: &mut Option<i64>,
    ) -> Result<(), Refusal> {
        let mut news = Vec::from_iter(std::mem::take(&mut self.news).into_values());
        news.sort_by_key(|&(made_ns, _)| made_ns);
        let has_come = |it: &Sighting| !matches!(it.condition, Condition::Gone | Condition::Freed);
        let is_earlier =
            |(made_ns, seen): &mut (i64, Sighting)| has_come(seen) && Some(*made_ns) < *oldest_told;
        let mut earlier = Vec::from_iter(news.extract_if(.., is_earlier));
        let made = earlier.iter().chain(&news).filter(|it| has_come(&it.1)).map(|it| it.0);
        *oldest_told = made.chain(*oldest_told).min();
        earlier.reverse();
        for (all, report) in [(news, Report::Seen as fn(_) -> _), (earlier, Report::Earlier)] {
            for some in all.chunks(SIGHTINGS_PER_ENTRY) {
                let report = report(some.iter().map(|it| it.1.clone()).collect());
                self.node.tell_queue(&self.step, QueueOp::Report(round, report)).await?;
            }
        }
        Ok(())
    }

    /// Brings the views of the newest unvisited folders up to date, and has those visited.
    async fn load_newest(&mut self) {
        let mut ids = Vec::new();
        for (_, path) in std::iter::from_fn(|| self.unvisited.pop()).take(FOLDERS_AT_ONCE) {
            let Some(folder) = self.folders.get_mut(&path) else { continue };
            folder.is_synced = true;
            ids.push((folder.id, self.each.can_match_below(&path)));
            self.to_visit.push((path, None));
        }
        let node = &self.node;
        let load = async |(id, has_matches): (DirId, bool)| {
            node.sync(Topic::Dir(id)).await;
            node.look(id, |view| has_matches.then(|| view.snapshot())).await;
        };
        join_all(ids.into_iter().map(load)).await;
    }

    fn follow(&mut self, path: Name, id: DirId, entry: Option<(Version, i64)>) {
        let (mut changes, touched, at) =
            (self.node.changed_names(id), self.touched.clone(), path.clone());
        let watch =
            async move { while touched.send((at.clone(), changes.next().await)).await.is_ok() {} };
        let _watch = AbortOnDropHandle::new(self.node.runtime().spawn(watch));
        self.folders
            .insert(path.clone(), Folder { id, entry, is_synced: false, parts: None, _watch });
        self.unvisited.push((entry.map_or(0, |(_, made_ns)| made_ns), path));
    }

    async fn visit(&mut self, path: Name, names: Option<Vec<Name>>) {
        let Some(folder) = self.folders.get(&path).filter(|it| it.is_synced) else { return };
        let (id, entry) = (folder.id, folder.entry);
        let info = self.node.look(id, |view| view.info().clone()).await;
        if let Some((version, made_ns)) = entry
            && self.each.matches(&path)
            && info.head().is_none()
            && !self.is_own(info.maker).await
        {
            let pipeline = self.node.pipeline();
            let waits = pipeline.dir_rule(&path).is_some_and(|rule| rule.is_reader(&self.step));
            let condition =
                if waits && !info.fired { Condition::Unfired } else { Condition::Ready };
            match self.splitter {
                Some(_) => self.sight_parts(&path, &info, made_ns).await,
                None => self.sight(&path, version, condition, Vec::new(), made_ns),
            }
        }
        if !self.each.can_match_below(&path) {
            return;
        }
        let view = self.node.look(id, DirView::snapshot).await;
        let names = names.unwrap_or_else(|| {
            let known = below(&self.seen, &path).into_iter().chain(below(&self.folders, &path));
            let known =
                known.filter(|it| *it.split().0 == *path).map(|it| Name::from(it.split().1));
            let gone = known.filter(|name| view.get(name).is_none());
            gone.chain(view.entries().map(|(name, _)| name)).collect()
        });
        for name in names {
            self.note(path.join(&name), view.get(&name)).await;
        }
    }

    async fn sight_parts(&mut self, dir: &Name, info: &DirInfo, made_ns: i64) {
        let Some((splitter, folder)) = self.splitter.as_mut().zip(self.folders.get_mut(dir)) else {
            return;
        };
        let count = splitter.count;
        let ids = (0..count).map(|number| Part { dir: dir.clone(), number, count }.id());
        // All its members have been freed long ago, and the shard has dropped the split with their names.
        if info.forgotten.is_some()
            && self.node.look(folder.id, |view| view.entries().next().is_none()).await
        {
            return ids.for_each(|id| self.end(&id, Condition::Freed));
        }
        let is_whole = info.fired && !info.is_broken();
        let has_news =
            |it: &Sighted| if it.condition == Condition::Ready { !info.fired } else { is_whole };
        if !folder.parts.as_ref().is_none_or(has_news) {
            return;
        }
        folder.parts = splitter.sight((folder.id, dir), folder.parts.take()).await;
        let Some(Sighted { condition, versions, nodes }) = folder.parts.clone() else { return };
        for (number, (id, version)) in ids.zip(versions).enumerate() {
            let near = nodes.get(number).copied().into_iter().collect();
            // Parts are handed out in the order of their numbers.
            self.sight(&id, version, condition, near, made_ns.saturating_add(number as i64));
        }
    }

    async fn note(&mut self, path: Name, entry: Option<Entry>) {
        let dir = entry
            .as_ref()
            .and_then(|it| if let Kind::Dir(dir) = it.kind { Some(dir) } else { None });
        let store = entry.as_ref().filter(|it| it.store.is_some() && self.each.matches(&path));
        if let Some(folder) = self.folders.get(&path) {
            if Some(folder.id) == dir {
                return store.into_iter().for_each(|entry| self.note_store(&path, entry));
            }
            below(&self.folders, &path)
                .iter()
                .chain([&path])
                .for_each(|it| drop(self.folders.remove(it)));
            below(&self.seen, &path)
                .iter()
                .chain([&path])
                .for_each(|it| self.end(it, Condition::Gone));
        }
        if let Some((entry, dir)) = store.zip(dir) {
            self.note_store(&path, entry);
            if self.each.can_match_below(&path) {
                self.follow(path, dir, None);
            }
            return;
        }
        let Some(entry) = entry else { return self.end(&path, Condition::Gone) };
        let (is_match, made_ns) = (self.each.matches(&path), entry.meta.ctime_ns);
        match &entry.kind {
            Kind::Dir(dir) if is_match || self.each.can_match_below(&path) => {
                self.end(&path, Condition::Gone);
                self.follow(path, *dir, Some((Version::of(&entry), made_ns)));
            }
            _ if self.splitter.is_some() => {}
            Kind::Symlink(link) if is_match && !self.is_own(link.maker).await => {
                self.sight(&path, Version::of(&entry), Condition::Ready, Vec::new(), made_ns)
            }
            Kind::File(file) if is_match => {
                let Some(generation) = matched_generation(&self.step, file) else {
                    return self.end(&path, Condition::Gone);
                };
                let is_listed = |rule: &DirRule| rule.is_reader(&self.step);
                if file.current.rare.is_left_out
                    && self.node.pipeline().dir_rule(path.split().0).is_some_and(is_listed)
                {
                    return self.end(&path, Condition::Gone);
                }
                let condition = match generation.standing() {
                    GenStanding::Committed(Commit { is_freed: true, .. }) => {
                        // The queue may know of it from an earlier round, or from an attempt.

                        self.seen
                            .entry(path.clone())
                            .or_insert((Version::of_file(generation.id), Condition::Freed));
                        return self.end(&path, Condition::Freed);
                    }
                    GenStanding::Failed(_) => Condition::Failed,
                    // Its attempt waits for a restored or lost one, or is blocked by it.
                    GenStanding::Growing
                    | GenStanding::Committed(Commit {
                        is_freed: false,
                        sum: _,
                        is_lost: _,
                        restored_for: _,
                        is_marked: _,
                        is_cut_short: _,
                        is_left_out: _,
                    }) => Condition::Ready,
                };
                let home = (generation.state == State::Growing).then_some(&generation.id.home);
                let near = generation.holders.iter().chain(home).map(|it| it.node()).collect();
                self.sight(&path, Version::of_file(generation.id), condition, near, made_ns);
                if let Some(sum) = generation.state.sum() {
                    self.sizes.learn(path.split().1, sum.bytes);
                } else if let Some((_, news)) = self.news.get_mut(&path) {
                    news.heft = self.sizes.heft(path.split().1);
                }
            }
            _ => self.end(&path, Condition::Gone),
        }
    }

    /// A store is a match as a file is, but its attempt needs no slot until it has committed.
    fn note_store(&mut self, path: &Name, entry: &Entry) {
        let (pipeline, version) = (self.node.pipeline(), Version::of(entry));
        let Some(whole) = entry.store() else { return };
        let is_listed = |path| pipeline.dir_rule(path).is_some_and(|it| it.is_reader(&self.step));
        let is_writer =
            pipeline.dir_rule(path).is_some_and(|it| it.writer.as_deref() == Some(&self.step));
        let condition = match whole.state {
            _ if whole.rare.is_left_out && is_listed(path.split().0) => {
                return self.end(path, Condition::Gone);
            }
            State::Freed(_) => {
                self.seen.entry(path.clone()).or_insert((version, Condition::Freed));
                return self.end(path, Condition::Freed);
            }
            State::Committed(_) => Condition::Ready,
            // An attempt that changes its match is still working on the version before.
            _ if whole.task().is_some_and(|it| it.is_of(&self.step)) && is_writer => return,
            _ if whole.task().is_some_and(|it| it.is_of(&self.step)) => Condition::Ready,
            State::Failed(_) => Condition::Failed,
            State::Growing if is_listed(path) => Condition::Unfired,
            State::Growing => Condition::Ready,
        };
        let home = (whole.state == State::Growing).then_some(&whole.id.home);
        let near = whole.holders.iter().chain(home).map(|it| it.node()).collect();
        self.sight(path, version, condition, near, entry.meta.ctime_ns);
    }

    /// Whether `maker` is one of the step's attempts, and not another of its tasks.
    async fn is_own(&mut self, maker: Option<Attempt>) -> bool {
        let Some(maker) = maker.filter(|it| it.is_of(&self.step)) else { return false };
        if !self.makers.contains_key(&maker.number) {
            let ask =
                Request::Query(Query::Queue(QueueQuery::WasAttempt(self.step.clone(), maker)));
            let is_own = self.node.call(ask).await != Err(Refusal::NotFound)
                || self.is_named_after_a_match(maker);
            self.makers.insert(maker.number, is_own);
        }
        self.makers[&maker.number]
    }

    /// Such a task may have been run by hand before there was a queue.
    fn is_named_after_a_match(&self, task: Attempt) -> bool {
        let mut known = self.folders.keys().chain(self.seen.keys()).chain(self.news.keys());
        known.any(|path| {
            weir_core::task_key(&self.step, path) == task.key
                && (self.each.matches(path) || Part::parse(path).is_some())
        })
    }

    fn sight(
        &mut self,
        path: &Name,
        version: Version,
        condition: Condition,
        near: Vec<NodeId>,
        made_ns: i64,
    ) {
        if self.seen.insert(path.clone(), (version, condition)) != Some((version, condition)) {
            let sighting = Sighting { path: path.clone(), version, condition, near, heft: 0 };
            self.news.insert(path.clone(), (made_ns, sighting));
        }
    }

    fn end(&mut self, path: &Name, condition: Condition) {
        if let Some((version, _)) = self.seen.remove(path) {
            let sighting =
                Sighting { path: path.clone(), version, condition, near: Vec::new(), heft: 0 };
            self.news.insert(path.clone(), (0, sighting));
        }
    }
}

/// The generation of `file` that is a match for `step`, if any is.
pub(super) fn matched_generation<'f>(step: &str, file: &'f File) -> Option<&'f Generation> {
    match file.current.author {
        // An attempt that rewrites its match in place is still working on the version before.
        Some(Author::Task(task)) if task.is_of(step) => file.previous.as_deref(),
        // A draft of `weir accept`, whose commit moves it to the failed file's name.
        Some(Author::Remains(_)) if file.current.state.sum().is_none() => None,
        _ => Some(&file.current),
    }
}

/// The paths in `all` that lie below `top`.
fn below<T>(all: &BTreeMap<Name, T>, top: &Name) -> Vec<Name> {
    let prefix = top.join(b"");
    let paths = all.range(prefix.clone()..).map(|(path, _)| path);
    paths
        .take_while(|path| path.starts_with(&prefix))
        .filter(|path| !path.is_empty())
        .cloned()
        .collect()
}
