//! A round's work on new folders: finding what is saved at their paths, and setting it aside.

use std::collections::{BTreeMap, HashSet};
use std::io;
use std::time::Duration;

use tokio::time::Instant;
use weir_core::{FolderReview, Outcome, SavingOp, SavingQuery, Topic};

use super::{Change, Round};
use crate::wall_ns;
use weir_archive::order::{Debt, Key, Order};
use weir_archive::versions::members;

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
                if let Some(dir) = node.dir_at(debt.path(), true).await {
                    node.sync(Topic::Dir(dir)).await;
                    number = Some(node.look(dir, |view| view.info().number).await);
                }
                gone.extend((number != Some(debt.rank().0)).then(|| debt.key()));
            }
            self.saver.seen_at.extend(seen_at.map(|at| (debt.key(), at)));
        }
        gone
    }

    /// Holds back the names of each listed folder until the earlier version has been set aside.
    pub(super) async fn review_folders(
        &mut self,
        debts: &[Debt],
        order: &mut Order,
        gone: &HashSet<Key>,
        may_be_more: bool,
    ) -> io::Result<()> {
        let mut folders = Vec::new();
        for (index, members) in members(debts, order) {
            let Some((_, errand)) = debts[index].errand() else { continue };
            let has_debts =
                || debts.iter().any(|it| it.is_leaf() && it.path().is_within(&errand.path));
            if !members.is_empty() || errand.is_owed() {
                order.waiting.extend(members);
                folders.push(index);
            } else if gone.contains(&debts[index].key()) && !may_be_more && !has_debts() {
                self.finish_errand(&debts[index]);
            }
        }
        folders.sort_by_key(|&index| debts[index].path().len());

        let mut busy = HashSet::<&[u8]>::new();
        let mut changes = Vec::<(_, Change<_>)>::new();
        for index in folders {
            let (debt, top) = (&debts[index], debts[index].path().clone());
            let Some(folder) = debt.folder() else { continue };
            if order.waiting.contains(&index) || top.ancestors().any(|path| busy.contains(path)) {
                continue;
            }
            busy.insert(debt.path());
            // An earlier release may have saved some of its names beside the old ones.
            let earlier = match folder.seen.has_joined {
                true => Some(self.earlier(debt).await?),
                false => None,
            };
            let at_ns = folder.seen.at_ns;
            changes
                .push((debt, Box::new(move |it| it.replace_folder(&top, earlier.as_ref(), at_ns))));
        }
        for (debt, ()) in self.change(changes).await {
            self.finish_errand(debt);
        }
        Ok(())
    }

    /// Looks whether anything is saved at the paths of new folders, once those that were there before are closed.
    pub(super) async fn list_folders(&mut self, debts: &[Debt], due: &[&Debt]) {
        let is_listed = |debt: &Debt| debt.folder().map(|folder| folder.seen.reviews > 0);
        let unlisted = due.iter().filter(|debt| is_listed(debt) == Some(false));
        let mut unlisted = BTreeMap::from_iter(unlisted.map(|&it| (&it.path()[..], Some(it))));
        let numbers = BTreeMap::from_iter(unlisted.iter().map(|(&path, &debt)| (path, debt)));
        for old in debts.iter().filter(|debt| is_listed(debt) == Some(true)) {
            let above = old.path().ancestors().filter_map(|path| *numbers.get(path)?);
            for new in above.filter(|new| old.rank() < new.rank()) {
                unlisted.insert(new.path(), None);
                if old.errand().is_some_and(|(_, errand)| !errand.is_owed()) {
                    self.finish_errand(old);
                }
            }
        }
        let mut changes = Vec::new();
        for debt in unlisted.into_values().flatten() {
            changes.extend(self.first_look(debt).await.map(|look| (debt, look)));
        }
        for (debt, review) in self.change(changes).await {
            match review {
                Some(review) => self.ops.push((debt.shard, review)),
                None => self.finish_errand(debt),
            }
        }
    }

    /// Its change gives what the log is to hear of a new folder, or nothing if that is settled.
    async fn first_look(&self, debt: &Debt) -> Option<Change<Option<SavingOp>>> {
        let (id, folder, top) = (debt.errand()?.0, debt.folder()?, debt.path().clone());
        // The folder that new rules name may have this very version, or the only copies of its freed files.
        if folder.is_resent
            && let Some(store) = self.saver.node.dir_at(&top, true).await
        {
            let mirror = self.mirror(&top, store, true).await;
            return Some(Box::new(move |target| mirror.apply(target).map(|()| None)));
        }
        Some(Box::new(move |target| {
            let seen = FolderReview { reviews: 1, at_ns: wall_ns(), ..FolderReview::default() };
            let review = SavingOp::Review { id, seen, listed: Vec::new(), joined: Vec::new() };
            Ok((!target.names_below(&top)?.is_empty()).then_some(review))
        }))
    }

    async fn earlier(&self, folder: &Debt) -> io::Result<HashSet<u64>> {
        let id = folder.errand().map(|(id, _)| id).unwrap_or_default();
        match self.saver.query(folder.shard, SavingQuery::Earlier(id)).await? {
            Outcome::Numbers(names) => Ok(names.into_iter().collect()),
            _ => Err(io::Error::other("the catalog gave no names")),
        }
    }
}
