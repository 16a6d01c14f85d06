//! Changes of names that span two shards: a directory's entries are in one, its name in another.
//!
//! Each runs in a task of its own, so that a caller who leaves does not leave it half done. One that
//! has changed nothing by then is given up. A rename or `rmdir` that a dying node leaves half done is finished by the
//! shard's leader. An `rmdir` of 0.10.0 drops the directory first, and is finished by whoever next uses it.

mod pins;

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{
    DirId, Entry, Kind, LockSpan, Meta, Name, Outcome, Query, Refusal, Rename, RenameSource,
    Replacement, Request, ShardId, ShardOp, State, TURN_LASTS, Topic, TrailOp, digest, finish_move,
};
use weir_rules::DirCommit;

use self::pins::Pin;
pub(crate) use self::pins::PinQueues;
use crate::abandoned::CallersWait;
use crate::fences::{in_name_of, sender, signed};
use crate::{Fs, Host};

/// Held while a directory changes its parent. Two nodes that each moved one below the other's would
/// cut both off from the top, and no one shard need see that. No file has this inode.
const MOVING_DIRECTORIES: LockSpan =
    LockSpan { inode: 0, is_flock: true, first: 0, last: 0, is_shared: false };
const RENAME_REST: Duration = Duration::from_millis(20);
const ASK_DISKS_EVERY: Duration = Duration::from_millis(500);

impl<H: Host> Fs<H> {
    /// After [`Refusal::Exists`] a program goes on to use the name, so this node has then heard of it.
    pub async fn mkdir(
        &self,
        parent: DirId,
        name: Name,
        meta: Meta,
        maker: Option<weir_core::Attempt>,
    ) -> Result<Entry, Refusal> {
        self.mkdir_held(parent, name, meta, maker, false).await
    }

    /// With `is_held`, it does not fire until its maker has succeeded.
    pub async fn mkdir_held(
        &self,
        parent: DirId,
        name: Name,
        meta: Meta,
        maker: Option<weir_core::Attempt>,
        is_held: bool,
    ) -> Result<Entry, Refusal> {
        self.mkdir_as(None, (parent, name), meta, maker, is_held).await
    }

    /// With no `id`, the rules choose its shard.
    pub(crate) async fn mkdir_as(
        &self,
        id: Option<DirId>,
        (parent, name): (DirId, Name),
        meta: Meta,
        maker: Option<weir_core::Attempt>,
        is_held: bool,
    ) -> Result<Entry, Refusal> {
        let node = self.clone();
        self.for_caller(move |wait| async move {
            let path = wait.prepare(node.path_of(parent, &name)).await?;
            if wait.prepare(Box::pin(node.loses_race(parent, &name, &path))).await? {
                return Err(Refusal::Exists);
            }
            let child = wait.prepare(node.when_serving(|core| core.new_dir(parent, &path))).await?;
            let (child, made_at) = (id.unwrap_or(child), wait.prepare(node.made_at(&path)).await?);
            node.alter(
                child,
                ShardOp::MakeDir { dir: child, path: path.clone(), made_at, maker, is_held },
            )
            .await?;
            let link = ShardOp::LinkDir { dir: parent, name: name.clone(), meta, child, by: maker };
            let link = node.with_number(link, child, path.clone(), maker).await?;
            let linked = node.alter(parent, link).await;
            if linked.as_ref().is_err_and(|refusal| *refusal != Refusal::Retired) {
                // No name leads to it, so the loser of a race need not wait for its removal.
                let own = node.clone();
                node.spawn(async move { drop(own.drop_dir(child).await) });
            }
            if linked == Err(Refusal::Exists) {
                node.sync(Topic::Dir(parent)).await;
            }
            let entry = entry_of(linked?)?;
            node.spawn(node.clone().follow_parent(parent, name, path));
            Ok(entry)
        })
        .await
    }

