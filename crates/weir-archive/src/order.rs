//! Which debts must wait for others. A round takes one step at each path, and the next round starts
//! once the shards have logged it.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use weir_core::{
    Action, Debts, ERRANDS_SHARD, Errand, ErrandId, GenId, Name, NewFolder, OwedFile, Rank, ShardId,
};

pub struct Debt {
    pub shard: ShardId,
    pub what: What,
    /// Whether it was owed before the shards were asked, so that all which came before it is listed.
    pub is_known: bool,
    /// Whether, beyond that, no shard has left out a debt of a lower rank.
    pub is_ripe: bool,
    /// Whether it is the file or link that the mount has at its path.
    pub is_present: bool,
}

pub enum What {
    File(Box<OwedFile>),
    Errand(ErrandId, Errand),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Key {
    File(GenId, Name),
    Errand(ShardId, ErrandId),
}

/// By the debts' indexes.
#[derive(Default)]
pub struct Order {
    pub waiting: HashSet<usize>,
    /// Those in a new folder that has not been listed.
    pub unlisted: HashSet<usize>,
    /// The files without a holder that others wait for.
    pub to_overtake: BTreeSet<usize>,
    /// Each withdrawal, with a debt at its path that it must not undo.
    pub contested: BTreeMap<usize, usize>,
}

/// The shards' answers as one list. `before` is what they owed when they were last asked.
pub fn merge(answers: Vec<(ShardId, Debts)>, before: &HashSet<Key>) -> Vec<Debt> {
    let horizon = answers.iter().filter_map(|(_, debts)| debts.horizon).min();
    let mut merged = Vec::new();
    for (shard, Debts { files, errands, .. }) in answers {
        let files = files.into_iter().map(|file| What::File(file.into()));
        for what in files.chain(errands.into_iter().map(|(id, errand)| What::Errand(id, errand))) {
            let is_present = matches!(&what, What::File(file) if file.left_at.is_none());
            let mut debt = Debt { shard, what, is_known: false, is_ripe: false, is_present };
            debt.is_known = before.contains(&debt.key());
            debt.is_ripe = debt.is_known && horizon.is_none_or(|horizon| debt.rank() <= horizon);
            merged.push(debt);
        }
    }
    merged.sort_by_key(Debt::turn);
    merged
}

pub fn order(debts: &[Debt]) -> Order {
    let (at, mut order) = (by_path(debts), Order::default());
    let above = |path| Name::ancestors(path).filter_map(|path| at.get(path)).flatten().copied();
    for (index, debt) in debts.iter().enumerate().filter(|(_, debt)| !debt.is_overtaken()) {
        for other in above(debt.path()).filter(|&other| other != index) {
            order.consider(debts, index, other);
            order.consider(debts, other, index);
        }
        if let Some(Action::Carry { from, .. }) = debt.action() {
            for other in above(&from.path).filter(|&other| other != index) {
                if debts[other].rank() < from.rank {
                    // That may bring the copy.
                    order.waiting.extend(debts[other].is_carry().then_some(index));
                } else if debt.turn() < debts[other].turn() {
                    // One of a lower rank may hide this from the saver, so it moves the copy aside.
                    order.waiting.insert(other);
                }
            }
        }
    }
    order
}

/// The links and freed files for which it matters whether the mount still has them. Of the freed files
/// that came to one path, or of the links with one target, it can have only the last.
pub fn contested_names(debts: &[Debt]) -> BTreeSet<usize> {
    let at = by_path(debts);
    let above = |(index, debt): (usize, &Debt)| {
        let above = debt.path().ancestors().filter_map(|path| at.get(path)).flatten().copied();
        Vec::from_iter(above.filter(|&other| other != index))
    };
    let may_be_present = |&index: &usize| {
        let debt = &debts[index];
        let is_alike = |other: &Debt| match debt.action() {
            Some(Action::MakeLink { .. }) => other.action() == debt.action(),
            _ => debt.is_carry() && other.is_carry(),
        };
        at[&debt.path()[..]].iter().rfind(|&&it| is_alike(&debts[it])) == Some(&index)
    };
    debts.iter().enumerate().flat_map(above).filter(may_be_present).collect()
}

fn by_path(debts: &[Debt]) -> BTreeMap<&[u8], Vec<usize>> {
    let mut at = BTreeMap::<_, Vec<_>>::new();
    for (index, debt) in debts.iter().enumerate().filter(|(_, debt)| !debt.is_overtaken()) {
        at.entry(&debt.path()[..]).or_default().push(index);
    }
    at
}

impl Order {
    /// For two debts of which one is at or below the other's path.
    fn consider(&mut self, debts: &[Debt], index: usize, other_index: usize) {
        let (debt, other) = (&debts[index], &debts[other_index]);
        if let Some(waits) = replacement_order(debts, debt, other) {
            self.waiting.extend(waits.then_some(index));
        } else if let Some(&Action::Withdraw { generation, .. }) = other.action()
            && debt.path() == other.path()
            && let is_its_own = debt.file().is_some_and(|file| file.generation.id == generation)
            && (is_its_own || debt.is_carry() || debt.file().is_some() && !debt.is_lost())
        {
            self.waiting.extend([index, other_index]);
            let contested = self.contested.entry(other_index).or_insert(index);
            if is_its_own {
                *contested = index;
            }
        } else if debt.makes_again(other) {
            self.waiting.extend([index, other_index]);
            self.contested.insert(other_index, index);
        } else if must_wait(debt, other) {
            self.waiting.insert(index);
            self.unlisted.extend(other.folder().map(|_| index));
            if other.is_lost() && debt.is_ripe && !debt.is_lost() {
                self.to_overtake.insert(other_index);
            }
        }
    }
}

/// Whether `debt` waits for `other`, if either is an [`Action::ReplaceFolder`] from a log of edition 1.
/// That follows the errands before it, and the files that it or one of those names as earlier.
fn replacement_order(debts: &[Debt], debt: &Debt, other: &Debt) -> Option<bool> {
    let replacement = |debt: &Debt| match debt.errand()? {
        (id, Errand { action: Action::ReplaceFolder { .. }, .. }) => Some(id),
        _ => None,
    };
    let precedes = |debt: &Debt, id: ErrandId| match &debt.what {
        What::Errand(own, _) => debt.shard == ERRANDS_SHARD && *own < id && !debt.is_withdrawal(),
        What::File(file) => debts.iter().filter_map(Debt::errand).any(|(own, errand)| {
            matches!(&errand.action, Action::ReplaceFolder { earlier, .. }
                if own <= id && earlier.binary_search(&file.generation.id).is_ok())
        }),
    };
    match (replacement(debt), replacement(other)) {
        // One that is not ripe may stay so until the files that wait for this are saved.
        (Some(id), _) => {
            Some(precedes(other, id) && !other.is_lost() && (other.is_ripe || !other.is_known))
        }
        (_, Some(id)) => Some(!precedes(debt, id)),
        _ => None,
    }
}

fn must_wait(debt: &Debt, other: &Debt) -> bool {
    let (path, others_path) = (debt.path(), other.path());
    let (is_above, is_below) = (others_path.is_within(path), path.is_within(others_path));
    let is_older = other.rank().0 < debt.rank().0;
    match (debt.folder(), other.folder()) {
        (Some(folder), _) if folder.seen.reviews > 0 => false,
        (_, Some(folder)) if folder.seen.reviews > 0 => false,
        (Some(_), _) => is_above && is_older && !(other.is_present && is_below),
        (_, Some(_)) => is_below && !debt.is_withdrawal() && other.rank().0 <= debt.rank().0,
        _ if debt.is_mirror() && other.is_present => false,
        _ if debt.is_withdrawal() => is_above && other.turn() < debt.turn() && !other.is_lost(),
        _ if other.is_withdrawal() => false,
        // A file or link takes the place of all that is at or below its path.
        _ if (debt.is_leaf() || is_below) && is_above || other.is_leaf() && is_below => {
            let top_is_present = |it: &Debt, is_top: bool| it.is_present && is_top;
            (top_is_present(other, is_below), other.turn())
                < (top_is_present(debt, is_above), debt.turn())
        }
        _ => false,
    }
}

impl Debt {
    pub fn path(&self) -> &Name {
        match &self.what {
            What::File(file) => &file.path,
            What::Errand(_, errand) => &errand.path,
        }
    }

