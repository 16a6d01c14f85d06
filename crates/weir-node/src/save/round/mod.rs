//! One round of the saver's work on one `save_to` folder.

mod copies;
mod errands;
mod folders;
mod mirror;
mod outdated;
mod stores;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::{join_all, try_join_all};
use tokio::time::Instant;
use weir_core::{
    Debts, ERRANDS_SHARD, ErrandId, GenId, Name, NodeId, Outcome, OwedFile, OwedStore, Query,
    Request, SavingOp, SavingQuery, ShardId, ShardOp, Site, digest,
};

use crate::Node;
use weir_archive::carry::{Departures, awaiting_copies};
use weir_archive::fence::Fence;
use weir_archive::order::{Debt, Key, merge, order};
use weir_archive::site::{first_site, reach};
use weir_archive::target::Target;

/// How many changes are made in one call, which is reported if it is slow.
const CHANGES_AT_ONCE: usize = 32;

pub(super) struct Saver {
    node: Node,
    save_to: String,
    /// How often each file has failed, so that those which go on failing keep no other from its turn.
    /// The saver copies these itself. One that only a holder has failed with has 0.
    failed: HashMap<Key, u32>,
    /// Likewise for stores, by their paths.
    failed_stores: HashMap<Name, u32>,
    /// When each holder last failed to make a draft.
    shunned: HashMap<NodeId, Instant>,
    /// When each listed new folder was last known to exist.
    seen_at: HashMap<Key, Instant>,
    has_looked: bool,
    /// Whether a rename was half done when this round began. The shards do not answer at one moment.
    had_moves: bool,
}

#[derive(Default)]
pub(super) struct Report {
    pub has_advanced: bool,
    pub problem: Option<String>,
}

struct Round<'a> {
    saver: &'a mut Saver,
    target: Arc<Target>,
    departures: Departures,
    /// What the shards are to be told once it is safe on the disk.
    ops: Vec<(ShardId, SavingOp)>,
    settled: BTreeMap<ShardId, Settled>,
    stores: Vec<OwedStore>,
    problem: Option<String>,
}

#[derive(Default)]
struct Settled {
    saved: Vec<(GenId, u64)>,
    done: Vec<ErrandId>,
    missed: Vec<ErrandId>,
    fingerprints: Vec<weir_core::Fingerprint>,
}

type Change<T> = Box<dyn FnOnce(&Target) -> io::Result<T> + Send>;

impl Saver {
    pub fn new(node: Node, save_to: &str) -> Self {
        let (failed, failed_stores, shunned, seen_at) = Default::default();
        Self {
            node,
            save_to: save_to.to_owned(),
            failed,
            failed_stores,
            shunned,
            seen_at,
            has_looked: false,
            had_moves: false,
        }
    }

    pub async fn round(&mut self) -> Report {
        let Ok(answers) = self.ask().await else { return Report::default() };
        // New rules may bring a folder's debts in several shards, and none is to be saved before all are known.
        if answers.iter().any(|(_, debts)| debts.rules_version != answers[0].1.rules_version) {
            return Report::default();
        }
        self.had_moves = answers.iter().any(|(_, debts)| debts.has_moves);
        let savers = answers.iter().find(|(shard, _)| *shard == ERRANDS_SHARD);
        let known = savers.and_then(|(_, debts)| debts.site.clone());
        let (stores, debts) = (stores_in(&answers), merge(answers, &HashSet::new()));
        let is_idle =
            |debt: &&Debt| debt.is_lost() || debt.errand().is_some_and(|it| it.1.is_dormant());
        let first = debts.iter().find(|debt| !is_idle(debt)).map(Debt::path);
        let Some(path) = first.or(stores.first().map(|it| &it.path)).cloned() else {
            // So that a disk which goes before the first copy is missed.
            if !std::mem::replace(&mut self.has_looked, true) && known.is_none() {
                drop(self.locate(first_site).await);
            }
            return Report::default();
        };
        match self.work(known, &debts, &stores).await {
            Ok(report) => report,
            Err(cause) => {
                Report { has_advanced: false, problem: Some(self.problem(&path, &cause)) }
            }
        }
    }

