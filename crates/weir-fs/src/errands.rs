//! What the rest of a server asks of `save_to`. The saver itself is in `weir-node`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use weir_core::{
    Action, Answer, Attempt, DirId, ERRANDS_SHARD, Errand, Name, NewFolder, Outcome, Query,
    Refusal, Request, SavingOp, SavingQuery, ShardId, ShardOp, Standing, State, Topic, Unsaved,
    finish_move, take_number,
};

use crate::{Fs, Host, Walked};

const ASK_EVERY: Duration = Duration::from_millis(20);

/// Whether it waits while [`Fs::hold_changes`] is in force.
pub(crate) fn may_bring_debt(request: &Request) -> bool {
    use ShardOp::{Commit, Rename, Restore, Saving, SetMeta, Undo};
    // These mend a copy for a wait, such as that of `weir down`, which goes on until they are done.
    if let Request::Shard(_, Saving(SavingOp::Add(errands))) = request {
        return errands.iter().any(|errand| errand.only_with.is_none());
    }
    if let Request::Shard(_, ShardOp::Store(op)) = request {
        return matches!(**op, weir_core::StoreOp::Seal { .. } | weir_core::StoreOp::Accept { .. });
    }
    matches!(
        request,
        Request::Shard(
            _,
            Commit { .. }
                | Rename(_)
                | SetMeta { .. }
                | Restore { .. }
                | Undo { .. }
                | Saving(SavingOp::BeginRemovals { .. })
        )
    )
}

impl<H: Host> Fs<H> {
    /// The directory that `path` is saved to.
    pub fn save_to(&self, path: &[u8]) -> Option<String> {
        self.pipeline().save_to(path).map(str::to_owned)
    }

    /// What is committed after this has returned is saved after these.
    pub async fn add_errands(&self, errands: &[Errand]) -> Result<(), Refusal> {
        for batch in errands.chunks(1024) {
            self.tell_saver(ERRANDS_SHARD, SavingOp::Add(batch.into())).await?;
        }
        Ok(())
    }

    /// Gives the new directory `dir` its number, if anything in it may be saved. `link` is to give it
    /// its name, and is returned as it must then be.
    pub(crate) async fn with_number(
        &self,
        link: ShardOp,
        dir: DirId,
        path: Name,
        maker: Option<Attempt>,
    ) -> Result<ShardOp, Refusal> {
        if !self.pipeline().saves_within(&path) {
            return Ok(link);
        }
        let number = take_number(|request| self.call(request)).await?;
        self.tell_saver(dir.shard(), SavingOp::Number { dir, number }).await?;
        let directory = Action::NewFolder(NewFolder { maker, ..NewFolder::default() });
        Ok(ShardOp::Saving(SavingOp::Link(Box::new((link, Errand::new(path, number, directory))))))
    }

    /// Comes before a directory leaves `name`. A file or link that takes its place is then saved after all
    /// that it held.
    pub(crate) async fn raise_floor(&self, dir: DirId, name: &Name) -> Result<(), Refusal> {
        let pipeline = self.pipeline();
        if !pipeline.targets().is_empty()
            && pipeline.save_to(&self.path_of(dir, name).await).is_some()
        {
            let number = take_number(|request| self.call(request)).await?;
            self.tell_saver(dir.shard(), SavingOp::RaiseFloor { dir, number }).await?;
        }
        Ok(())
    }

    /// Comes before the directory `top` moves to `to`. The versions from before the edits that are under
    /// way in it are not to be saved there.
    pub async fn withhold_unedited(&self, top: DirId, to: &Name) -> Result<(), Refusal> {
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        let visit = |Walked { dir, entry, .. }| {
            let edited = entry.file().filter(|file| file.current.state == State::Growing);
            if let Some(old) = edited.and_then(|it| it.previous.as_ref()).filter(|it| !it.saved) {
                by_shard.entry(dir.shard()).or_default().push(old.id);
            }
        };
        if self.pipeline().saves_within(to) {
            self.walk(top, visit).await;
        }
        let each =
            by_shard.into_iter().map(|(at, ids)| self.tell_saver(at, SavingOp::Withhold(ids)));
        try_join_all(each).await.map(drop)
    }

    /// See [`weir_core::DirInfo::next_number`].
    pub async fn number_of(&self, dir: DirId) -> u64 {
        self.look(dir, |view| view.info().next_number()).await
    }

    /// A version of this shard that is later than all that it has logged.
    pub async fn next_version(&self, shard: ShardId) -> Result<u64, Refusal> {
        match self.tell_saver(shard, SavingOp::TakeNumber).await? {
            Outcome::Numbers(numbers) if let [number] = numbers[..] => Ok(number),
            _ => Err(Refusal::Invalid("the catalog gave no number".into())),
        }
    }

