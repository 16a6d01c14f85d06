//! Following one directory's view, and keeping a task's plan in step with its files.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};
use weir_core::{DirId, DirInfo, DirView, Entry, GenId, Generation, Kind, Name, State};
use weir_rules::{DirCommit, Pattern};

use super::matches::Matches;
use super::{Gatherer, SMALL_BYTES};

/// How often a directory that has fired is checked for being done with.
const CHECK_EVERY: Duration = Duration::from_secs(5);
/// How long its files are kept for a task that opens none: as a guess, and when it said so.
const GUESS_PATIENCE: Duration = Duration::from_secs(60);
const DECLARED_PATIENCE: Duration = Duration::from_secs(600);
/// With no new file for this long, all that are to grow together are taken to be there.
const SETTLE: Duration = Duration::from_millis(200);
/// Less than this is not worth asking for while a file grows.
const LEAST_SHARE_BYTES: u64 = 4 << 10;

pub(super) enum Wanted {
    AllBut(FxHashSet<GenId>),
    /// The names that are forecast.
    Learnt(Arc<BTreeSet<Name>>),
    /// What matches, in the directory of this path and below it.
    Matching(Arc<Pattern>, Name),
    /// The small files in a store's folder and below it. Each file and folder takes one of the permits.
    Small(Arc<Semaphore>),
}

impl Wanted {
    /// The only names in the directory that can matter, if those are known.
    fn only_names(&self) -> Option<Arc<BTreeSet<Name>>> {
        match self {
            Self::Matching(pattern, path) if !pattern.matches(path) => {
                Some(Arc::new([pattern.only_name_in(path)?.as_slice().into()].into()))
            }
            Self::Learnt(names) => Some(names.clone()),
            Self::Matching(..) | Self::AllBut(_) | Self::Small(_) => None,
        }
    }
}

pub(super) struct Watch {
    gatherer: Gatherer,
    dir: DirId,
    wanted: Wanted,
    /// What is wanted of each file.
    range: Range<u64>,
    turn: u64,
    seen: FxHashMap<Name, GatheredFile>,
    /// The growing files that have yet to be asked for, and when the last was found.
    unasked: Vec<(Name, GenId)>,
    added_at: Instant,
    largest_bytes: u64,
    /// The directories below that have had a watch of their own.
    followed: FxHashMap<Name, DirId>,
}

struct GatheredFile {
    id: GenId,
    is_committed: bool,
    _place: OwnedSemaphorePermit,
}

impl Watch {
    pub fn new(gatherer: &Gatherer, dir: DirId, wanted: Wanted, range: Range<u64>) -> Self {
        let (turn, (seen, unasked, followed)) =
            (gatherer.0.state.lock().plan.next_turn(), Default::default());
        Self {
            gatherer: gatherer.clone(),
            dir,
            wanted,
            range,
            turn,
            seen,
            unasked,
            added_at: Instant::now(),
            largest_bytes: 0,
            followed,
        }
    }

