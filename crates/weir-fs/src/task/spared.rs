//! What an attempt or a repeat removes of earlier outputs is kept until it has ended. A command that clears its
//! outputs may go on to find that its inputs have been freed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use weir_core::{
    Attempt, Author, DirId, Entry, GenId, Generation, Kind, Launch, LeftoverOp, Meta, Name,
    Outcome, Over, Query, Refusal, Request, Shape, ShardId, ShardOp, Started,
};
use weir_rules::{FileRule, Keep};

use crate::awaiting::Place;
use crate::{Fs, Host};

/// A task's share is a node's memory divided by this.
const SHARE_OF_MEMORY: u64 = 32;

pub struct Spared {
    attempt: Attempt,
    /// Its earlier runs after this number have probably freed their inputs, whatever their files say.
    frees_since: AtomicU64,
    night_began: u64,
    /// What it may still keep of other files. It may have removed those to make room.
    share_bytes: AtomicU64,
    /// Its own earlier outputs beyond that share. They go if it turns out to need their room.
    surplus: Mutex<Vec<(ShardId, GenId)>>,
    /// Where it has spared any.
    shards: Mutex<BTreeSet<ShardId>>,
    has_missed_input: AtomicBool,
    /// It has found an input that an earlier run's success would have freed, so it is not redoing that run's work.
    has_own_input: AtomicBool,
    /// It has needed the surplus's room before that, and files had been freed.
    is_in_doubt: AtomicBool,
}

#[derive(Clone, Copy)]
enum Fate {
    Goes,
    /// As the version before one that has failed, so that no reader takes it for the attempt's.
    ComesBack,
    Stays,
}

impl Spared {
    pub fn of(started: &Started, launch: &Launch, memory_bytes: u64) -> Self {
        let frees_since = match launch.id {
            _ if launch.claim.is_some() || started.each.is_some() => 0,
            Some(_) if started.is_repeat => started.night_began,
            _ => u64::MAX,
        };
        Self {
            attempt: started.attempt,
            frees_since: frees_since.into(),
            night_began: started.night_began,
            share_bytes: (memory_bytes / SHARE_OF_MEMORY).into(),
            surplus: Mutex::default(),
            shards: Mutex::default(),
            has_missed_input: false.into(),
            has_own_input: false.into(),
            is_in_doubt: false.into(),
        }
    }

