//! What is owed in a folder that a file or link has replaced. That has its parent's number, and so may be
//! saved while the shards are too far behind to list the folder's debts.

use std::collections::BTreeSet;
use std::io;

use rustix::fs::FileType;
use weir_core::{Action, Kind, Name, SavingOp};

use super::Round;
use weir_archive::order::Debt;

impl Round<'_> {
    /// Gives the debts that would not push a saved successor aside. Of the others, files go aside themselves.
    pub(super) async fn divert_outdated<'d>(
        &mut self,
        due: Vec<&'d Debt>,
    ) -> io::Result<Vec<&'d Debt>> {
        let needed = BTreeSet::from_iter(due.iter().flat_map(|debt| folders_needed(debt)));
        if needed.is_empty() {
            return Ok(due);
        }
        let (needed, target) =
            (Vec::from_iter(needed.into_iter().map(Name::from)), self.target.clone());
        let is_blocked = move |path: &Name| matches!(target.find(path), Ok(Some((_, kind))) if kind != FileType::Directory);
        let blocked = move || Ok(Vec::from_iter(needed.into_iter().filter(is_blocked)));
        let mut replaced = Vec::new();
        for path in self.saver.node.on_target(&self.saver.save_to, blocked).await? {
            let found = self.saver.node.resolve(&path, true).await;
            let is_leaf = found.is_ok_and(|(_, entry)| {
                matches!(entry.kind, Kind::Symlink(_))
                    || entry.generations().any(|it| it.state.sum().is_some())
            });
            replaced.extend(is_leaf.then_some(path));
        }
        let (outdated, due): (Vec<_>, Vec<_>) = due.into_iter().partition(|debt| {
            folders_needed(debt).any(|path| replaced.iter().any(|it| it[..] == *path))
        });
        for debt in outdated {
            match debt.file() {
                Some(file) => self.ops.push((debt.shard, SavingOp::Overtake(file.generation.id))),
                None => self.finish_errand(debt),
            }
        }
        Ok(due)
    }
}

/// For a debt whose name the mount may have lost.
fn folders_needed(debt: &Debt) -> impl Iterator<Item = &[u8]> {
    let is_folder = debt.action() == Some(&Action::MakeFolder);
    let may_be_gone = match debt.file() {
        Some(file) => file.left_at.is_some() && !file.is_overtaken,
        None => is_folder || matches!(debt.action(), Some(Action::MakeLink { .. })),
    };
    debt.path()
        .ancestors()
        .filter(move |path| may_be_gone && (is_folder || path.len() < debt.path().len()))
}