    /// Ends when the directory is gone, or has fired and the task is done with it.
    pub fn run(self) -> BoxFuture<'static, ()> {
        self.follow().boxed()
    }

    async fn follow(mut self) {
        let node = self.gatherer.0.node.clone();
        let (mut changes, mut names) = (node.changed_names(self.dir), None::<Vec<Name>>);
        let (mut only, mut idle) = (self.wanted.only_names(), (0, Instant::now()));
        let mut matches = match &self.wanted {
            Wanted::Matching(pattern, path) if only.is_none() && !pattern.matches(path) => {
                Some(Matches::new(pattern.clone(), path.clone()))
            }
            _ => None,
        };
        loop {
            if let Some(known) = &mut matches {
                let found = known.find(&node, self.dir).await;
                names = names.filter(|_| found == only);
                only = found;
                matches.take_if(|_| only.is_none());
            }
            let info = match &only {
                Some(only) => self.note_only(only, names).await,
                None => self.note_any(&node.look(self.dir, DirView::snapshot).await, names),
            };
            self.ask_for_growing(&info);
            self.gatherer.keep_asking();
            let is_final = info.fired && matches.as_ref().is_none_or(|it| it.is_final)
                || matches!(self.wanted, Wanted::Small(_));
            if !info.exists || self.is_done(is_final, &mut idle) {
                return;
            }
            let rest = if self.unasked.is_empty() { CHECK_EVERY } else { SETTLE };
            names = timeout(rest, changes.next()).await.unwrap_or(Some(Vec::new()));
        }
    }

    /// Looks at no other names, so that this node need not hear of them. `changed` is None if any may have.
    async fn note_only(&mut self, only: &BTreeSet<Name>, changed: Option<Vec<Name>>) -> DirInfo {
        let mut names = changed.unwrap_or_else(|| only.iter().cloned().collect());
        names.retain(|name| only.contains(name));
        let read = |view: &DirView| {
            (view.info().clone(), Vec::from_iter(names.iter().map(|name| view.get(name))))
        };
        let (info, entries) = self.gatherer.0.node.look(self.dir, read).await;
        entries.into_iter().zip(names).for_each(|(entry, name)| self.note(entry, name));
        info
    }

    fn note_any(&mut self, view: &DirView, changed: Option<Vec<Name>>) -> DirInfo {
        match changed {
            Some(names) => names.into_iter().for_each(|name| self.note(view.get(&name), name)),
            None => {
                let known = self.seen.keys().chain(self.followed.keys());
                let gone = known.filter(|name| view.get(name).is_none()).cloned();
                gone.collect::<Vec<_>>().into_iter().for_each(|name| self.note(None, name));
                view.entries().for_each(|(name, entry)| self.note(Some(entry), name));
            }
        }
        view.info().clone()
    }

    /// `idle` is the task's count of opens, and since when it has stood there.
    fn is_done(&self, has_fired: bool, idle: &mut (usize, Instant)) -> bool {
        let plan = &self.gatherer.0.state.lock().plan;
        if !has_fired || plan.opens != idle.0 {
            *idle = (plan.opens, Instant::now());
        }
        let patience = match self.wanted {
            Wanted::AllBut(_) | Wanted::Learnt(_) | Wanted::Small(_) => GUESS_PATIENCE,
            Wanted::Matching(..) => DECLARED_PATIENCE,
        };
        has_fired && (idle.1.elapsed() > patience || self.seen.values().all(|it| !plan.has(it.id)))
    }

    /// Files that grow together start with equal shares. Those that the directory's rule counts are asked for
    /// at once. How many others there will be is known only when no more come. A task that has named
    /// some files shares the room among those alone, and asks before their second copies are placed.
    fn ask_for_growing(&mut self, info: &DirInfo) {
        if self.unasked.is_empty() {
            return;
        }
        let node = &self.gatherer.0.node;
        let pipeline = node.pipeline();
        let counted = pipeline.dir_rule(&info.path).and_then(|rule| match rule.commit {
            DirCommit::Files { count, .. } => Some((rule, info.expected_files.unwrap_or(count))),
            DirCommit::Exit | DirCommit::After(_) | DirCommit::Maker => None,
        });
        let is_slice = match &self.wanted {
            Wanted::AllBut(_) | Wanted::Small(_) => false,
            Wanted::Learnt(_) => true,
            Wanted::Matching(pattern, path) => !pattern.matches(path),
        };
        let to_come = counted.map_or(0, |(_, count)| count.saturating_sub(info.tally.committed));
        let mut files = if is_slice { 0 } else { to_come.max(info.tally.growing) };
        let has_settled = is_slice || self.added_at.elapsed() >= SETTLE;
        if has_settled {
            files = files.max(self.seen.values().filter(|seen| !seen.is_committed).count() as u64);
        }
        let cache_bytes = node.0.data.cache_room_bytes();
        let share_bytes = node.0.gathering.room.share_bytes(files, cache_bytes);
        let is_due =
            |name: &Name| has_settled || counted.is_some_and(|(rule, _)| rule.counts(name));
        for (_, id) in self.unasked.extract_if(.., |(name, _)| is_due(name)) {
            // A file that is known to be wanted may come as a second copy, or find room later.
            if share_bytes >= LEAST_SHARE_BYTES || is_slice {
                self.gatherer.keep_up(id, share_bytes.max(LEAST_SHARE_BYTES));
            }
        }
    }

    fn note(&mut self, entry: Option<Entry>, name: Name) {
        let current = match entry.map(|entry| entry.kind) {
            Some(Kind::File(file)) => Some(file.current),
            Some(Kind::Dir(child)) => return self.follow_below(child, &name),
            _ => None,
        };
        self.followed.remove(&name);
        let current = current.filter(|it| matches!(it.state, State::Growing | State::Committed(_)));
        if self
            .seen
            .get(&name)
            .is_some_and(|seen| Some(seen.id) != current.as_ref().map(|it| it.id))
            && let Some(seen) = self.seen.remove(&name)
        {
            let hold = self.gatherer.0.state.lock().plan.withdraw(seen.id);
            drop(hold);
        }
        let Some(generation) = current else { return };
        if !self.seen.contains_key(&name) && self.wants(&name, &generation) {
            self.add(name.clone(), &generation);
        }
        if let (Some(seen), Some(sum)) = (self.seen.get_mut(&name), generation.state.sum())
            && !std::mem::replace(&mut seen.is_committed, true)
        {
            self.committed(generation, sum.bytes);
        }
    }

    fn wants(&self, name: &Name, generation: &Generation) -> bool {
        let me = self.gatherer.0.node.incarnation();
        let is_here =
            Some(generation.id.home) == me || generation.holders.iter().any(|&it| Some(it) == me);
        !is_here
            && match &self.wanted {
                Wanted::AllBut(opened) => !opened.contains(&generation.id),
                Wanted::Learnt(names) => names.contains(name),
                Wanted::Small(left) => {
                    generation.state.sum().is_some_and(|sum| (1..SMALL_BYTES).contains(&sum.bytes))
                        && left.forget_permits(1) == 1
                }
                Wanted::Matching(pattern, path) => {
                    pattern.matches(path) || pattern.matches(&path.join(name))
                }
            }
    }

    fn add(&mut self, name: Name, generation: &Generation) {
        let (node, id) = (&self.gatherer.0.node, generation.id);
        let Some(place) = node.0.gathering.room.try_remember() else { return };
        self.seen.insert(name.clone(), GatheredFile { id, is_committed: false, _place: place });
        if generation.state == State::Growing && self.unasked.len() < self.seen.len() {
            self.unasked.push((name.clone(), id));
            self.added_at = Instant::now();
        }
        self.gatherer.0.state.lock().plan.add(
            (self.turn, name),
            self.dir,
            generation.clone(),
            self.range.clone(),
            !matches!(self.wanted, Wanted::AllBut(_) | Wanted::Small(_)),
        );
    }

    fn committed(&mut self, generation: Generation, bytes: u64) {
        self.largest_bytes = self.largest_bytes.max(bytes);
        self.gatherer.0.node.0.gathering.room.expect(self.largest_bytes);
        let (node, mut state) = (&self.gatherer.0.node, self.gatherer.0.state.lock());
        let is_here = node.incarnation().is_some_and(|me| generation.holders.contains(&me));
        let (id, lacking_bytes) = (generation.id, if is_here { 0 } else { bytes });
        if let Some((hold, bytes)) = state.plan.committed(generation, lacking_bytes) {
            hold.room = Some(node.0.gathering.room.settle(id, bytes));
        }
    }

    fn follow_below(&mut self, child: DirId, name: &Name) {
        let wanted = match &self.wanted {
            _ if self.followed.get(name) == Some(&child) => None,
            Wanted::Matching(pattern, path) => Some(path.join(name))
                .filter(|path| pattern.matches(path) || pattern.can_match_below(path))
                .map(|path| Wanted::Matching(pattern.clone(), path)),
            Wanted::Small(left) => {
                (left.forget_permits(1) == 1).then(|| Wanted::Small(left.clone()))
            }
            Wanted::AllBut(_) | Wanted::Learnt(_) => None,
        };
        if let Some(wanted) = wanted
            && let Some(place) = self.gatherer.0.node.0.gathering.room.try_remember()
        {
            self.followed.insert(name.clone(), child);
            let watch = Watch::new(&self.gatherer, child, wanted, self.range.clone());
            self.gatherer.spawn(&self.gatherer.0.stopped, watch.run().map(|()| drop(place)));
        }
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let mut state = self.gatherer.0.state.lock();
        let holds: Vec<_> =
            self.seen.values().filter_map(|it| state.plan.withdraw(it.id)).collect();
        drop((state, holds));
    }
}
