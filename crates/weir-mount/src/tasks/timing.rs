//! Where a task's time goes, and which ruled directories it reads, for the [table of scans](weir_core::Scan).

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use weir_core::{
    Attempt, DirId, Entry, FailedReader, Finished, Kind, Last, Name, Passage, Readers, Request,
    ShardOp, Stage,
};
use weir_fs::Awaited;
use weir_node::awaiting::Place;
use weir_node::{Node, wall_ns};
use weir_rules::{Pattern, Pipeline};

/// Of inputs, failures and retries alike.
const FEW: usize = 16;
/// How many scans a task is noted as reading at once, as for a mosaic.
const MOST_SCANS: usize = 4096;
const MOST_WAITS: usize = 32;
/// Waits of one kind that begin this close together are kept as one.
const MERGED_NS: i64 = 50_000_000;
/// A node's news waits for up to so long for each member, so that the readers of a large scan do not all
/// write to its shard while the last of them still need that.
const DELAY_A_NODE: Duration = Duration::from_millis(4);
const MOST_CAUSE_BYTES: usize = 160;

pub(crate) struct Timing {
    node: Node,
    news: Arc<ScanNews>,
    step: Arc<str>,
    attempt: Attempt,
    is_retry: bool,
    began_ns: i64,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    /// Oldest first.
    waits: VecDeque<Waited>,
    /// The latest of those that it is a listed reader of, each with the time of its last write if that is known.
    inputs: Vec<(Place, Option<i64>)>,
    /// The directory of the last file that it opened.
    last_dir: Option<DirId>,
    /// The ruled directories that its next result is made from, each with the time at which it could begin.
    scans: BTreeMap<DirId, i64>,
    /// Whether it has made a result since it came to them.
    has_result: bool,
    /// The directory that it is a part of, and how many parts that has.
    split: Option<(DirId, u32)>,
}

struct Waited {
    stage: Stage,
    from_ns: i64,
    to_ns: i64,
    lasted_ns: i64,
}

/// Counts the time for which it lives.
pub(crate) struct Timer(Arc<Timing>, Stage, i64);

impl Drop for Timer {
    fn drop(&mut self) {
        let (Self(timing, stage, from_ns), to_ns) = (&*self, wall_ns());
        let (waits, lasted_ns) = (&mut timing.notes.lock().waits, to_ns - from_ns);
        let mut near = waits.iter_mut().rev().take_while(|it| from_ns - it.from_ns < MERGED_NS);
        if let Some(earlier) = near.find(|it| it.stage == *stage) {
            (earlier.to_ns, earlier.lasted_ns) = (to_ns, earlier.lasted_ns + lasted_ns);
            return;
        }
        if waits.len() == MOST_WAITS {
            // The shortest says least.
            let shortest = (0..MOST_WAITS).min_by_key(|&nth| waits[nth].lasted_ns);
            shortest.and_then(|nth| waits.remove(nth));
        }
        waits.push_back(Waited { stage: *stage, from_ns: *from_ns, to_ns, lasted_ns });
    }
}

impl Timing {
    pub fn new(
        (node, news): (&Node, &Arc<ScanNews>),
        step: Arc<str>,
        started: &weir_core::Started,
    ) -> Arc<Self> {
        let (attempt, is_retry) = (started.attempt, started.is_retry && !started.is_new_id);
        let (node, news, notes) = (node.clone(), news.clone(), Mutex::default());
        Arc::new(Self { node, news, step, attempt, is_retry, began_ns: wall_ns(), notes })
    }

    pub fn time(self: &Arc<Self>, awaited: Awaited) -> Timer {
        use Awaited::*;
        let stage = match awaited {
            Missing | Commit | Size | Bytes | Directory | Copy => Stage::Input,
            Room => Stage::Room,
            SecondCopy => Stage::Copy,
            Lock(_) | Cluster => Stage::Cluster,
        };
        Timer(self.clone(), stage, wall_ns())
    }