    /// The change that removes `entry`, if that has anything to spare. Only its own task's files count,
    /// unless it `may_be_a_peers` output. What is given beside it is for [`Self::note_surplus`].
    pub fn removal(
        &self,
        node: &Fs<impl Host>,
        place: &Place,
        entry: &Entry,
        may_be_a_peers: bool,
        is_by_writer: bool,
    ) -> Option<(ShardOp, Vec<GenId>)> {
        let (dir, by) = (place.dir, self.attempt);
        // Another match may stand for the same inputs. A file does not say which step has written it.
        let is_its_steps = |rule: &FileRule| match &rule.writer {
            Some(writer) => by.is_of(writer),
            None => !rule.readers.iter().any(|reader| by.is_of(reader)),
        };
        let may_be_output =
            may_be_a_peers && node.pipeline().file_rule(&place.path).is_none_or(is_its_steps);
        let is_spared = |it: &Generation| {
            let own = it.signature.filter(|it| it.may_precede(by));
            let since = if it.made_from.is_empty() { u64::MAX } else { self.night_began };
            let bytes = it.state.sum().map_or(0, |sum| sum.bytes);
            let fits = || {
                self.share_bytes.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(bytes)).is_ok()
            };
            it.is_result_before(by)
                && (own.is_some_and(|it| it.number > since.min(self.frees_since.load(Relaxed)))
                    || (own.is_some() || may_be_output) && fits())
        };
        node.may_spare().then_some(())?;
        let is_own = |it: &&Generation| {
            it.is_result_before(by) && it.signature.is_some_and(|it| it.may_precede(by))
        };
        let surplus = match entry.generations().any(is_spared) {
            true => Vec::new(),
            false => Some(Vec::from_iter(entry.generations().filter(is_own).map(|it| it.id)))
                .filter(|it| !it.is_empty())?,
        };
        self.shards.lock().insert(dir.shard());
        let name = place.name.clone();
        Some((ShardOp::Leftover(LeftoverOp::Spare { dir, name, by, is_by_writer }), surplus))
    }

    /// Follows a [removal](Self::removal) in `dir`.
    pub fn note_surplus(&self, dir: DirId, surplus: Vec<GenId>) {
        self.surplus.lock().extend(surplus.into_iter().map(|id| (dir.shard(), id)));
    }

    /// For a task whose file finds no room. Its earlier outputs go only on evidence that it can make them again.
    pub async fn give_room(&self, node: &Fs<impl Host>) {
        if self.has_missed_input.load(Relaxed) || self.surplus.lock().is_empty() {
            return;
        }
        if !self.has_own_input.load(Relaxed)
            && (self.is_in_doubt.load(Relaxed) || node.may_have_freed().await)
        {
            if !self.is_in_doubt.swap(true, Relaxed) {
                tracing::warn!(
                    "a repeat waits for the room of the outputs that it has removed, and has not opened any input of its own; \
                     if they can be made again, stop it, remove them, and run it again"
                );
            }
            return;
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        self.surplus.lock().drain(..).for_each(|(at, id)| by_shard.entry(at).or_default().push(id));
        for (shard, ids) in by_shard {
            let (own, op) = (node.clone(), ShardOp::Leftover(LeftoverOp::LetGo(ids)));
            // Only a retired node is refused.
            node.spawn(async move { drop(own.call(Request::Shard(shard, op)).await) });
        }
    }

    /// For a repeat that has found inputs of its earlier run still there.
    pub fn note_inputs_kept(&self) {
        self.frees_since.store(u64::MAX, Relaxed);
        self.note_own_input();
    }

    /// It has opened a file that [goes with](weir_rules::Pipeline::goes_with) its step's work.
    pub fn note_own_input(&self) {
        self.has_own_input.store(true, Relaxed);
    }

    /// It has been told that something has been freed.
    pub fn note_freed(&self) {
        self.has_missed_input.store(true, Relaxed);
    }

    /// An attempt of `weir work` has been given an error for `path`, and not for a file that is there and has failed.
    pub fn note_missed(&self, node: &Fs<impl Host>, path: &Name) {
        let may_be_freed =
            node.pipeline().file_rule(path).is_some_and(|it| it.keep != Keep::UntilDeleted);
        self.has_missed_input.fetch_or(may_be_freed, Relaxed);
    }

    /// For a failed attempt that changes nothing more. Its removals stand, as on a disk, unless it has missed an
    /// input under `keep`, or has stalled before it could tell.
    pub async fn failed(&self, node: &Fs<impl Host>) -> Result<(), Refusal> {
        let may_lack_input = self.has_missed_input.load(Relaxed)
            || self.is_in_doubt.load(Relaxed) && !self.has_own_input.load(Relaxed);
        self.settle(node, if may_lack_input { Fate::ComesBack } else { Fate::Goes }).await
    }

    pub async fn succeeded(&self, node: &Fs<impl Host>) -> Result<(), Refusal> {
        self.settle(node, Fate::Goes).await
    }

    async fn settle(&self, node: &Fs<impl Host>, fate: Fate) -> Result<(), Refusal> {
        let shards = self.shards.lock().clone();
        let each = shards
            .into_iter()
            .map(|it| node.settle_spared(it, Some(self.attempt), |_| async move { fate }));
        try_join_all(each).await.map(drop)
    }
}

