//! One request from a program: who makes it, how it waits, and how it looks at the catalog.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, poll_immediate};
use weir_core::{DirId, DirView, Entry, Kind, LockSpan, Name, Outcome, Request, ShardOp, Topic};
use weir_fs::Identity;
use weir_node::NodeLock;
use weir_node::awaiting::{self, Place, Source, TROUBLE_LIMIT, wanting, within};
use weir_rules::FileRule;
use weir_tasks::Terms;

use crate::error::{Error, Result, Why};
use crate::files::named::NamedFile;
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::processes::process::{Bar, Process};
use crate::processes::second_walk::{SecondWalk, Want};
use crate::tasks::gate::ChangePass;
use crate::waits::resumed::Interrupted;
use crate::waits::waiters::{Awaited, Patience, Waiter};

/// A ring that takes longer than this to empty is waiting for room.
const DRAIN_LAG: std::time::Duration = std::time::Duration::from_millis(100);

/// What the server keeps for a call that waits for a writer.
const WAIT_BYTES: u64 = 19 << 10;

/// One request from a program.
pub(crate) struct Call {
    pub fs: Arc<Fs>,
    pub request: u64,
    pub tid: u32,
    pub uid: u32,
    pub patience: Patience,
    process: OnceLock<Arc<Process>>,
}

impl Call {
    pub fn new(fs: Arc<Fs>, request: u64, tid: u32, uid: u32) -> Self {
        Self { fs, request, tid, uid, patience: Patience::None, process: OnceLock::new() }
    }

    pub fn process(&self) -> &Arc<Process> {
        self.process.get_or_init(|| self.fs.callers.process(self.tid))
    }

    /// The same request, as if `process` had made it.
    pub fn on_behalf_of(&self, process: &Arc<Process>) -> Self {
        Self { fs: self.fs.clone(), process: process.clone().into(), ..*self }
    }

    /// The caller's step, if `is_listed` holds for it.
    pub fn is_step(&self, is_listed: impl FnOnce(&str) -> bool) -> bool {
        self.process().task.step.as_deref().is_some_and(is_listed)
    }

    /// Awaits `future` where `weir status` can see it and a signal can end it.
    ///
    /// Each of these boxes its future at once. An `async fn` would make room for it several times
    /// over, in every request that might come to wait.
    pub fn wait<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        future: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T>> {
        let patience = match (self.patience, awaited) {
            // Cutting a copy short would fail its file.
            (Patience::Full, _) | (_, Awaited::Copy) => Patience::Full,
            (_, Awaited::Lock(_)) => Patience::Lock,
            (_, Awaited::Cluster | Awaited::Room) => Patience::Brief,
            (patience, _) => patience,
        };
        self.wait_with(patience, path, awaited, Box::pin(future))
    }

    /// Asks the catalog once for a lock that the caller will wait for. None if another node has it.
    pub async fn attempt_lock(&self, path: &Name, span: LockSpan) -> Result<Option<NodeLock>> {
        let attempt = Box::pin(self.process().task.signed(self.fs.node.lock(span, Duration::ZERO)));
        self.wait_with(Patience::LockAttempt, path, Awaited::Lock(span), attempt).await
    }

    /// Awaits the catalog's answer to a change. If its caller is killed, the change is given up unless it has
    /// been sent, and then the task's end and the node's locks wait for it.
    pub fn logged<T>(
        &self,
        path: &Name,
        change: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T>> {
        self.process().task.made.rolls_before.get_or_init(|| self.fs.node.rolls_answered());
        let change = self.process().task.signed(change);
        // Once its task is lost, it must not go on under the node's next incarnation.
        let change = Box::pin(async move {
            let pass = self.pass_for_change(path)?;
            let lost = self.identity().task.map(|task| self.fs.node.retired(task.node));
            tokio::select! {
                biased;
                Some(()) = futures_util::future::OptionFuture::from(lost) => Err(Why::Remnant.at(path)),
                answer = change => Ok(pass.answered(answer)),
            }
        });
        let answer = self.wait_with(Patience::Change, path, Awaited::Cluster, change);
        futures_util::FutureExt::map(answer, Result::flatten)
    }

    /// To be kept while a change is on its way to the log.
    pub fn pass(&self, path: &Name) -> Result<impl Send + use<>> {
        self.process().task.gate.pass().ok_or_else(|| Why::Remnant.at(path))
    }

    /// As [`Call::pass`]. It must be dropped after the change's future.
    pub fn pass_for_change(&self, path: &Name) -> Result<ChangePass<'_>> {
        let pass = self.process().task.gate.pass_for_change(&self.fs.node);
        pass.ok_or_else(|| Why::Remnant.at(path))
    }