    /// It has opened a file that it is a listed reader of.
    pub fn opened(&self, place: Place, entry: Option<&Entry>) {
        let mut notes = self.notes.lock();
        if notes.inputs.len() == FEW {
            let written = |&nth: &usize| notes.inputs[nth].1.unwrap_or(i64::MAX);
            (0..FEW).min_by_key(written).map(|earliest| notes.inputs.remove(earliest));
        }
        let (dir, is_new) = (place.dir, notes.last_dir.replace(place.dir) != Some(place.dir));
        let path = is_new.then(|| place.path.clone());
        notes.inputs.push((place, entry.and_then(written_ns)));
        drop(notes);
        let is_reader = |path: Name| {
            self.node
                .pipeline()
                .scan_rule(path.split().0)
                .is_some_and(|it| it.is_reader(&self.step))
        };
        path.is_some_and(is_reader).then(|| self.listed(dir));
    }

    /// It has come to a ruled directory that it is a listed reader of.
    pub fn listed(&self, dir: DirId) {
        let mut notes = self.notes.lock();
        if notes.scans.contains_key(&dir) {
            return;
        }
        if std::mem::take(&mut notes.has_result) {
            notes.scans.clear();
        }
        if notes.scans.len() < MOST_SCANS {
            notes.scans.insert(dir, wall_ns());
            self.news.change(&self.node, dir, |it| it.at_work += 1);
        }
    }

    /// It has been given its members, as one of `parts`.
    pub fn shares(&self, dir: DirId, parts: u32) {
        self.listed(dir);
        self.notes.lock().split = Some((dir, parts));
    }

    /// It has begun to read the store at `top`.
    pub async fn entered(&self, top: &Name) {
        let pipeline = self.node.pipeline();
        if let Some((scan, _)) = pipeline.scan_around(top).filter(|it| it.1.is_reader(&self.step))
            && let Ok((_, Entry { kind: Kind::Dir(dir), .. })) =
                self.node.resolve(scan, false).await
        {
            self.listed(dir);
        }
    }

    /// How an output came that was closed at `closed_ns`, into a directory whose rule has this pattern.
    pub fn passage(&self, dir: &[u8], pattern: &Pattern, closed_ns: i64) -> Passage {
        let (pipeline, mut inputs) = (self.node.pipeline(), self.notes.lock().inputs.clone());
        // A task that works through many scans may have opened the next one's inputs.
        let scan = pattern.captures(dir).into_iter().next();
        let is_same_scan = |it: &(Place, _)| first_capture(&pipeline, &it.0.path) == scan;
        if inputs.iter().any(is_same_scan) {
            inputs.retain(is_same_scan);
        }
        let look = |place: &Place| self.node.try_look(place.dir, |view| view.get(&place.name));
        let written =
            inputs.iter().filter_map(|(place, ns)| ns.or_else(|| written_ns(&look(place)??)));
        self.share_out(written.max().unwrap_or(closed_ns).min(closed_ns), closed_ns)
    }

    fn share_out(&self, from_ns: i64, to_ns: i64) -> Passage {
        let mut passage = Passage::new(from_ns, self.is_retry);
        passage.reach(Stage::Start, self.began_ns.min(to_ns));
        let mut counted_ns = passage.end_ns();
        for waited in &self.notes.lock().waits {
            let within_ns = waited.to_ns.min(to_ns) - waited.from_ns.max(from_ns);
            // Its threads may have waited side by side.
            counted_ns = to_ns.min(counted_ns + within_ns.min(waited.lasted_ns).max(0));
            passage.reach(waited.stage, counted_ns);
        }
        passage.reach(Stage::Program, to_ns);
        passage
    }

    /// A file of its own has committed, which was closed at `closed_ns`.
    pub fn committed(&self, path: &Name, closed_ns: i64) {
        let is_news = {
            let notes = self.notes.lock();
            // Many outputs of many scans would flood their shards.
            !notes.scans.is_empty() && (notes.scans.len() <= FEW || !notes.has_result)
        };
        if is_news && self.node.pipeline().is_result_of(&self.step, path) {
            self.report(Some(closed_ns), |_| {});
        }
    }

    /// It has succeeded, or has failed for this cause. Its match counts as read, if that is a ruled directory.
    pub fn ended(self: &Arc<Self>, failure: Option<String>, own_match: Option<&Name>) {
        let is_unread = self.notes.lock().scans.is_empty();
        match own_match.filter(|it| is_unread && self.node.pipeline().scan_rule(it).is_some()) {
            None => self.report_end(failure),
            Some(path) => {
                let (own, path) = (self.clone(), path.clone());
                self.node.runtime().spawn(async move {
                    if let Ok((_, Entry { kind: Kind::Dir(dir), .. })) =
                        own.node.resolve(&path, true).await
                    {
                        own.listed(dir);
                        own.report_end(failure);
                    }
                });
            }
        }
    }

