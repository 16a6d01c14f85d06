//! Whether what is saved at a new folder's path is an earlier version, which must not be mixed with it.
//!
//! It is if the folder's maker removed the last one, or has two files there and one of their names is
//! taken. What was saved is listed before any new name joins it, and only listed names are set aside.

use std::collections::{BTreeMap, HashSet};

use weir_core::{Action, Generation, Name, NewFolder, Seen};

use super::likeness::as_stored;
use super::order::{Debt, Order};
use super::target::{brought_key, file_key, link_key, name_key, note_of};

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    /// The log knows of all these names, so they may be saved.
    Known,
    /// It is no new version, and its files join the old.
    Joins,
    Replaces,
    /// The log must hear this first. The namesakes are set aside meanwhile.
    Undecided {
        seen: Seen,
        joined: Vec<u64>,
        namesakes: Vec<Name>,
    },
}

/// For each new folder that has been listed, the debts that would put a name in it.
pub(super) fn members(debts: &[Debt], order: &Order) -> BTreeMap<usize, Vec<usize>> {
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

/// How a copy of this very file or link would be listed, by storage with a clock of any usual grain.
fn copy_keys(debt: &Debt, below: &Name) -> Vec<u64> {
    match (debt.file(), debt.action()) {
        (Some(file), _) => {
            let (bytes, at_ns) =
                (file.generation.state.sum().map_or(0, |sum| sum.bytes), file.meta.mtime_ns);
            as_stored(at_ns).map(|at_ns| file_key(below, bytes, at_ns)).into()
        }
        (_, Some(Action::MakeLink { target })) => vec![link_key(below, target)],
        _ => Vec::new(),
    }
}

/// `earlier` are the listed names that no new one has taken yet, and those that the maker has moved in.
pub(super) fn review<'a>(
    (top, folder): (&Name, NewFolder),
    earlier: &HashSet<u64>,
    members: impl Iterator<Item = &'a Debt>,
    has_moves: bool,
) -> Verdict {
    let (mut seen, mut joined, mut namesakes) = (folder.seen, HashSet::new(), Vec::new());
    let (mut is_shared, mut is_idle) = (false, true);
    for debt in members {
        (seen.has_joined, is_idle) = (true, false);
        let below = Name::from(debt.path().get(top.len() + 1..).unwrap_or_default());
        joined.extend(below.ancestors().map(name_key).filter(|name| earlier.contains(name)));
        // What `weir accept` has kept is signed by nobody. A task that made the folder is the likeliest.
        let is_makers = |file: &Generation| file.is_by(folder.maker) || file.is_cut_short();
        let is_brought = below.ancestors().any(|it| earlier.contains(&brought_key(it)));
        let is_cut_short = debt.file().is_some_and(|it| it.generation.is_cut_short())
            || matches!(debt.action(), Some(Action::Carry { is_cut_short: true, .. }));
        // An earlier note would stand for this file's, and then be set aside.
        let note =
            Some(note_of(&below)).filter(|it| is_cut_short && earlier.contains(&name_key(it)));
        joined.extend(note.as_deref().map(name_key));
        if !seen.is_moving
            && !is_brought
            && debt.file().is_some_and(|it| !is_makers(&it.generation))
        {
            is_shared = true;
        } else if debt.is_leaf() {
            let same = copy_keys(debt, &below).into_iter().find(|key| earlier.contains(key));
            joined.extend(same);
            if same.is_none() && earlier.contains(&name_key(&below)) {
                seen.has_taken_name = true;
                namesakes.push(below.clone());
                namesakes.extend(note);
            }
            let carried = debt.is_carry().then(|| name_key(&below));
            if let Some(inode) = debt.file().map(|file| file.inode).or(carried) {
                seen.has_two_files |= *seen.first.get_or_insert(inode) != inode;
            }
        }
    }
    seen.is_moving &= has_moves || !is_idle;
    if folder.is_sure && seen.has_joined || seen.has_taken_name && seen.has_two_files {
        Verdict::Replaces
    } else if is_shared {
        Verdict::Joins
    } else if seen == folder.seen && joined.is_empty() {
        Verdict::Known
    } else {
        seen.reviews += 1;
        Verdict::Undecided { seen, joined: joined.into_iter().collect(), namesakes }
    }
}
