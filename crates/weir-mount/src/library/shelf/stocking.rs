//! Which files go on a shelf, and what follows when they come off it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep_until};
use weir_core::{DirView, Entry, GenId, Name, State};
use weir_node::awaiting::Place;
use weir_node::{Gatherer, Loan};
use weir_preload::board::digest;
use weir_preload::shelf::Descriptor;
use weir_rules::{Keep, Pipeline};

use super::holder::Holder;
use super::{IDLE_LIMIT, pause_after, watch_way};
use crate::calls::open::small::SMALL_BYTES;
use crate::calls::stat::attributes::Attributes;
use crate::files::shelved::Shelved;
use crate::fs::Fs;
use crate::growing::night_record::FileEvent;
use crate::ids::inode::Inode;
use crate::shared_memory::shelves::{MOST_FILES, Order, Supply};
use crate::tasks::task::TaskState;

/// Their answers fit in the socket, so the holder never waits for a server that waits for it.
const MOST_ORDERS: usize = 128;
/// A closed file's pages are dropped, which would take cores from a task in its run through the others.
const CLOSE_AFTER: Duration = Duration::from_millis(400);
/// A file's handle and records take about 2 KiB, and that is borrowed for this many at a time.
const FILES_A_LOAN: usize = 256;
const LOAN_BYTES: usize = 512 << 10;

#[derive(Clone)]
struct Candidate {
    name: Name,
    version: GenId,
    bytes: u64,
    /// This node has one of its copies, so it is not gathered.
    is_here: bool,
}

impl Candidate {
    fn of(fs: &Fs, dir: &Name, name: Name, entry: &Entry) -> Option<Self> {
        let version = plain_version(entry, &dir.join(&name))?;
        let is_here = entry.file()?.current.holders.contains(&fs.node.incarnation()?);
        Some(Self { name, version, bytes: Attributes::of(entry).size, is_here })
    }
}

pub(super) struct Stocking<'a> {
    fs: &'a Fs,
    supply: &'a Supply,
    task: &'a TaskState,
    pipeline: &'a Pipeline,
    gatherer: &'a Gatherer,
    holder: &'a Holder,
    /// Committed, but not on this node or not expected yet.
    absent: Vec<Candidate>,
    ready: Vec<Candidate>,
    /// The tags that are off the shelf, and since when.
    spent: VecDeque<(Instant, u64)>,
    loans: Vec<Loan>,
    busy_at: Instant,
}

/// The version in `entry`, if opening it would neither wait, nor fail, nor mark the task.
fn plain_version(entry: &Entry, path: &Name) -> Option<GenId> {
    let (current, attributes) = (&entry.file()?.current, Attributes::of(entry));
    let is_plain = matches!(current.state, State::Committed(sum) if sum.bytes <= SMALL_BYTES)
        && !current.is_lost()
        && !current.rare.is_left_out
        && !current.is_tentative()
        && current.mark(path).is_none()
        && attributes.links == 1
        && entry.meta.mode & 0o400 != 0;
    is_plain.then_some(current.id)
}

impl<'a> Stocking<'a> {
    pub fn new(
        fs: &'a Fs,
        supply: &'a Supply,
        pipeline: &'a Pipeline,
        holder: &'a Holder,
    ) -> Option<Self> {
        let (task, busy_at) = (&*supply.lister.task, Instant::now());
        let (gatherer, (absent, ready, spent, loans)) = (task.gatherer()?, Default::default());
        Some(Self {
            fs,
            supply,
            task,
            pipeline,
            gatherer,
            holder,
            absent,
            ready,
            spent,
            loans,
            busy_at,
        })
    }

    /// Returns when the session is to end.
    pub async fn run(mut self) -> Option<()> {
        let (gatherer, mut due) = (self.gatherer, Instant::now());
        let arrival = async |file: Candidate| {
            (file.is_here || gatherer.arrived(file.version).await.is_some(), file)
        };
        let mut coming = FuturesUnordered::new();
        self.survey().await;
        while self.supply.is_on() {
            if self.supply.state.lock().is_in_doubt {
                watch_way(self.fs, self.supply).await?;
                coming.clear();
                self.survey().await;
            }
            tokio::select! {
                answer = self.holder.answer() => self.deliver(answer?)?,
                Some(news) = coming.next() => self.sort(news),
                () = self.supply.stirred.notified() => {
                    let known = coming.len() + self.ready.len() + self.absent.len();
                    let changed = self.changed().await?.into_iter();
                    coming.extend(changed.take(MOST_FILES.saturating_sub(known)).map(&arrival));
                }
                () = sleep_until(due) => {
                    self.tidy().await?;
                    let expected = self.absent.extract_if(.., |file| file.is_here || gatherer.expects(file.version));
                    coming.extend(expected.map(&arrival));
                    due = Instant::now() + pause_after(self.busy_at.elapsed());
                }
            }
            // On a busy node each turn at the core's mutex is long, so one serves all that are ready.
            while let Some(answer) = self.holder.answer().now_or_never() {
                self.deliver(answer?)?;
            }
            while let Some(Some(news)) = coming.next().now_or_never() {
                self.sort(news);
            }
            for (tag, name) in self.order() {
                self.holder.open(tag, &name).await?;
            }
        }
        None
    }