    fn report_end(&self, failure: Option<String>) {
        let is_result = failure.is_none() && !self.notes.lock().has_result;
        let failed = failure.map(|mut cause| {
            cause.truncate(cause.floor_char_boundary(MOST_CAUSE_BYTES));
            let (step, node) = (self.step.clone(), self.node.spec().id);
            FailedReader { attempt: self.attempt, step, node, cause }
        });
        self.report(is_result.then(wall_ns), |news| match &failed {
            Some(failed) if news.failed.len() < FEW => news.failed.push(failed.clone()),
            None if self.is_retry && news.retries.len() < FEW => news.retries.push(self.attempt),
            _ => {}
        });
        self.notes.lock().scans.clear();
    }

    /// It is no longer at work on its directories. With a time, it has closed a result then.
    fn report(&self, closed_ns: Option<i64>, add: impl Fn(&mut Readers)) {
        let mut notes = self.notes.lock();
        let (scans, was_at_work) =
            (notes.scans.clone(), !std::mem::replace(&mut notes.has_result, true));
        let split = notes.split;
        drop(notes);
        for (dir, from_ns) in scans {
            let of = split.filter(|it| it.0 == dir).map_or(1, |it| it.1);
            let result = closed_ns.map(|closed_ns| {
                let mut passage = self.share_out(from_ns, closed_ns);
                passage.reach(Stage::Copy, wall_ns());
                Last { name: (*self.step).into(), node: self.node.spec().id, second: None, passage }
            });
            self.news.change(&self.node, dir, |pending| {
                pending.at_work -= u32::from(was_at_work);
                pending.news.result = result.or(pending.news.result.take());
                if was_at_work && closed_ns.is_some() {
                    let step = self.step.clone();
                    Finished { step, parts: 1, of }.add_to(&mut pending.news.finished);
                }
                add(&mut pending.news);
            });
        }
    }
}

/// A commit gives an entry the time of its last write, if that is its latest change.
fn written_ns(entry: &Entry) -> Option<i64> {
    entry.file()?.current.state.sum().map(|_| entry.meta.ctime_ns)
}

fn first_capture<'p>(pipeline: &Pipeline, path: &'p Name) -> Option<&'p [u8]> {
    pipeline
        .input_rule(path)?
        .path
        .captures(pipeline.store_top(path).unwrap_or(path))
        .into_iter()
        .next()
}

/// What this node has yet to tell the shards of its readers.
#[derive(Default)]
pub(crate) struct ScanNews(Mutex<HashMap<DirId, Pending>>);

#[derive(Default)]
struct Pending {
    at_work: u32,
    news: Readers,
    /// What its shard was last told.
    was_at_work: bool,
    is_being_sent: bool,
}

impl ScanNews {
    fn change(self: &Arc<Self>, node: &Node, dir: DirId, change: impl FnOnce(&mut Pending)) {
        let mut all = self.0.lock();
        let pending = all.entry(dir).or_default();
        change(pending);
        if !std::mem::replace(&mut pending.is_being_sent, true) {
            node.runtime().spawn(self.clone().send(node.clone(), dir));
        }
    }

    async fn send(self: Arc<Self>, node: Node, dir: DirId) {
        let members = node.roster(|roster| roster.members.len().clamp(1, 1000) as u32);
        let place = u32::from(node.spec().id.0) % members;
        let delay = DELAY_A_NODE * (members + place) / 2;
        loop {
            tokio::time::sleep(delay).await;
            let Some(news) = self.take(dir) else { return };
            // Only a retired node is refused.
            drop(node.call(Request::Shard(dir.shard(), ShardOp::Readers(dir, news.into()))).await);
        }
    }

    fn take(&self, dir: DirId) -> Option<Readers> {
        let mut all = self.0.lock();
        let pending = all.get_mut(&dir)?;
        let (news, are_at_work) = (std::mem::take(&mut pending.news), pending.at_work > 0);
        let was_at_work = std::mem::replace(&mut pending.was_at_work, are_at_work);
        if was_at_work != are_at_work || news != Readers::default() {
            return Some(Readers { are_at_work, ..news });
        }
        pending.is_being_sent = false;
        (!are_at_work).then(|| all.remove(&dir));
        None
    }
}