    /// Whether the name exists, if need be once another node that is making it has done so. It is asked only where
    /// many are likely to race.
    async fn loses_race(&self, parent: DirId, name: &Name, path: &Name) -> bool {
        let turn = Request::Query(Query::Turn(parent, name.clone()));
        if !self.pipeline().rules_children(path)
            || self.call(turn).await != Ok(Outcome::Settled(false))
        {
            return false;
        }
        // What the view shows after this was true during the call. The other node needs longer than it takes.
        self.sync(Topic::Dir(parent)).await;
        let made = self.wait_for(parent, Some(name), |view, _| view.get(name).map(drop));
        if self.timeout(TURN_LASTS, made).await.is_some() {
            return true;
        }
        // The view may only be slow.
        self.sync(Topic::Dir(parent)).await;
        self.look(parent, |view| view.get(name).is_some()).await
    }

    /// Mends a directory that was made as `path`, if a rename above it has been finished without it. The
    /// parent's view shows that once it has caught up with the new name, so the log is not asked.
    async fn follow_parent(self, parent: DirId, name: Name, path: Name) {
        let logged = self.wait_for(parent, None, |view, _| {
            (!view.is_ahead_at(&name)).then(|| view.info().path.join(&name))
        });
        if logged.await != path {
            // Only a retired node is refused, and the next lookup then mends it.
            drop(Box::pin(self.mend_dir(parent, &name)).await);
        }
    }

    /// [`weir_core::DirInfo::made_at`], for a directory that is about to be made.
    pub(crate) async fn made_at(&self, path: &Name) -> u64 {
        if self.pipeline().dir_rule(path).is_some_and(|rule| rule.commit == DirCommit::Exit) {
            self.sync(Topic::Roster).await;
        }
        self.roster(|roster| roster.version)
    }

    pub async fn rmdir(&self, parent: DirId, name: Name) -> Result<(), Refusal> {
        let node = self.clone();
        self.for_caller(move |wait| async move {
            let ([child], _pins) = wait.prepare(node.pin_dirs([(parent, &name)])).await?;
            node.remove_dir(parent, name, child?).await
        })
        .await
    }

    /// The directories under these names. While the locks live, nobody else removes, moves or replaces
    /// them. One log cannot see to that, since a directory and its name may be in two.
    pub(crate) async fn pin_dirs<const N: usize>(
        &self,
        places: [(DirId, &Name); N],
    ) -> ([Result<DirId, Refusal>; N], Vec<Pin<H>>) {
        let look = async || {
            let mut found = [const { Err(Refusal::NotFound) }; N];
            for (slot, (dir, name)) in found.iter_mut().zip(places) {
                *slot = self.subdir(dir, name).await;
            }
            found
        };
        loop {
            let (found, mut pins) = (look().await, Vec::new());
            for dir in BTreeSet::from_iter(found.iter().flatten()) {
                pins.push(self.pin(pin_of(*dir)).await);
            }
            for dir in BTreeSet::from(places.map(|(dir, _)| dir)) {
                self.sync(Topic::Dir(dir)).await;
            }
            if look().await == found {
                return (found, pins);
            }
        }
    }

    /// For a directory that is pinned.
    pub(crate) async fn remove_dir(
        &self,
        dir: DirId,
        name: Name,
        child: DirId,
    ) -> Result<(), Refusal> {
        let place = (dir, name.clone());
        self.drop_after(child, [place.clone(), place], self.unlink_dir(dir, name, child)).await
    }

    /// Brings the directory under `name` into line with that name, if a rename or `rmdir` has left it
    /// behind. Says whether it had to.
    pub async fn mend_dir(&self, parent: DirId, name: &Name) -> Result<bool, Refusal> {
        if self.misfit(parent, name, false).await.is_none() {
            return Ok(false);
        }
        let (node, name) = (self.clone(), name.clone());
        self.to_the_end(async move {
            match node.misfit(parent, &name, true).await {
                Some((_, true)) => node.set_paths(parent, name).await?,
                Some((child, false)) => _ = node.finish_removal(parent, name, child).await?,
                None => {}
            }
            Ok(true)
        })
        .await
    }

    /// The directory under `name`, if it disagrees, and whether it still exists.
    async fn misfit(&self, parent: DirId, name: &Name, sync: bool) -> Option<(DirId, bool)> {
        if sync {
            self.sync(Topic::Dir(parent)).await;
        }
        let child = self.subdir(parent, name).await.ok()?;
        let path = self.path_of(parent, name).await;
        if sync {
            self.sync(Topic::Dir(child)).await;
        }
        let (exists, fits) =
            self.look(child, |view| (view.info().exists, view.info().path == path)).await;
        (!exists || !fits).then_some((child, exists))
    }