    /// Starts again from what the directory has now.
    async fn survey(&mut self) {
        let Supply { dir, path, state, .. } = self.supply;
        let snapshot = |view: &DirView| {
            state.lock().changed = Some(Default::default());
            view.snapshot()
        };
        let view = self.fs.node.look(*dir, snapshot).await;
        let candidate = |(name, entry)| Candidate::of(self.fs, path, name, &entry);
        self.absent = view.entries().take(MOST_FILES).filter_map(candidate).collect();
        (self.ready, self.busy_at) = (Vec::new(), Instant::now());
    }

    fn sort(&mut self, (has_arrived, file): (bool, Candidate)) {
        if has_arrived { &mut self.ready } else { &mut self.absent }.push(file);
    }

    async fn changed(&mut self) -> Option<Vec<Candidate>> {
        let Supply { dir, path, state, .. } = self.supply;
        let names = std::mem::take(state.lock().changed.as_mut()?);
        self.busy_at = Instant::now();
        let get = |view: &DirView| Vec::from_iter(names.iter().map(|name| view.get(name)));
        let entries = self.fs.node.look(*dir, get).await;
        let found = names.into_iter().zip(entries);
        Some(
            found.filter_map(|(name, entry)| Candidate::of(self.fs, path, name, &entry?)).collect(),
        )
    }

    /// Whether the task's handle on `path` would be on the readers' FUSE inode, and have no read counted.
    fn is_plain_input(&self, path: &Name) -> bool {
        let rule = self.pipeline.file_rule(path).zip(self.task.step.as_deref());
        rule.is_some_and(|(rule, step)| rule.is_reader(step) && rule.keep != Keep::UntilRead)
            && self.task.work().is_none_or(|work| !work.matches(path))
            && self.task.told_sizes.is_empty()
    }

    /// The tags and names that the holder is to open next.
    fn order(&mut self) -> Vec<(u64, Name)> {
        let (supply, mut wanted) = (self.supply, Vec::new());
        while supply.state.lock().orders.len() + wanted.len() < MOST_ORDERS
            && let Some(candidate) = self.ready.pop()
        {
            wanted.extend(self.admit(&candidate, wanted.len()).map(|file| (candidate, file)));
        }
        let note = |view: &DirView, file: &Arc<Shelved>| {
            let Place { name, path, .. } = &file.place;
            let entry =
                view.get(name).filter(|it| plain_version(it, path) == Some(file.version))?;
            let tag = supply.shelf().lock().order(supply.session, digest(&[path]), file.clone())?;
            Some((tag, entry))
        };
        let note_all = |view: &DirView| {
            let is_in_doubt = supply.state.lock().is_in_doubt;
            (!is_in_doubt).then(|| Vec::from_iter(wanted.iter().map(|it| note(view, &it.1))))
        };
        let noted = wanted.first().and_then(|_| self.fs.node.try_look(supply.dir, note_all)?);
        let Some(noted) = noted else {
            self.absent.extend(wanted.into_iter().map(|it| it.0));
            return Vec::new();
        };
        let noted = wanted.into_iter().zip(noted);
        noted.filter_map(|((candidate, file), noted)| self.hold(candidate, file, noted?)).collect()
    }

    /// `None` unless it is to go on the shelf now, beside so many `others`.
    fn admit(&mut self, candidate: &Candidate, others: usize) -> Option<Arc<Shelved>> {
        let &Candidate { ref name, version, bytes, is_here } = candidate;
        let (node, supply) = (&self.fs.node, self.supply);
        let place = Place { dir: supply.dir, name: name.clone(), path: supply.path.join(name) };
        // The holder's requests are matched to orders by name.
        if supply.state.lock().orders.contains_key(name) {
            self.absent.push(candidate.clone());
            return None;
        }
        let held = supply.state.lock().held.len() + others;
        (held < MOST_FILES && (is_here || self.gatherer.expects(version))).then_some(())?;
        (self.is_plain_input(&place.path) && node.marks().get(version).is_none()).then_some(())?;
        if held >= self.loans.len() * FILES_A_LOAN {
            self.loans.push(node.lend(LOAN_BYTES)?);
        }
        let until = self.pipeline.kept_until(&place.path).map(|it| it[..].into());
        Some(Arc::new(Shelved { place, version, bytes, until, fuse_ino: 0.into() }))
    }

