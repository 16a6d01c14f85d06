//! Making a store, beginning its next version, and ending that with the task.

use futures_util::future::join_all;
use weir_core::{
    Answer, Attempt, DirId, DirView, Entry, GenId, Kind, MadeFrom, Mark, Meta, Name,
    NewStoreFolder, Outcome, Refusal, Request, ShardOp, State, StoreOp, Topic,
};

use super::{Own, Stores};
use crate::awaiting::Place;
use crate::error::Why;
use crate::names::entry_of;
use crate::{Fs, Host};

/// What goes with the versions of a task that has exited 0.
pub struct Sealing<'a> {
    /// It is an attempt of `weir work`, so nothing may commit before its success is logged.
    pub is_attempt: bool,
    pub mark: Option<Mark>,
    /// The inputs that are kept until a commit at a path.
    pub made_from: &'a (dyn Fn(&Name) -> Vec<MadeFrom> + Sync),
}

impl<H: Host> Fs<H> {
    pub async fn tell_store(&self, top: DirId, op: StoreOp) -> Answer {
        self.call(Request::Shard(top.shard(), ShardOp::Store(op.into()))).await
    }

    pub(crate) async fn new_stand_in(&self, beside: DirId) -> GenId {
        self.when_serving(|core| core.new_generation(beside)).await
    }

    /// Comes before a name in `dir` is removed by anybody who makes no version. True if that is in a store.
    pub async fn spoil_store(&self, dir: DirId, cause: &str) -> Result<bool, Refusal> {
        let Some(top) = self.look(dir, |view| Some(view.info().store()?.top)).await else {
            return Ok(false);
        };
        let is_spoilt = |view: &DirView| {
            let head = view.info().head();
            head.is_some_and(|it| matches!(it.state, State::Failed(_)) && it.author.is_none())
        };
        if !self.look(top, is_spoilt).await {
            self.tell_store(top, StoreOp::Fail { top, by: None, cause: cause.into() }).await?;
        }
        Ok(true)
    }

    /// Commits the store at `place` as it is. A folder from before its rule is made one first.
    pub async fn accept_store(&self, place: &Place, entry: &Entry) -> Result<(), Refusal> {
        let Kind::Dir(mut top) = entry.kind else { return Err(Refusal::NotDir) };
        if entry.store.is_none() {
            top = self.bring_to_one_shard(place, top, entry.meta).await?;
            Stores::default().adopt(self, None, place, top, &place.path).await?;
        }
        self.tell_store(top, StoreOp::Accept { top }).await.map(drop)
    }
}

fn is_writer(node: &Fs<impl Host>, path: &Name, task: Attempt) -> bool {
    let pipeline = node.pipeline();
    pipeline
        .rule_of_store(path)
        .and_then(|it| it.writer.as_deref())
        .is_some_and(|it| task.is_of(it))
}

impl Stores {
    /// Logs an `op` that may make the task an author, and notes that ahead, in case its caller is killed meanwhile.
    async fn begin(&self, node: &Fs<impl Host>, top: DirId, path: &Name, op: StoreOp) -> Answer {
        let _beginning = self.beginning.read().await;
        {
            let known = &mut *self.known.lock();
            if known.is_over {
                return Err(Refusal::Fenced);
            }
            known.own.entry(top).or_insert(Own { path: path.clone(), id: None });
        }
        let is_next = matches!(op, StoreOp::Begin { .. } | StoreOp::Restore { .. });
        let answer = node.tell_store(top, op).await;
        let known = &mut *self.known.lock();
        if let Ok(Outcome::Entry(entry)) = &answer {
            known.own.insert(top, Own { path: path.clone(), id: entry.store().map(|it| it.id) });
            known.has_begun_next |= is_next;
            known.seen.remove(&top);
            known.tops.retain(|_, seen| *seen != top);
        }
        answer
    }

    fn running(&self, task: Option<Attempt>) -> Option<Attempt> {
        task.filter(|_| !self.known.lock().is_over)
    }

    /// Makes a store, or a folder in one. `None` if `place` is for neither.
    pub async fn mkdir(
        &self,
        node: &Fs<impl Host>,
        task: Option<Attempt>,
        place: &Place,
        meta: Meta,
    ) -> Option<Result<Entry, Refusal>> {
        let is_inside = node.look(place.dir, |view| view.info().store().is_some()).await;
        if !is_inside && node.pipeline().rule_of_store(&place.path).is_none() {
            return None;
        }
        let (id, made_at) = (node.new_stand_in(place.dir).await, node.made_at(&place.path).await);
        let (child, maker) = (DirId { maker: id.home, serial: id.serial }, self.running(task));
        let (dir, name) = (place.dir, place.name.clone());
        let op = StoreOp::Mkdir(NewStoreFolder { dir, name, meta, child, made_at, maker, id });
        let made = match maker.filter(|&it| !is_inside && is_writer(node, &place.path, it)) {
            Some(_) => self.begin(node, child, &place.path, op).await,
            None => node.tell_store(child, op).await,
        };
        if made == Err(Refusal::Exists) {
            node.sync(Topic::Dir(place.dir)).await;
        }
        Some(made.and_then(entry_of))
    }