    async fn work(
        &mut self,
        known: Option<Site>,
        before: &[Debt],
        stores_before: &[OwedStore],
    ) -> io::Result<Report> {
        if let Some(why) = weir_rules::unserved(&self.save_to) {
            return Err(io::Error::other(why));
        }
        self.locate(move |save_to| reach(save_to, known.as_ref())).await?;
        let (save_to, rules) = (self.save_to.clone(), self.node.pipeline());
        // Two rules may have different names for one folder, and must not fence each other out.
        let cluster = digest(self.node.cluster().fingerprint(), [save_to.as_bytes()]);
        let raise = move || {
            let fence = Fence::raise(File::open(&save_to)?.into(), cluster)?;
            Ok(Arc::new(Target { fence, save_to, rules, changed: Default::default() }))
        };
        let target = self.node.on_target(&self.save_to, raise).await?;
        let (departures, ops, settled, stores) = Default::default();
        let mut round = Round {
            saver: self,
            target: target.clone(),
            departures,
            ops,
            settled,
            stores,
            problem: None,
        };
        let ran = round.run(before, stores_before).await;
        let Round { mut ops, settled, stores, problem, .. } = round;
        let lower = move || target.sync().and(target.fence.lower());
        ran.and(self.node.on_target(&self.save_to, lower).await)?;

        for (shard, Settled { saved, done, missed, fingerprints }) in settled {
            let save_to = self.save_to.clone();
            ops.push((shard, SavingOp::Report { save_to, saved, done, missed, fingerprints }));
        }
        let has_advanced = !ops.is_empty() || !stores.is_empty();
        // What is refused is listed again.
        join_all(stores.into_iter().map(|store| self.tell_saved(store))).await;
        join_all(ops.into_iter().map(|(shard, op)| self.tell(shard, op))).await;
        Ok(Report { has_advanced, problem })
    }

    /// Has the site logged that `find` gives.
    async fn locate(
        &self,
        find: impl FnOnce(&Path) -> io::Result<Option<Site>> + Send + 'static,
    ) -> io::Result<()> {
        let (node, save_to) = (self.node.clone(), self.save_to.clone());
        let find = move || match node.cluster().mount_of(Path::new(&save_to)) {
            // It would count as safe, and be in memory only.
            Some(_) => Err(io::Error::other("that is inside a mount of this cluster")),
            None => find(Path::new(&save_to)),
        };
        if let Some(site) = self.node.on_target(&self.save_to, find).await? {
            let save_to = self.save_to.clone();
            self.tell(ERRANDS_SHARD, SavingOp::Reached { save_to, site }).await?;
        }
        Ok(())
    }

    async fn ask(&self) -> io::Result<Vec<(ShardId, Debts)>> {
        let ask = |shard| self.debts(shard, SavingQuery::Debts { save_to: self.save_to.clone() });
        let mut answers = try_join_all(self.node.shards().into_iter().map(ask)).await?;
        let is_cut = |it: &(ShardId, Debts)| it.0 == ERRANDS_SHARD && it.1.horizon.is_some();
        if let Some(cut) = answers.iter().position(is_cut) {
            // They are listed last, and one that ran after a later file was saved would take that away.
            let asks = Vec::from_iter(answers.iter().map(|(_, it)| self.withdrawals_beside(it)));
            let more = try_join_all(asks).await?.into_iter().flat_map(|(_, debts)| debts.errands);
            let errands = &mut answers[cut].1.errands;
            let mut listed = BTreeSet::from_iter(errands.iter().map(|(id, _)| *id));
            errands.extend(more.filter(|(id, _)| listed.insert(*id)));
        }
        Ok(answers)
    }

    /// The withdrawals at the paths where these debts would put something.
    async fn withdrawals_beside(&self, debts: &Debts) -> io::Result<(ShardId, Debts)> {
        let errands = debts.errands.iter().filter(|(_, errand)| !errand.is_withdrawal());
        let subjects = errands.filter_map(|(_, errand)| errand.subject());
        let subjects = subjects.chain(debts.files.iter().map(OwedFile::subject)).collect();
        let save_to = self.save_to.clone();
        self.debts(ERRANDS_SHARD, SavingQuery::Withdrawals { save_to, subjects }).await
    }

    async fn debts(&self, shard: ShardId, query: SavingQuery) -> io::Result<(ShardId, Debts)> {
        match self.query(shard, query).await? {
            Outcome::Debts(debts) => Ok((shard, *debts)),
            _ => Err(io::Error::other("the catalog gave no debts")),
        }
    }

    async fn query(&self, shard: ShardId, query: SavingQuery) -> io::Result<Outcome> {
        self.node.call(Request::Query(Query::Saving(shard, query))).await.map_err(io::Error::other)
    }

