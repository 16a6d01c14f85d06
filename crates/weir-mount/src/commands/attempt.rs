//! The end of an attempt of `weir work`, whose outputs commit all or none. They are sealed first, then
//! its success is logged, and only then do they commit. Core `root/queues` covers this node's loss.

use std::sync::Arc;

use futures_util::future::{join_all, try_join_all};
use weir_core::{AttemptEnd, Freed, GenId, Kind, Name, QueueOp, Refusal, Version};
use weir_node::awaiting::{Place, Walk, walk};

use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::tasks::task::TaskState;
use crate::tasks::work::Work;

pub(super) struct Outputs<'t> {
    fs: &'t Fs,
    work: &'t Work,
    files: Vec<Arc<GrowingFile>>,
}

/// Notes which folder an attempt has read, if its match is one. That may have been made again since the start.
async fn note_folder(fs: &Fs, work: &Work) {
    let Some(look) = work.look.get().filter(|it| !it.is_file && work.opened.lock().is_none())
    else {
        return;
    };
    let (mut opened, below) =
        (look.version.map(|it| (it, false)), work.opened_below.lock().clone());
    let is_still_there = async |place: &Place| {
        let found = fs.node.resolve(place.path.split().0, true).await;
        found.is_ok_and(|(_, entry)| entry.kind == Kind::Dir(place.dir))
    };
    if let Some([first, last]) = below
        && let Ok((_, entry)) = fs.node.resolve(&work.path, true).await
        && Some(Version::of(&entry)) != look.version
        && is_still_there(&last).await
    {
        opened = Some((Version::of(&entry), !is_still_there(&first).await));
    }
    *work.opened.lock() = opened.filter(|_| work.opened_below.lock().is_some());
}

impl<'t> Outputs<'t> {
    pub fn of(fs: &'t Fs, work: &'t Work, mut files: Vec<Arc<GrowingFile>>) -> Self {
        files.retain(|growing| !growing.is_deleted());
        Self { fs, work, files }
    }

    /// For a task whose files have been told that it is over. Returns once two nodes hold each whole,
    /// or all have failed.
    pub async fn seal(&self, state: &TaskState, mishap: Option<String>) {
        let Self { fs, work, .. } = self;
        // The store that it has changed is the one that it answers for, though it has read none of it.
        for (path, id) in state.stores.written() {
            if path == work.path && !fs.node.pipeline().is_own_name(&work.step, &path) {
                work.note_version(Version::of_file(id));
            }
        }
        tokio::select! {
            () = note_folder(fs, work) => {}
            () = fs.node.retired(work.task.node) => {}
        }
        if let Some(mishap) = state.failure().as_deref().or(mishap.as_deref()) {
            self.abort(mishap).await;
        } else if let Err(cause) = self.try_to_seal(state.stores.written()).await {
            state.fail(&cause);
            self.abort(&cause).await;
        } else if state.sources.frees_from_disk.load(std::sync::atomic::Ordering::Relaxed) {
            fs.node.sync_outputs(Vec::new(), super::harvest::sealed_by(state)).await;
        }
    }

    /// An error completes "it …".
    async fn try_to_seal(&self, stores: Vec<(Name, GenId)>) -> Result<(), String> {
        if self.work.opened.lock().is_some_and(|(_, has_mixed)| has_mixed) {
            return Err(format!("opened two versions of {}", self.work.path));
        }
        try_join_all(self.files.iter().map(|growing| self.seal_one(growing))).await?;
        let own = self.files.iter().filter(|growing| self.work.matches(&growing.named.path()));
        let is_writer = |path: &Name| self.fs.node.pipeline().is_own_name(&self.work.step, path);
        let stores =
            stores.into_iter().filter(|(path, _)| self.work.matches(path) && is_writer(path));
        let own = own.map(|growing| growing.id).chain(stores.map(|(_, id)| id));
        let own = Vec::from_iter(own.map(Version::of_file));
        if !own.is_empty() {
            let told = self.fs.node.tell_queue(&self.work.step, QueueOp::Own(own)).await;
            told.map_err(|refusal| format!("was counted as lost: {refusal}"))?;
        }
        Ok(())
    }

    async fn seal_one(&self, growing: &GrowingFile) -> Result<(), String> {
        if growing.is_open() {
            growing.released().await;
        }
        growing.judged().await;
        growing.fail("it was still open when its task ended");
        let mut sealed = self.work.sealed.subscribe();
        tokio::select! {
            _ = sealed.wait_for(|sealed| sealed.contains_key(&growing.id)) => {}
            () = growing.ended() => {}
        }
        match growing.failure().filter(|_| !growing.is_excused()) {
            Some(why) => Err(format!("wrote {}, and {why}", growing.named.path())),
            None => Ok(()),
        }
    }