    /// Takes a directory's name away, unless [`Self::mend_dir`] has done so.
    async fn unlink_dir(&self, dir: DirId, name: Name, child: DirId) -> Result<(), Refusal> {
        self.raise_floor(dir, &name).await?;
        match self.alter(dir, ShardOp::UnlinkDir { dir, name, child }).await {
            Ok(_) | Err(Refusal::NotFound | Refusal::Changed | Refusal::NotDir) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// Renames anything. `replaces_dir` and `source` are filled in here.
    pub async fn rename(&self, rename: Rename) -> Result<Entry, Refusal> {
        let node = self.clone();
        self.for_caller(move |wait| async move {
            let (dir, name) = (rename.to_dir, rename.to.clone());
            let mut rested = Duration::ZERO;
            let entry = loop {
                match node.try_rename(rename.clone(), &wait).await {
                    // By then another's rename has been finished, even if its node was lost.
                    Err(Refusal::Changed) if rested < 2 * node.node_timeout() => {}
                    renamed => break renamed?,
                }
                node.sleep(RENAME_REST).await;
                rested += RENAME_REST;
                node.sync(Topic::Dir(rename.from_dir)).await;
            };
            if let Kind::Dir(_) = entry.kind {
                node.set_paths(dir, name).await?;
            }
            Ok(entry)
        })
        .await
    }

    /// [`Refusal::Changed`] means that another change of directories has come between its steps.
    async fn try_rename(&self, mut rename: Rename, wait: &CallersWait) -> Result<Entry, Refusal> {
        (rename.replaces_dir, rename.source) = (None, Some(RenameSource::NoDir));
        let steps = async {
            Box::pin(self.copy_for_rename(&rename)).await?;
            let is_dir = self.subdir(rename.from_dir, &rename.from).await.is_ok();
            let pins = if is_dir { self.prepare_move(&mut rename).await? } else { Vec::new() };
            self.outlast_target(&rename).await.map(|()| pins)
        };
        let _pins = wait.prepare(Box::pin(steps)).await??;
        let has_seen_target = rename.replaces_dir.is_some();
        match self.log_rename(rename).await {
            Err(Refusal::NotEmpty) if !has_seen_target => Err(Refusal::Changed),
            answer => entry_of(answer?).inspect(|entry| self.0.replacing.note(entry)),
        }
    }

    async fn log_rename(&self, rename: Rename) -> Result<Outcome, Refusal> {
        let Some(dir) = rename.replaces_dir else {
            return self.alter(rename.from_dir, ShardOp::Rename(rename)).await;
        };
        // Were it held up between its steps, so would be other nodes' changes in that directory.
        let _passing = self.0.gate.read().await;
        let places = [(rename.from_dir, rename.from.clone()), (rename.to_dir, rename.to.clone())];
        let request = Request::Shard(rename.from_dir.shard(), ShardOp::Rename(rename));
        self.drop_after(dir, places, self.ask(signed(request))).await
    }

    /// Keeps the pinned `dir` empty while `change` takes its name, `to`, and drops it if that succeeds.
    async fn drop_after<T>(
        &self,
        dir: DirId,
        [from, to]: [(DirId, Name); 2],
        change: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        let by = self.incarnation().ok_or(Refusal::Retired)?;
        let replacement = Replacement { dir, pin: pin_of(dir).inode, by, from, to };
        match self.alter_empty(dir, ShardOp::BeginReplacing(replacement.into())).await {
            // One that is gone already is the first half of an `rmdir` whose node died.
            Ok(_) | Err(Refusal::NotFound) => {}
            Err(refusal) => return Err(refusal),
        }
        let answer = change.await;
        // A retired node does not know how it ended.
        if !matches!(answer, Err(Refusal::Retired)) {
            self.alter(dir, ShardOp::EndReplacing { dir, by, is_replaced: answer.is_ok() }).await?;
        }
        answer
    }

    /// Readies the rename of a directory, which is to be logged while the locks live.
    async fn prepare_move(&self, rename: &mut Rename) -> Result<Vec<Pin<H>>, Refusal> {
        let mut turn = None;
        if ![rename.from_dir, DirId::ROOT].contains(&rename.to_dir) {
            turn = Some(self.pin(MOVING_DIRECTORIES).await);
        }
        let ends = [(rename.from_dir, &rename.from), (rename.to_dir, &rename.to)];
        let ([moved, replaced], mut locks) = self.pin_dirs(ends).await;
        for ((dir, name), pinned) in ends.into_iter().zip([&moved, &replaced]) {
            if let Ok(child) = *pinned
                && self.finish_removal(dir, name.clone(), child).await?
            {
                return Err(Refusal::Changed);
            }
        }
        // The log says what has become of it.
        let Ok(moved) = moved else { return Ok(locks) };
        rename.source = Some(RenameSource::Pinned(moved));
        if let Some(turn) = turn {
            self.check_outside(rename.to_dir, moved).await?;
            locks.push(turn);
        }
        self.raise_floor(rename.from_dir, &rename.from).await?;
        rename.replaces_dir = replaced.ok().filter(|&it| it != moved && !rename.no_replace);
        Ok(locks)
    }

    /// A committed file replaces another as soon as it has its name.
    async fn outlast_target(&self, rename: &Rename) -> Result<(), Refusal> {
        let committed = async |dir, name: &Name| {
            let entry = self.look(dir, |view| view.get(name)).await?;
            entry.generations().find(|it| matches!(it.state, State::Committed(_))).cloned()
        };
        // Holders that are silent have not refused. By then they have answered, or been replaced.
        let deadline = self.now() + 2 * self.node_timeout();
        while !rename.no_replace
            && let Some(old) = committed(rename.to_dir, &rename.to).await
            && let Some(new) = committed(rename.from_dir, &rename.from).await
            && !new.is_lost()
            && !self.outlast(&old, new.id, &new.holders).await
        {
            if self.now() > deadline {
                return Err(Refusal::Invalid(
                    "what it replaces is on a disk, and no disk of its own holders takes it".into(),
                ));
            }
            self.sleep(ASK_DISKS_EVERY).await;
        }
        Ok(())
    }

    /// Refuses unless the way from the top to `dir` avoids `moved`.
    async fn check_outside(&self, dir: DirId, moved: DirId) -> Result<(), Refusal> {
        self.sync(Topic::Dir(dir)).await;
        let path = self.look(dir, |view| view.info().exists.then(|| view.info().path.clone()));
        let mut reached = DirId::ROOT;
        for name in path.await.ok_or(Refusal::NotFound)?.split_inclusive(|&byte| byte == b'/') {
            self.sync(Topic::Dir(reached)).await;
            let name = name.strip_suffix(b"/").unwrap_or(name);
            reached = self.subdir(reached, name).await.map_err(|_| Refusal::Changed)?;
            if reached == moved {
                return Err(Refusal::Invalid("a directory cannot move into itself".into()));
            }
        }
        if reached == dir { Ok(()) } else { Err(Refusal::Changed) }
    }

    /// Tells a moved directory, and all below it, their new paths. This node's views then show them.
    async fn set_paths(&self, dir: DirId, name: Name) -> Result<(), Refusal> {
        for moved in finish_move(dir, name, |request| self.call(request)).await? {
            self.sync(Topic::Dir(moved)).await;
        }
        Ok(())
    }

    /// Finishes another node's rename. After a failure the core asks again.
    pub fn adopt_move(&self, dir: DirId, name: Name) {
        if self.0.adopted_moves.lock().insert((dir, name.clone())) {
            let node = self.clone();
            self.spawn(async move {
                drop(finish_move(dir, name.clone(), |request| node.call(request)).await);
                node.0.adopted_moves.lock().remove(&(dir, name));
            });
        }
    }

    /// Settles the renames that a re-formed shard has forgotten. After a failure the core asks again.
    pub fn mend_trails(&self, shard: ShardId) {
        if self.0.mending.lock().insert(shard) {
            let node = self.clone();
            self.spawn(async move {
                drop(
                    weir_core::mend_trails(shard, node.shards(), |request| node.call(request))
                        .await,
                );
                node.0.mending.lock().remove(&shard);
            });
        }
    }

    /// A directory that is gone already is the first half of an `rmdir` whose node died.
    async fn drop_dir(&self, dir: DirId) -> Result<(), Refusal> {
        match self.alter_empty(dir, ShardOp::DropDir { dir }).await {
            Ok(_) | Err(Refusal::NotFound) => Ok(()),
            Err(refusal) => Err(refusal),
        }
    }

    /// For a change that needs `dir` to be empty. A name that is only half an `rmdir` does not count.
    async fn alter_empty(&self, dir: DirId, op: ShardOp) -> Result<Outcome, Refusal> {
        let answer = self.alter(dir, op.clone()).await;
        if answer != Err(Refusal::NotEmpty) {
            return answer;
        }
        self.sync(Topic::Dir(dir)).await;
        while let Some((name, entry)) = self.look(dir, |view| view.entries().next()).await {
            let Kind::Dir(child) = entry.kind else { return answer };
            if !self.finish_removal(dir, name, child).await? {
                return answer;
            }
            self.sync(Topic::Dir(dir)).await;
        }
        self.alter(dir, op).await
    }

    /// Takes `child`'s name away if an `rmdir` whose node died has left only that. Says whether it had.
    async fn finish_removal(&self, dir: DirId, name: Name, child: DirId) -> Result<bool, Refusal> {
        self.sync(Topic::Dir(child)).await;
        if self.look(child, |view| view.info().exists).await {
            return Ok(false);
        }
        // That name may be all that is left of a directory whose shard has gone back.
        let revive = TrailOp::Revive { dir: child, path: self.path_of(dir, &name).await };
        match self.alter(child, ShardOp::Trail(revive)).await {
            Err(Refusal::NotFound) => {}
            revived => {
                self.sync(Topic::Dir(child)).await;
                return revived.map(|_| false);
            }
        }
        self.unlink_dir(dir, name, child).await.map(|()| true)
    }

    async fn subdir(&self, parent: DirId, name: &[u8]) -> Result<DirId, Refusal> {
        self.look(parent, |view| match view.get(name).ok_or(Refusal::NotFound)?.kind {
            Kind::Dir(child) => Ok(child),
            _ => Err(Refusal::NotDir),
        })
        .await
    }

    pub(crate) async fn path_of(&self, dir: DirId, name: &[u8]) -> Name {
        self.look(dir, |view| view.info().path.join(name)).await
    }

    async fn alter(&self, dir: DirId, op: ShardOp) -> Result<Outcome, Refusal> {
        self.call(Request::Shard(dir.shard(), op)).await
    }

    /// As [`Self::to_the_end`], for a change that counts as abandoned if its caller leaves.
    async fn for_caller<T: Send + 'static, F>(
        &self,
        change: impl FnOnce(CallersWait) -> F,
    ) -> Result<T, Refusal>
    where
        F: Future<Output = Result<T, Refusal>> + Send + 'static,
    {
        let (wait, _waiting) = tokio::sync::watch::channel(());
        let (node, change) = (self.clone(), Box::pin(change(CallersWait(wait))));
        self.see_through(in_name_of(sender(), async move { node.to_the_end(change).await })).await
    }

    pub(crate) async fn to_the_end<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (node, incarnation) = (self.clone(), self.incarnation());
        // What is left of it may be a lost task's, and must not be done under the next incarnation.
        let work = async move {
            tokio::select! {
                biased;
                Some(()) = futures_util::future::OptionFuture::from(incarnation.map(|it| node.retired(it))) => Err(Refusal::Retired),
                done = work => done,
            }
        };
        self.detach(in_name_of(sender(), work)).await.unwrap_or(Err(Refusal::Retired))
    }
}

/// It is in the directory's own shard.
fn pin_of(dir: DirId) -> LockSpan {
    let hash = digest(dir.maker.0, [&dir.serial.to_le_bytes()[..]]);
    let inode = LockSpan::OF_DIRECTORY | hash << 16 | u64::from(dir.shard().0);
    LockSpan { inode, ..MOVING_DIRECTORIES }
}

pub(crate) fn entry_of(outcome: Outcome) -> Result<Entry, Refusal> {
    match outcome {
        Outcome::Entry(entry) => Ok(entry),
        other => Err(Refusal::Invalid(format!("the catalog gave {other:?} in place of an entry"))),
    }
}