    async fn tell(&self, shard: ShardId, op: SavingOp) -> io::Result<Outcome> {
        self.node.call(Request::Shard(shard, ShardOp::Saving(op))).await.map_err(io::Error::other)
    }

    fn problem(&self, path: &Name, cause: &io::Error) -> String {
        format!("cannot save {path:?} to {:?}: {cause}", self.save_to)
    }
}

fn stores_in(answers: &[(ShardId, Debts)]) -> Vec<OwedStore> {
    answers.iter().flat_map(|(_, debts)| debts.stores.clone()).collect()
}

impl Round<'_> {
    async fn run(&mut self, before: &[Debt], stores_before: &[OwedStore]) -> io::Result<()> {
        let gone = self.folders_gone(before).await;
        let answers = self.saver.ask().await?;
        self.departures = Departures::of(&answers);
        let stores = stores_in(&answers);
        let may_be_more = self.saver.had_moves
            || answers.iter().any(|(_, debts)| debts.has_moves || debts.horizon.is_some());
        let arrivals = Vec::from_iter(answers.iter().flat_map(|(_, it)| it.arrivals.clone()));
        let mut debts = merge(answers, &before.iter().map(Debt::key).collect());
        self.drop_void(&mut debts).await;
        self.find_present(&mut debts).await;
        let mut order = order(&debts);
        order.waiting.extend(awaiting_copies(&debts, &arrivals));
        for debt in order.to_overtake.iter().map(|&index| &debts[index]) {
            let deleted = debt.file().filter(|file| file.left_at.is_some());
            self.ops.extend(deleted.map(|it| (debt.shard, SavingOp::Overtake(it.generation.id))));
        }
        self.end_contests(&debts, &order);
        self.review_folders(&debts, &mut order, &gone, may_be_more).await?;
        let is_due = |(index, debt): &(usize, &Debt)| {
            debt.is_ripe && !debt.is_lost() && !order.waiting.contains(index)
        };
        let due = Vec::from_iter(debts.iter().enumerate().filter(is_due).map(|(_, debt)| debt));
        let due = self.divert_outdated(due).await?;
        self.list_folders(&debts, &due).await;
        self.run_errands(&due).await;
        self.copy_files(&due).await?;
        Box::pin(self.copy_stores(stores_before, stores)).await;
        Ok(())
    }

    /// Makes changes one after the other, and gives the debts of those that succeeded.
    async fn change<'d, T: Send + 'static>(
        &mut self,
        changes: Vec<(&'d Debt, Change<T>)>,
    ) -> Vec<(&'d Debt, T)> {
        let (mut changes, mut made) = (changes.into_iter().peekable(), Vec::new());
        while changes.peek().is_some() {
            let (debts, some): (Vec<_>, Vec<_>) = changes.by_ref().take(CHANGES_AT_ONCE).unzip();
            let target = self.target.clone();
            let in_the_way =
                Vec::from_iter(debts.iter().map(|it| self.departures.in_the_way_of(it)));
            let make = move || {
                let each = some.into_iter().zip(in_the_way).map(|(change, copies)| {
                    copies.iter().try_for_each(|copy| target.shelter(copy))?;
                    change(&target)
                });
                Ok(Vec::from_iter(each))
            };
            let outcomes = self.saver.node.on_target(&self.saver.save_to, make).await;
            for (debt, outcome) in debts.into_iter().zip(outcomes.unwrap_or_default()) {
                match outcome {
                    Ok(value) => made.push((debt, value)),
                    Err(cause) => self.fail(debt, &cause),
                }
            }
        }
        made
    }

    fn fail(&mut self, debt: &Debt, cause: &io::Error) {
        *self.saver.failed.entry(debt.key()).or_default() += 1;
        self.problem.get_or_insert_with(|| self.saver.problem(debt.path(), cause));
    }

    fn finish_errand(&mut self, debt: &Debt) {
        self.settled.entry(debt.shard).or_default().done.extend(debt.errand().map(|it| it.0));
    }

    /// Whether the mount has anything but an unfinished file at `path`.
    async fn has_name(&self, path: &Name) -> bool {
        self.saver.node.resolve(path, true).await.is_ok_and(|(_, entry)| match entry.kind {
            weir_core::Kind::File(_) => entry.generations().any(|it| it.state.sum().is_some()),
            weir_core::Kind::Dir(_) | weir_core::Kind::Symlink(_) => true,
            weir_core::Kind::Pipe => false,
        })
    }
}