impl<H: Host> Fs<H> {
    /// For a step whose workers have nothing left to try: sees to what attempts have spared whose nodes were lost.
    /// With a `key`, it does that for one task.
    pub async fn sweep_spared(&self, step: &str, key: Option<u64>) -> Result<(), Refusal> {
        let (shards, night) = self.roster(|it| (Vec::from_iter(it.shards()), it.night_began(step)));
        let fate = |by: Attempt| async move {
            if !by.is_of(step) || key.is_some_and(|key| key != by.key) {
                return Fate::Stays;
            }
            match self.call(Request::Query(Query::Attempt(by.number))).await {
                Err(Refusal::Busy { .. } | Refusal::Retired) => Fate::Stays,
                Err(_) if by.number > night => Fate::ComesBack,
                _ => Fate::Goes,
            }
        };
        let shards = shards.into_iter().filter(|_| self.may_spare());
        try_join_all(shards.map(|it| self.settle_spared(it, None, fate))).await.map(drop)
    }

    async fn settle_spared<F: Future<Output = Fate>>(
        &self,
        shard: ShardId,
        by: Option<Attempt>,
        fate_of: impl Fn(Attempt) -> F,
    ) -> Result<(), Refusal> {
        let mut after = None;
        while let Outcome::Spared(page) =
            self.call(Request::Query(Query::Spared { shard, by, after })).await?
            && let Some(&(last, ..)) = page.last()
        {
            let mut going = Vec::new();
            for (id, path, by) in page {
                match fate_of(by).await {
                    Fate::Stays => {}
                    Fate::Goes => going.push(id),
                    Fate::ComesBack => match self.put_back(by, id, &path).await {
                        Ok(()) => {}
                        // Something else has been committed in its place.
                        Err(Refusal::Exists) => going.push(id),
                        Err(Refusal::Retired) => return Err(Refusal::Retired),
                        Err(refusal) => {
                            tracing::warn!("{path} could not be put back yet: {refusal}")
                        }
                    },
                }
            }
            if !going.is_empty() {
                self.call(Request::Shard(shard, ShardOp::Leftover(LeftoverOp::LetGo(going))))
                    .await?;
            }
            after = Some(last);
        }
        Ok(())
    }

    async fn may_have_freed(&self) -> bool {
        let ask = |shard| self.call(Request::Query(Query::Stats(shard)));
        let has_none = |it: &Outcome| matches!(it, Outcome::Stats(it) if it.files.freed == 0);
        let all = try_join_all(self.shards().into_iter().map(ask)).await;
        !all.is_ok_and(|all| all.iter().all(has_none))
    }

    fn may_spare(&self) -> bool {
        self.pipeline().files.iter().any(|rule| rule.keep != Keep::UntilDeleted)
    }

    async fn put_back(&self, by: Attempt, id: GenId, path: &Name) -> Result<(), Refusal> {
        let ((parent, name), author) = (path.split(), Some(Author::Task(by)));
        let dir = self.make_dirs(by, parent).await?;
        let over = match self.resolve_below(dir, name, true).await {
            Err(_) => Over::Nothing,
            Ok((_, entry)) => match entry.file() {
                Some(file) if entry.generations().all(|it| it.state.sum().is_none()) => {
                    Over::Generation(file.current.id)
                }
                _ => return Err(Refusal::Exists),
            },
        };
        let (shape, meta) = (Shape::default(), Meta::default());
        let created = self.create(dir, name.into(), shape, meta, over, Some(id), 0, author);
        let (writer, _) = Box::pin(created).await?;
        writer.fail("its task removed it, and then failed".into()).await
    }

    async fn make_dirs(&self, by: Attempt, path: &[u8]) -> Result<DirId, Refusal> {
        let (mut dir, ns) = (DirId::ROOT, self.wall_ns());
        let meta = Meta { mode: 0o755, atime_ns: ns, mtime_ns: ns, ctime_ns: ns };
        for name in path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()) {
            dir = loop {
                match self.resolve_below(dir, name, true).await {
                    Ok((_, Entry { kind: Kind::Dir(child), .. })) => break child,
                    Ok(_) => return Err(Refusal::NotDir),
                    Err(_) => match self.mkdir(dir, name.into(), meta, Some(by)).await {
                        Ok(_) | Err(Refusal::Exists) => {}
                        Err(refusal) => return Err(refusal),
                    },
                }
            };
        }
        Ok(dir)
    }
}