    /// What each shard has yet to save at or below `top`.
    pub async fn unsaved(&self, top: &Name) -> Vec<Unsaved> {
        join_all(self.shards().into_iter().map(|shard| self.unsaved_in(shard, top))).await
    }

    /// Returns once all that is committed at or below `top` is saved, deleted files too. Otherwise it
    /// gives one that has no holder, as in [`Unsaved::lost`].
    pub async fn await_saved(&self, top: &Name) -> Result<(), (Name, bool)> {
        // A rename may take a debt to a shard that has answered. The next answer shows that.
        let mut last_clean = None;
        loop {
            let began = self.now();
            let unsaved = self.unsaved(top).await;
            if unsaved.iter().any(|it| it.is_owed || !it.moves.is_empty()) {
                last_clean = None;
                self.sleep(ASK_EVERY.max(4 * (self.now() - began))).await;
            } else if last_clean.replace(unsaved.clone()).as_ref() == Some(&unsaved) {
                return unsaved.into_iter().find_map(|it| it.lost).map_or(Ok(()), Err);
            }
        }
    }

    /// The links and empty directories that `last` and the earlier attempts of its task have left under saved
    /// names, each with its maker in [`Errand::unless_running`].
    pub async fn left_by(&self, last: Attempt) -> Result<Vec<Errand>, Refusal> {
        self.unlogged_errands(SavingQuery::LeftBy(last)).await
    }

    /// The attempts that have made the links and empty directories under saved names.
    pub async fn leaf_makers(&self) -> Result<Vec<Attempt>, Refusal> {
        let errands = self.unlogged_errands(SavingQuery::LeafMakers).await?;
        let makers = errands.into_iter().filter_map(|it| it.unless_failed);
        Ok(BTreeMap::from_iter(makers.map(|it| (it.number, it))).into_values().collect())
    }

    async fn unlogged_errands(&self, query: SavingQuery) -> Result<Vec<Errand>, Refusal> {
        let ask = |shard| self.call(Request::Query(Query::Saving(shard, query.clone())));
        let errands = |answer| match answer {
            Outcome::Debts(debts) => debts.errands,
            _ => Vec::new(),
        };
        let answers = try_join_all(self.shards().into_iter().map(ask)).await?;
        Ok(answers.into_iter().flat_map(errands).map(|(_, errand)| errand).collect())
    }

    /// Ends the renames of directories that are half done. Until then, what is below one goes by its
    /// old path's rules.
    pub async fn finish_moves(&self) -> Result<(), Refusal> {
        if !self.pipeline().targets().is_empty() {
            for (dir, name) in
                self.unsaved(&Name::default()).await.into_iter().flat_map(|it| it.moves)
            {
                finish_move(dir, name, |request| self.call(request)).await?;
            }
        }
        Ok(())
    }

    /// Follows the removal of `top`. With no node away, a lost file in it is not going to come back, and
    /// its removal is how it is cleared.
    pub async fn excuse_lost(&self, top: &Name) -> Result<(), Refusal> {
        if !self.pipeline().saves_within(top) {
            return Ok(());
        }
        self.sync(Topic::Roster).await;
        if self.roster(|it| it.members.values().all(|it| it.standing != Standing::Retired)) {
            for (shard, unsaved) in self.shards().into_iter().zip(self.unsaved(top).await) {
                if unsaved.lost.is_some() {
                    self.tell_saver(shard, SavingOp::Excuse(top.clone())).await?;
                }
            }
        }
        Ok(())
    }

    /// Gives up the deleted files at or below `top` that have no holder, and counts them.
    pub async fn give_up_lost(&self, top: &Name) -> Result<u64, Refusal> {
        let each =
            self.shards().into_iter().map(|it| self.tell_saver(it, SavingOp::GiveUp(top.clone())));
        let counts = try_join_all(each).await?.into_iter().map(|outcome| match outcome {
            Outcome::Cleared { count, .. } => count,
            _ => 0,
        });
        Ok(counts.sum())
    }

    /// While the result lives, this node adds nothing to what is owed. Its commits and renames wait.
    pub async fn hold_changes(&self) -> impl Send + 'static {
        self.0.gate.clone().write_owned().await
    }

    pub fn is_holding_changes(&self) -> bool {
        self.0.gate.try_read().is_err()
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.roster(|roster| roster.shards().collect())
    }

    pub async fn tell_saver(&self, shard: ShardId, op: SavingOp) -> Answer {
        self.call(Request::Shard(shard, ShardOp::Saving(op))).await
    }

    async fn unsaved_in(&self, shard: ShardId, top: &Name) -> Unsaved {
        loop {
            let query = Query::Saving(shard, SavingQuery::Unsaved { top: top.clone() });
            match self.call(Request::Query(query)).await {
                Ok(Outcome::Unsaved(unsaved)) => return unsaved,
                _ => self.serving().await,
            }
        }
    }
}