    fn hold(
        &mut self,
        candidate: Candidate,
        file: Arc<Shelved>,
        (tag, entry): (u64, Entry),
    ) -> Option<(u64, Name)> {
        let supply = self.supply;
        self.task.views.came_by(&file.place, &entry, Vec::new);
        let is_in_place = self.task.views.way_to(supply.dir).as_ref() == Some(&supply.path);
        let reading = self.fs.node.open(supply.dir, entry.generation(file.version)?).ok();
        let Some(reading) = reading.filter(|it| is_in_place && it.cached_bytes() == file.bytes)
        else {
            supply.shelf().lock().withdraw(digest(&[&file.place.path]));
            self.absent.extend(is_in_place.then_some(candidate));
            return None;
        };
        let (mut state, name) = (supply.state.lock(), candidate.name);
        state.held.insert(tag, (entry.inode, file.clone()));
        state.orders.insert(name.clone(), Order { file, entry, reading, has_handle: false });
        Some((tag, name))
    }

    fn deliver(&mut self, (tag, fd): (u64, Option<u32>)) -> Option<()> {
        let file = self.supply.state.lock().held.get(&tag)?.1.clone();
        let order = self.supply.state.lock().orders.remove(&file.place.name);
        let fd = fd.filter(|_| order.is_some_and(|it| it.has_handle));
        let (pid, inode) = (self.holder.pid(), file.fuse_ino.load(SeqCst));
        let opened = fd.map(|fd| Descriptor { pid, fd, inode });
        self.supply.shelf().lock().deliver(digest(&[&file.place.path]), tag, opened);
        self.busy_at = Instant::now();
        Some(())
    }

    async fn tidy(&mut self) -> Option<()> {
        note_taken(self.fs, self.task, self.pipeline);
        let (now, session) = (Instant::now(), self.supply.session);
        let spent = Some(self.supply.shelf().lock()).filter(|it| it.is_in(session))?.spent();
        if !spent.is_empty() {
            self.busy_at = now;
        }
        self.spent.extend(spent.into_iter().map(|tag| (now, tag)));
        while let Some((_, tag)) = self.spent.pop_front_if(|it| now - it.0 >= CLOSE_AFTER) {
            let held = self.supply.state.lock().held.remove(&tag);
            held.inspect(|(_, file)| expire_attributes(self.fs, file));
            self.holder.close(tag).await?;
        }
        (now - self.busy_at < IDLE_LIMIT || self.supply.state.lock().listed.is_none()).then_some(())
    }
}

/// What an OPEN does besides, for the files that the task has taken. No answer depends on how soon.
pub(super) fn note_taken(fs: &Fs, task: &TaskState, pipeline: &Pipeline) {
    for file in task.sources.newly_taken() {
        fs.events.tell(FileEvent::Opened { file: file.version, task: task.key });
        task.gatherer().inspect(|it| it.opened((file.place.dir, &file.place.path), file.version));
        task.totals.bytes_read.fetch_add(file.bytes, Relaxed);
        let rule = pipeline.file_rule(&file.place.path);
        if rule
            .or_else(|| pipeline.input_rule(&file.place.path))
            .zip(task.step.as_ref())
            .is_some_and(|(rule, step)| rule.is_reader(step))
        {
            task.timing().inspect(|it| it.opened(file.place.clone(), None));
        }
        if rule.is_some_and(|it| it.keep != Keep::UntilDeleted) {
            *task.last_input.lock() = Some(file.place.clone());
        }
        if let Ok(Inode::File(node)) = fs.inodes.get(file.fuse_ino.load(SeqCst)).as_deref() {
            node.opens.fetch_add(1, Relaxed);
        }
    }
}

/// The kernel keeps a file's attributes for as long as the holder has it.
pub(super) fn expire_attributes(fs: &Fs, file: &Shelved) {
    let id = fuser::INodeNo(file.fuse_ino.load(SeqCst));
    drop(fs.kernel.get().map(|kernel| kernel.inval_inode(id, -1, 0)));
}
