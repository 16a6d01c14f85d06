//! What is saved at a new store's path is an earlier version, which must not be mixed with it.
//!
//! It stays in place until the new one has a name to save, so a task that fails at once displaces nothing.

use std::collections::BTreeMap;

use weir_core::Action;

use crate::order::{Debt, Order};

/// For each new folder that has been listed, the debts that would put a name in it.
pub fn members(debts: &[Debt], order: &Order) -> BTreeMap<usize, Vec<usize>> {
    let (mut members, mut at) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (index, debt) in debts.iter().enumerate() {
        if debt.folder().is_some_and(|folder| folder.seen.reviews > 0) {
            members.insert(index, Vec::new());
            at.entry(&debt.path()[..]).or_default().push(index);
        }
    }
    for (index, debt) in debts.iter().enumerate() {
        let brings_name = debt.is_leaf() || debt.action() == Some(&Action::MakeFolder);
        let is_due = debt.is_ripe && !debt.is_lost() && !debt.is_overtaken();
        if brings_name && is_due && !order.unlisted.contains(&index) {
            for &folder in debt.path().ancestors().filter_map(|path| at.get(path)).flatten() {
                let is_successor = debt.is_leaf() && debt.path() == debts[folder].path();
                if debts[folder].rank().0 <= debt.rank().0 && !is_successor {
                    members.entry(folder).or_default().push(index);
                }
            }
        }
    }
    members
}