    /// Returns once the log has every failure, so that the next attempt finds none growing.
    async fn abort(&self, mishap: &str) {
        let cause = format!("its task {mishap}");
        self.work.decide(Err(cause.as_str().into()));
        self.files.iter().for_each(|growing| growing.fail(&cause));
        join_all(self.files.iter().map(|growing| growing.ended())).await;
    }

    /// What to log with the task's end. If it has failed, for `cause`, so do its outputs first.
    pub async fn ending(
        &self,
        has_succeeded: bool,
        cause: &str,
        side_inputs: Vec<Name>,
    ) -> AttemptEnd {
        let opened = self.work.opened.lock().map(|(version, _)| version);
        let look = self.work.look.get();
        // With no claim, the queue may not know which version is there.
        let opened = opened.or(look.and_then(|it| it.version).filter(|_| self.work.is_by_hand));

        if !has_succeeded {
            self.abort(cause.strip_prefix("it ").unwrap_or("has failed")).await;
            let freed_input = look.and_then(|it| Some(it.freed.as_ref()?.1.clone()));
            let failed_input = freed_input.or(self.failed_input().await);
            let freed = look.and_then(|it| Some(it.freed.as_ref()?.0.clone()));
            return AttemptEnd { opened, failed_input, freed, ..AttemptEnd::default() };
        }
        let others = Vec::from_iter(self.work.other_matches.lock().clone());
        // Set for a repeat that was not started.
        let freed = look.and_then(|it| Some(it.freed.as_ref()?.0.clone()));
        AttemptEnd {
            sealed: self.work.sealed.borrow().values().cloned().collect(),
            opened,
            failed_input: None,
            freed: (!side_inputs.is_empty())
                .then_some(Freed::Beside(side_inputs, others))
                .or(freed),
        }
    }

    /// For a task whose end the root group has refused.
    pub async fn refused(&self, refusal: &Refusal) {
        // Its success may be logged all the same, and a shard that has not heard of the retirement
        // would still believe this incarnation that an output has failed.
        if *refusal == Refusal::Retired && !self.work.is_decided() {
            self.fs.node.retired(self.work.task.node).await;
        }
        self.abort("was not counted as a success").await;
    }

    /// For a task whose success is logged. An error is the cause for which that does not stand.
    pub async fn commit(&self, has_kin: bool) -> Result<(), String> {
        self.work.decide(Ok(()));
        join_all(self.files.iter().map(|growing| growing.ended())).await;
        let lost = "its node was lost after its success was logged, so others commit its outputs";
        if self.fs.node.incarnation() != Some(self.work.task.node) {
            return Err(lost.into());
        }
        let mut named = self.files.iter().filter(|growing| !growing.is_excused());
        let is_any_whole = named.clone().any(|it| it.failure().is_none());
        let failed = named.find_map(|it| Some(format!("{}: {}", it.named.path(), it.failure()?)));
        if !self.work.sealed.borrow().is_empty() || has_kin {
            let committed = QueueOp::committed(self.work.task, failed.clone(), is_any_whole);
            self.fs.node.tell_queue(&self.work.step, committed).await.map_err(|_| lost)?;
        }
        failed.map_or(Ok(()), Err)
    }

    /// Not what its own step has failed, nor a path of which the scout could not tell when it is mended.
    async fn failed_input(&self) -> Option<Name> {
        let (node, path, step) = (&self.fs.node, self.work.failed_input.get()?, &*self.work.step);
        let pipeline = node.pipeline();
        let is_input = match walk(node, path, false).await.ok()? {
            Walk::Found(_, entry) => match entry.kind {
                Kind::File(file) => !file.current.failed_attempt().is_some_and(|it| it.is_of(step)),
                Kind::Dir(_) if let Some(whole) = entry.store() => {
                    !whole.task().is_some_and(|it| it.is_of(step))
                }
                Kind::Dir(_) => pipeline.dir_rule(path).is_some(),
                Kind::Symlink(link) => link.maker.is_some_and(|it| !it.is_of(step)),
                Kind::Pipe => false,
            },
            Walk::Missing(_) => {
                pipeline.file_rule(path).is_some() || pipeline.dir_rule(path).is_some()
            }
        };
        let is_own = weir_node::awaiting::Source::of(node, path).writer.as_deref() == Some(step);
        (is_input && (!is_own || *path == self.work.path)).then(|| path.clone())
    }
}