    pub fn key(&self) -> Key {
        match &self.what {
            What::File(file) => Key::File(file.generation.id, file.path.clone()),
            What::Errand(id, _) => Key::Errand(self.shard, *id),
        }
    }

    pub fn rank(&self) -> Rank {
        match &self.what {
            What::File(file) => file.rank(),
            What::Errand(_, errand) => errand.rank(),
        }
    }

    /// Within a rank, the errands that a rename brought come before those of tasks.
    fn turn(&self) -> (Rank, bool, ErrandId) {
        match &self.what {
            What::File(file) => (file.rank(), false, (0, 0)),
            What::Errand(id, errand) => (errand.rank(), self.shard == ERRANDS_SHARD, *id),
        }
    }

    pub fn file(&self) -> Option<&OwedFile> {
        match &self.what {
            What::File(file) => Some(file),
            What::Errand(..) => None,
        }
    }

    pub fn errand(&self) -> Option<(ErrandId, &Errand)> {
        match &self.what {
            What::File(_) => None,
            What::Errand(id, errand) => Some((*id, errand)),
        }
    }

    pub fn action(&self) -> Option<&Action> {
        self.errand().map(|(_, errand)| &errand.action)
    }

    pub fn folder(&self) -> Option<NewFolder> {
        match self.action() {
            Some(&Action::NewFolder(folder)) => Some(folder),
            _ => None,
        }
    }

    pub fn is_lost(&self) -> bool {
        self.file().is_some_and(|file| file.generation.is_lost())
    }

    pub fn is_overtaken(&self) -> bool {
        self.file().is_some_and(|file| file.is_overtaken)
    }

    /// Whether it puts a file or a link at its path.
    pub fn is_leaf(&self) -> bool {
        matches!(self.action(), None | Some(Action::MakeLink { .. } | Action::Carry { .. }))
    }

    pub fn is_carry(&self) -> bool {
        matches!(self.action(), Some(Action::Carry { .. }))
    }

    pub fn is_mirror(&self) -> bool {
        matches!(self.action(), Some(Action::Mirror { .. }))
    }

    fn is_withdrawal(&self) -> bool {
        self.errand().is_some_and(|(_, errand)| errand.is_withdrawal())
    }

    /// Whether it is a link or empty folder that came after `withdrawal` of its like. The version that
    /// logged that is of the shard that gives the numbers.
    fn makes_again(&self, withdrawal: &Self) -> bool {
        self.errand().zip(withdrawal.errand()).is_some_and(|((id, made), (gone_at, gone))| {
            matches!(made.action, Action::MakeLink { .. } | Action::MakeFolder)
                && gone.is_withdrawal()
                && made.subject() == gone.subject()
                && (made.number > gone_at.0 || self.shard == ERRANDS_SHARD && id > gone_at)
        })
    }
}
