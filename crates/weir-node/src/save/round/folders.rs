//! A round's work on new folders: listing what is saved at their paths, and acting on their reviews.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::Instant;
use weir_core::{File, Kind, Name, Outcome, SavingOp, SavingQuery, Seen, State, Topic};

use super::{Change, Round};
use crate::save::order::{Debt, Key, Order};
use crate::save::target::name_key;
use crate::save::versions::{Verdict, members, review};
use crate::{Walked, wall_ns};

/// How often a listed folder is looked for in the mount, and how many are in a round.
const LOOK_EVERY: Duration = Duration::from_secs(30);
const LOOKS_IN_A_ROUND: usize = 16;

impl Round<'_> {
    /// The listed folders that the mount no longer has.
    pub(super) async fn folders_gone(&mut self, debts: &[Debt]) -> HashSet<Key> {
        let (node, was_seen) = (&self.saver.node, std::mem::take(&mut self.saver.seen_at));
        let (mut gone, mut looks) = (HashSet::new(), 0);
        for debt in debts.iter().filter(|it| it.errand().is_some_and(|(_, it)| it.is_dormant())) {
            let mut seen_at = was_seen.get(&debt.key()).copied();
            if seen_at.is_none_or(|at| at.elapsed() > LOOK_EVERY) && looks < LOOKS_IN_A_ROUND {
                (seen_at, looks) = (Some(Instant::now()), looks + 1);
                let mut number = None;
                if let Ok(Kind::Dir(dir)) =
                    node.resolve(debt.path(), true).await.map(|it| it.1.kind)
                {
                    node.sync(Topic::Dir(dir)).await;
                    number = Some(node.look(dir, |view| view.info().number).await);
                }
                // One that is sure passes that on to its successor, such as a retry's.
                let is_sure = debt.folder().is_some_and(|folder| folder.is_sure);
                gone.extend((number != Some(debt.rank().0) && !is_sure).then(|| debt.key()));
            }
            self.saver.seen_at.extend(seen_at.map(|at| (debt.key(), at)));
        }
        gone
    }

    /// Holds back the names of each listed folder until the log knows what they mean for it.
    pub(super) async fn review_folders(
        &mut self,
        debts: &[Debt],
        order: &mut Order,
        gone: &HashSet<Key>,
        has_moves: bool,
    ) -> io::Result<()> {
        let members = members(debts, order);
        let mut folders = Vec::new();
        for (&index, members) in &members {
            let Some((_, errand)) = debts[index].errand() else { continue };
            let has_debts =
                || debts.iter().any(|it| it.is_leaf() && it.path().is_within(&errand.path));
            if gone.contains(&debts[index].key()) && members.is_empty() && !has_debts() {
                self.finish_errand(&debts[index]);
            } else if !members.is_empty() || !errand.is_dormant() {
                folders.push(index);
            }
        }
        folders.sort_by_key(|&index| debts[index].path().len());
        let lists = try_join_all(folders.iter().map(|&index| self.earlier(&debts[index]))).await?;

        let mut busy = HashSet::<&[u8]>::new();
        let mut changes = Vec::<(_, Change<_>)>::new();
        for (index, earlier) in folders.into_iter().zip(lists) {
            let debt = &debts[index];
            let (Some((id, _)), Some(folder)) = (debt.errand(), debt.folder()) else { continue };
            let (top, at_ns) = (debt.path().clone(), folder.seen.at_ns);
            let is_coming = |it: &Debt| it.is_leaf() && !it.is_lost() && it.path().is_within(&top);
            let may_bring_more = has_moves
                || !debt.is_ripe
                || folder.seen.is_moving
                    && members[&index].is_empty()
                    && (debts.iter().any(is_coming) || self.has_unsaved(&top).await);
            let own = members[&index].iter().map(|&member| &debts[member]);
            let verdict = review((&top, folder), &earlier, own, may_bring_more);
            if verdict == Verdict::Known {
                continue;
            }
            order.waiting.extend(&members[&index]);
            if order.waiting.contains(&index) || top.ancestors().any(|path| busy.contains(path)) {
                continue;
            }
            busy.insert(debt.path());
            let change: Change<_> = match verdict {
                Verdict::Known | Verdict::Joins => Box::new(|_| Ok(None)),
                Verdict::Replaces => Box::new(move |target| {
                    let earlier = folder.seen.has_joined.then_some(&earlier);
                    target.replace_folder(&top, earlier, at_ns).map(|()| None)
                }),
                Verdict::Undecided { seen, joined, namesakes } => Box::new(move |target| {
                    namesakes.iter().try_for_each(|it| target.replace_namesake(&top, it, at_ns))?;
                    let is_over = joined.len() == earlier.len();
                    let review = SavingOp::Review { id, seen, listed: Vec::new(), joined };
                    Ok((!is_over).then_some(review))
                }),
            };
            changes.push((debt, change));
        }
        self.change_folders(changes).await;
        Ok(())
    }

    /// Lists what is saved at the paths of new folders, once those that were there before are closed.
    pub(super) async fn list_folders(&mut self, debts: &[Debt], due: &[&Debt]) {
        let is_listed = |debt: &Debt| debt.folder().map(|folder| folder.seen.reviews > 0);
        let unlisted = due.iter().filter(|debt| is_listed(debt) == Some(false));
        let mut unlisted = BTreeMap::from_iter(unlisted.map(|&it| (&it.path()[..], Some(it))));
        let numbers = BTreeMap::from_iter(unlisted.iter().map(|(&path, &debt)| (path, debt)));
        for old in debts.iter().filter(|debt| is_listed(debt) == Some(true)) {
            let above = old.path().ancestors().filter_map(|path| *numbers.get(path)?);
            for new in above.filter(|new| old.rank() < new.rank()) {
                unlisted.insert(new.path(), None);
                let is_sure = |debt: &Debt| debt.folder().is_some_and(|folder| folder.is_sure);
                if old.path() == new.path() && is_sure(old) && !is_sure(new) {
                    let (path, number) = (new.path().clone(), new.rank().0);
                    self.ops.push((new.shard, SavingOp::MakeSure { path, number }));
                } else if old.errand().is_some_and(|(_, errand)| !errand.is_owed()) {
                    self.finish_errand(old);
                }
            }
        }
        let list = |debt: &Debt| -> Option<Change<_>> {
            let (id, folder, top) = (debt.errand()?.0, debt.folder()?, Name::clone(debt.path()));
            Some(Box::new(move |target| {
                let names = target.names_below(&top)?;
                let mut listed = Vec::from_iter(names.iter().map(|(below, _)| name_key(below)));
                for (below, _) in names.iter().filter(|_| folder.is_resent) {
                    listed.extend(target.copy_key(&top, below)?);
                }
                let seen = Seen { reviews: 1, at_ns: wall_ns(), ..folder.seen };
                let joined = Vec::new();
                Ok((!listed.is_empty()).then_some(SavingOp::Review { id, seen, listed, joined }))
            }))
        };
        let changes = unlisted.into_values().flatten().filter_map(|debt| Some((debt, list(debt)?)));
        self.change_folders(changes.collect()).await;
    }

    /// Each change gives what the log is to hear of its folder, or nothing if that is settled.
    async fn change_folders(&mut self, changes: Vec<(&Debt, Change<Option<SavingOp>>)>) {
        for (debt, review) in self.change(changes).await {
            match review {
                Some(review) => self.ops.push((debt.shard, review)),
                None => self.finish_errand(debt),
            }
        }
    }

    /// Whether the mount has a file below `top` that is yet to be saved. One that a rename has brought
    /// may not be due yet, or may wait for the mover to commit it as its own.
    async fn has_unsaved(&self, top: &Name) -> bool {
        let node = &self.saver.node;
        let Ok(Kind::Dir(dir)) = node.resolve(top, true).await.map(|it| it.1.kind) else {
            return false;
        };
        let (rules, mut has_unsaved) = (node.pipeline(), false);
        let visit = |Walked { path, entry, .. }| {
            has_unsaved |= entry.file().is_some_and(|File { current, .. }| {
                matches!(current.state, State::Growing | State::Committed(_))
                    && !current.saved
                    && !current.is_lost()
                    && rules.save_to(&top.join(&path)) == Some(&self.saver.save_to)
            })
        };
        node.walk(dir, visit).await;
        has_unsaved
    }

    async fn earlier(&self, folder: &Debt) -> io::Result<HashSet<u64>> {
        let id = folder.errand().map(|(id, _)| id).unwrap_or_default();
        match self.saver.query(folder.shard, SavingQuery::Earlier(id)).await? {
            Outcome::Numbers(names) => Ok(names.into_iter().collect()),
            _ => Err(io::Error::other("the catalog gave no names")),
        }
    }
}