    /// Makes a store of the folder `top`, which is at `place` and is about to be moved `to` a store's path.
    pub async fn adopt(
        &self,
        node: &Fs<impl Host>,
        task: Option<Attempt>,
        place: &Place,
        top: DirId,
        to: &Name,
    ) -> Result<(), Refusal> {
        if top.shard() != place.dir.shard() {
            return Err(Refusal::CrossShard);
        }
        node.check_remembered(top).await?;
        let (id, author) = (node.new_stand_in(top).await, self.running(task));
        let author = author.filter(|&it| is_writer(node, to, it));
        let op = StoreOp::Adopt { dir: place.dir, name: place.name.clone(), top, id, author };
        match author {
            Some(_) => self.begin(node, top, &place.path, op).await?,
            None => node.tell_store(top, op).await?,
        };
        node.sync(Topic::Dir(top)).await;
        Ok(())
    }

    /// Comes before a name in the store `top` is made or written over, or with `removes` taken away.
    pub async fn will_change(
        &self,
        node: &Fs<impl Host>,
        task: Option<Attempt>,
        top: DirId,
        removes: bool,
    ) -> Result<(), Why> {
        if self.is_writing(top) {
            return Ok(());
        }
        node.sync(Topic::Dir(top)).await;
        let info = node.look(top, |view| view.info().clone()).await;
        let head = info.head().ok_or(Refusal::NotFound)?;
        let refusal = match self.running(task) {
            task if head.is_unclaimed()
                && !task.is_some_and(|it| is_writer(node, &info.path, it)) =>
            {
                return Ok(());
            }
            Some(by) => {
                let (id, seen) =
                    (node.new_stand_in(top).await, self.known.lock().seen.get(&top).copied());
                match self.begin(node, top, &info.path, StoreOp::Begin { top, by, id, seen }).await
                {
                    Ok(_) => return Ok(()),
                    Err(Refusal::Busy { .. }) => return Err(Why::StoreBusy),
                    Err(Refusal::Changed) if !matches!(head.state, State::Freed(_)) => {
                        return Err(Why::StoreChanged);
                    }
                    Err(Refusal::Changed) => Why::Freed,
                    Err(refusal @ Refusal::AlreadyFailed(_)) => refusal.into(),
                    Err(refusal) => return Err(refusal.into()),
                }
            }
            None => Why::StoreNeedsTask,
        };
        match removes {
            true => Ok(node.spoil_store(top, "a name has been removed from it").await.map(drop)?),
            false => Err(refusal),
        }
    }

    /// For a clean retry, before its command. A store with a last version then counts as its own.
    pub async fn restore(
        &self,
        node: &Fs<impl Host>,
        retry: Attempt,
        top: DirId,
        path: &Name,
    ) -> Result<(), Refusal> {
        let retry = Some((retry, node.new_stand_in(top).await));
        match self.begin(node, top, path, StoreOp::Restore { top, retry }).await {
            Ok(_) | Err(Refusal::Changed | Refusal::Busy { .. }) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// It begins no more versions. Gives those that it may have begun.
    async fn close(&self, node: &Fs<impl Host>) -> Vec<(DirId, Own)> {
        let _all_begun = self.beginning.write().await;
        let own = {
            let known = &mut *self.known.lock();
            known.is_over = true;
            Vec::from_iter(known.own.clone())
        };
        if own.iter().any(|(_, own)| own.id.is_none()) {
            node.outlast_abandoned().await;
        }
        own
    }

    /// Comes before its files commit. An error completes "it …".
    pub async fn seal(
        &self,
        node: &Fs<impl Host>,
        by: Attempt,
        sealing: Sealing<'_>,
    ) -> Result<(), String> {
        let seal = async |(top, Own { path, id }): (DirId, Own)| {
            let (made_from, mark) = ((sealing.made_from)(&path), sealing.mark.clone());
            let seal = StoreOp::Seal { top, by, too_soon: sealing.is_attempt, made_from, mark };
            let sealed = async {
                // A change that was cut short, or refused, is no version to commit.
                let Some(id) = id else { return self.fail(node, by, top, "was cut short").await };
                self.known.lock().sealed.push((path.clone(), id));
                node.log_written_at(id, node.date_now().await?).await?;
                if node.tell_store(top, seal).await? != Outcome::Settled(false) {
                    self.known.lock().own.remove(&top);
                }
                Ok(())
            };
            sealed.await.map_err(|refusal: Refusal| format!("changed {path}, and {refusal}"))
        };
        join_all(self.close(node).await.into_iter().map(seal)).await.into_iter().collect()
    }

    /// Ends the versions that are left: those that had to wait for its logged success, or with a `mishap` all.
    pub async fn end(&self, node: &Fs<impl Host>, by: Attempt, mishap: Option<&str>) {
        let end = async |(top, _): (DirId, Own)| match mishap {
            Some(mishap) => self.fail(node, by, top, mishap).await,
            None => {
                let seal =
                    StoreOp::Seal { top, by, too_soon: false, made_from: Vec::new(), mark: None };
                node.tell_store(top, seal).await.map(|_| _ = self.known.lock().own.remove(&top))
            }
        };
        // A node that is refused has been retired or its task fenced, and the shard has then failed them.
        join_all(self.close(node).await.into_iter().map(end)).await;
    }

    async fn fail(
        &self,
        node: &Fs<impl Host>,
        by: Attempt,
        top: DirId,
        mishap: &str,
    ) -> Result<(), Refusal> {
        let cause = format!("its task {mishap}");
        node.tell_store(top, StoreOp::Fail { top, by: Some(by), cause }).await?;
        self.known.lock().own.remove(&top);
        Ok(())
    }
}