    async fn wait_with<T>(
        &self,
        patience: Patience,
        path: &Name,
        awaited: Awaited,
        mut future: Pin<Box<impl Future<Output = T>>>,
    ) -> Result<T> {
        struct Leave<'a>(&'a Call);
        impl Drop for Leave<'_> {
            fn drop(&mut self) {
                self.0.fs.waiters.waiting.remove(&self.0.request);
            }
        }
        if let Some(value) = poll_immediate(&mut future).await {
            return Ok(value);
        }
        let _counted = self.count_wait(patience, awaited).map_err(|why| why.at(path))?;
        let (interrupt, interrupted) = tokio::sync::oneshot::channel();
        let waiter = Waiter {
            path: path.clone(),
            tid: self.tid,
            awaited,
            since: Instant::now(),
            patience,
            interrupt: Box::new(move |why| drop(interrupt.send(why))),
        };
        self.fs.waiters.waiting.insert(self.request, waiter);
        let (_leave, _timer) =
            (Leave(self), self.process().task.timing().map(|it| it.time(awaited)));
        tokio::select! {
            biased;
            value = future => Ok(value),
            why = interrupted => Err(why.unwrap_or(Why::Interrupted).at(path)),
        }
    }

    /// Any number of threads may wait for writers, so those that memory has no room for are refused.
    fn count_wait(
        &self,
        patience: Patience,
        awaited: Awaited,
    ) -> std::result::Result<Option<Arc<()>>, Why> {
        use Awaited::{Commit, Directory, Missing, Size};
        if patience != Patience::None || !matches!(awaited, Missing | Commit | Size | Directory) {
            return Ok(None);
        }
        let count = Arc::strong_count(&self.fs.waiters.for_writers) as u64;
        match self.fs.growing_files.has_room_beside(count * WAIT_BYTES) {
            true => Ok(Some(self.fs.waiters.for_writers.clone())),
            false => Err(Why::TooManyWaiting(count)),
        }
    }

    pub async fn serving(&self, path: &Name) -> Result<()> {
        if self.fs.node.is_serving() {
            return Ok(());
        }
        self.wait(path, Awaited::Cluster, self.fs.node.serving()).await
    }

    /// Every use of a name passes here.
    pub async fn admit(&self, path: &Name) -> Result<()> {
        self.check_unbarred(path)?;
        self.serving(path).await?;
        if self.fs.node.is_short_of_heap() {
            Box::pin(self.fs.node.make_room_for_heap()).await;
        }
        self.check_standing(path)
    }

    fn check_unbarred(&self, path: &Name) -> Result<()> {
        match self.process().bar {
            Some(Bar::Remnant) => Err(Why::Remnant.at(path)),
            Some(Bar::Unidentified) => Err(Why::Unidentified.at(path)),
            None if self.process().task.gate.is_shut() => Err(Why::Remnant.at(path)),
            None => Ok(()),
        }
    }

    /// Refuses a caller that may no longer use names. Its node must be serving.
    pub fn check_standing(&self, path: &Name) -> Result<()> {
        self.check_unbarred(path)?;
        self.check_locks(path)?;
        // Its retry may have run elsewhere meanwhile.
        if self.identity().task.is_some_and(|task| self.fs.node.incarnation() != Some(task.node)) {
            return Err(Why::Remnant.at(path));
        }
        Ok(())
    }

    /// Looks at a directory. The task's first look brings this node's view of it up to date.
    pub async fn look<R>(
        &self,
        dir: DirId,
        path: &Name,
        look: impl Fn(&DirView) -> R + Send + Sync,
    ) -> Result<R> {
        let (node, task) = (&self.fs.node, &self.process().task);
        self.admit(path).await?;
        if let Some(seen) = task.stores.try_look(node, dir, &look) {
            return Ok(seen);
        }
        if task.has_kin() && !self.is_others_input(dir, path) {
            task.views.doubt(dir);
        }
        self.sync(dir, path).await?;
        let look = move |view: &DirView| (look(view), view.info().crossed_at);
        let plain = |view: &DirView| view.info().store().is_none().then(|| look(view));
        let (seen, crossed_at) = match node.try_look(dir, plain).flatten() {
            Some(seen) => seen,
            None => {
                let seen = self.wait(path, Awaited::Cluster, task.stores.look(node, dir, &look));
                seen.await?.map_err(|why| why.at(path))?
            }
        };
        if task.views.saw(dir, crossed_at) {
            Box::pin(self.sync_now(Vec::new(), path)).await?;
        }
        Ok(seen)
    }

    /// Sends for a name along with the sync of a task's first look, which saves a round trip.
    pub fn will_look_up(&self, dir: DirId, name: &Name) {
        if self.process().task.views.needs_sync(dir).is_some() {
            self.fs.node.will_look_up(dir, name);
        }
    }

    /// Whether `path` is another step's file, or a folder in `dir` on the way to one. Ranks tell each other of
    /// any other change outside weir, and must then find it.
    fn is_others_input(&self, dir: DirId, path: &Name) -> bool {
        let pipeline = self.fs.node.pipeline();
        let is_others =
            |it: &&FileRule| it.writer.as_ref().is_some_and(|by| !self.is_step(|own| own == by));
        let is_folder = |view: &DirView| {
            view.get(path.split().1).is_some_and(|it| matches!(it.kind, Kind::Dir(_)))
        };
        pipeline.file_rule(path).filter(is_others).is_some()
            || pipeline.files.iter().filter(is_others).any(|it| it.path.can_match_below(path))
                && self.fs.node.try_look(dir, is_folder) == Some(true)
    }

    async fn sync(&self, dir: DirId, path: &Name) -> Result<()> {
        let views = &self.process().task.views;
        if let Some(round) = views.needs_sync(dir) {
            self.wait(path, Awaited::Cluster, self.fs.node.sync(Topic::Dir(dir))).await?;
            views.note_synced(dir, round);
        }
        Ok(())
    }

    /// Brings up to date, all at once, these views and those that the task sees on the board.
    pub async fn sync_now(&self, mut dirs: Vec<DirId>, path: &Name) -> Result<()> {
        let views = &self.process().task.views;
        if views.uses_board.load(Relaxed) {
            dirs.extend(self.fs.polled.dirs());
        }
        let stale = dirs.into_iter().filter_map(|dir| Some((dir, views.needs_sync(dir)?)));
        let each = BTreeMap::from_iter(stale).into_iter().map(async |(dir, round)| {
            self.fs.node.sync(Topic::Dir(dir)).await;
            views.note_synced(dir, round);
        });
        let all = join_all(each);
        self.wait(path, Awaited::Cluster, all).await.map(drop)
    }

    /// What is at a place now.
    pub async fn entry_at(&self, place: &Place) -> Result<Option<Entry>> {
        self.look(place.dir, &place.path, |view| view.get(&place.name)).await
    }

    /// A named file's entry, unless it has been removed, or renamed through another node.
    pub async fn entry_of(&self, named: &NamedFile) -> Result<Option<Entry>> {
        if named.unlinked.load(Relaxed) {
            return Ok(None);
        }
        let entry = self.entry_at(&named.place()).await?.filter(|entry| entry.inode == named.inode);
        Ok(entry.inspect(|entry| named.saw(entry)))
    }

    /// Logs a change in a place's directory. Once sent, it runs to its end.
    pub async fn change(&self, place: &Place, change: ShardOp) -> Result<Outcome> {
        self.admit(&place.path).await?;
        let request = self.fs.node.call(Request::Shard(place.dir.shard(), change));
        let answer = self.logged(&place.path, request).await?;
        if let Ok(Outcome::Entry(entry)) = &answer {
            self.process().task.made.named(place.dir, entry);
        }
        answer.map_err(|refusal| Why::from(refusal).at(&place.path))
    }

    /// The error that makes the kernel look the path up again, once.
    pub fn second_walk(&self, second_walk: SecondWalk) -> Error {
        drop(self.take_second_walk());
        self.process().second_walks.lock().push((self.tid, second_walk));
        Error::plain(libc::ESTALE)
    }

    /// As [`Call::second_walk`], where the path that the kernel is walking is not known.
    pub fn second_walk_anywhere(&self, want: Want) -> Error {
        self.second_walk(SecondWalk { path: SecondWalk::ANYWHERE.into(), want, fetched: None })
    }

    pub fn take_second_walk(&self) -> Option<SecondWalk> {
        let mut second_walks = self.process().second_walks.lock();
        let position = second_walks.iter().position(|(tid, _)| *tid == self.tid)?;
        Some(second_walks.swap_remove(position).1)
    }

    /// Refuses a caller that lacks these `rwx` bits of `mode`.
    pub fn permit(&self, mode: u16, wanted: u16) -> Result<()> {
        let granted = match self.uid {
            0 => 0o6 | u16::from(mode & 0o111 != 0),
            // With `allow_other`, all users share the one owner's files.
            _ => mode >> 6,
        };
        if wanted & !granted == 0 { Ok(()) } else { Err(Error::plain(libc::EACCES)) }
    }

    pub fn identity(&self) -> &Identity {
        &self.process().task.identity
    }

    /// Refuses a caller that believes it holds a lock which another node may have taken since.
    pub fn check_locks(&self, path: &Name) -> Result<()> {
        let process = self.process();
        match process.task.locks.lost() {
            Some(locked) => Err(Why::LockLost(locked).at(path)),
            None if self.fs.lost_holders.includes(process, &self.fs.callers) => {
                Err(Why::UnderLostLock.at(path))
            }
            None => Ok(()),
        }
    }

    pub fn terms(&self, path: &Name) -> Terms {
        Terms::of(&self.fs.node.pipeline(), path, self.process().task.step.as_ref())
    }

    /// As [`Call::wait`], for no longer than a rule's `wait_limit`.
    pub fn wait_within<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        limit: Option<Duration>,
        future: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        self.wait_limited(path, awaited, limit, Box::pin(future))
    }

    async fn wait_limited<T>(
        &self,
        path: &Name,
        awaited: Awaited,
        limit: Option<Duration>,
        future: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (resumed, what) = (&self.fs.resumed.0, (path.clone(), awaited));
        let earlier = resumed.remove(&self.tid).map(|(_, earlier)| earlier);
        let earlier = earlier.filter(|earlier| earlier.what == what && earlier.is_recent());
        let began = earlier.as_ref().map_or_else(Instant::now, |earlier| earlier.began);
        let work = self.process().task.work().filter(|_| awaited == Awaited::Directory);
        let future = async {
            match awaited {
                Awaited::Directory if let Some(work) = work => tokio::select! {
                    biased;
                    ended = future => ended,
                    never = Box::pin(work.park(&self.fs.node)) => never,
                },
                Awaited::Missing | Awaited::Directory => future.await,
                _ => wanting(&self.fs.node, path, future).await,
            }
        };
        let limited = within(&self.fs.node, path, limit, began.elapsed(), future);
        let interrupted = match self.wait(path, awaited, limited).await {
            Ok(Ok(ended)) if let Some(work) = work => {
                return self
                    .wait(path, Awaited::Cluster, work.resume(&self.fs.node))
                    .await
                    .map(|()| ended);
            }
            Ok(ended) => return ended,
            Err(interrupted) => interrupted,
        };
        let is_for_a_writer = matches!(awaited, Awaited::Missing | Awaited::Directory);
        let troubled = Source::of(&self.fs.node, path).troubled_step(&self.fs.node);
        let troubled = troubled.filter(|_| is_for_a_writer);
        let troubled_since = (troubled.is_some())
            .then(|| earlier.and_then(|it| it.troubled_since).unwrap_or_else(Instant::now));
        if let (Some(step), Some(since)) = (troubled, troubled_since)
            && since.elapsed() >= TROUBLE_LIMIT
        {
            return Err(Why::Unmet(awaiting::Why::StepTroubled(step)).at(path));
        }
        resumed.retain(|_, other| other.is_recent());
        resumed.insert(self.tid, Interrupted { what, at: Instant::now(), began, troubled_since });
        Err(interrupted)
    }

    /// Puts every write that has returned into the growing file. That is quick, unless memory is full.
    pub async fn drain(&self, growing: &GrowingFile) -> Result<()> {
        if growing.ring_slot.is_attached()
            && tokio::time::timeout(DRAIN_LAG, growing.ring_slot.drain()).await.is_err()
        {
            self.wait(&growing.named.path(), Awaited::Room, growing.ring_slot.drain()).await?;
        }
        Ok(())
    }
}
