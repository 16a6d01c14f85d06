//! The reference: a tree of names in one memory, where each call happens at once.

use std::collections::BTreeMap;

use weir_core::{Incarnation, Refusal};

/// Numbers each directory, link and generation that a program asks for.
pub type Tag = i64;
/// A directory, and a name in it.
pub type Slot = (Tag, &'static str);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Item {
    Dir(Tag),
    Link(Tag),
    /// With the committed generations that are kept in case it fails, its own name's first.
    File(Tag, Phase, Vec<Tag>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Growing(Incarnation),
    Committed,
    Failed,
}

#[derive(Clone, Debug)]
pub enum Call {
    /// A lookup, with what it found.
    Found(Slot, Option<Item>),
    /// A `mkdir`, a `symlink` or an exclusive create.
    Make(Slot, Item),
    Rewrite(Slot, Tag, Incarnation),
    Commit(Tag),
    Fail(Tag),
    /// Takes back this failed generation, if it is still there.
    Restore(Slot, Tag),
    Unlink(Slot),
    Rmdir(Slot),
    Rename {
        from: Slot,
        to: Slot,
        no_replace: bool,
        by: Incarnation,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tree {
    dirs: BTreeMap<Tag, BTreeMap<&'static str, Item>>,
    /// Growing files that a rename has put an unfinished one over. Each is either gone or, if its commit
    /// succeeds, the version that is kept there.
    behind: BTreeMap<Tag, Slot>,
}

impl Tree {
    pub fn of_empty_dirs(dirs: impl IntoIterator<Item = Tag>) -> Self {
        Self {
            dirs: dirs.into_iter().map(|dir| (dir, BTreeMap::new())).collect(),
            behind: BTreeMap::new(),
        }
    }

    /// The tree after `call`, if `answer` is a right one. Where several refusals apply, any is.
    pub fn after(&self, call: &Call, answer: &Result<(), Refusal>) -> Option<Self> {
        let refusals = self.refusals(call);
        match answer {
            Ok(()) if refusals.is_empty() => self.clone().apply(call),
            Ok(()) => self.clone().end_behind(call),
            Err(Refusal::AlreadyFailed(_)) => {
                let (Call::Commit(tag) | Call::Fail(tag)) = call else { return None };
                (self.phase_of(*tag) == Some(Phase::Failed)).then(|| self.clone())
            }
            Err(refusal) => refusals.contains(refusal).then(|| self.clone()),
        }
    }

    fn refusals(&self, call: &Call) -> Vec<Refusal> {
        let when = |holds: bool, refusal| Vec::from_iter(holds.then_some(refusal));
        match *call {
            Call::Found(..) | Call::Restore(..) => Vec::new(),
            Call::Make((dir, _), _)
            | Call::Rewrite((dir, _), ..)
            | Call::Rename { to: (dir, _), .. }
                if !self.dirs.contains_key(&dir) =>
            {
                vec![Refusal::NotFound]
            }
            Call::Make(slot, _) => when(self.get(slot).is_some(), Refusal::Exists),
            Call::Rewrite(slot, ..) => match self.get(slot) {
                Some(Item::Dir(_)) => vec![Refusal::IsDir],
                item => Vec::from_iter(busy(item, None)),
            },
            Call::Commit(tag) | Call::Fail(tag) => {
                when(self.phase_of(tag).is_none(), Refusal::NotFound)
            }
            Call::Unlink(slot) => match self.get(slot) {
                Some(Item::Dir(_)) => vec![Refusal::IsDir],
                item => when(item.is_none(), Refusal::NotFound),
            },
            Call::Rmdir(slot) => match self.get(slot) {
                Some(Item::Dir(dir)) => when(!self.dirs[dir].is_empty(), Refusal::NotEmpty),
                Some(_) => vec![Refusal::NotDir],
                None => vec![Refusal::NotFound],
            },
            Call::Rename { from, to, no_replace, by } => {
                let (source, target) = (self.get(from), self.get(to));
                let mut all = match (source, target) {
                    (None, _) => vec![Refusal::NotFound],
                    (Some(Item::Dir(_)), Some(Item::Dir(dir))) => {
                        when(!self.dirs[dir].is_empty(), Refusal::NotEmpty)
                    }
                    (Some(Item::Dir(_)), Some(_)) => vec![Refusal::NotDir],
                    (_, Some(Item::Dir(_))) => vec![Refusal::IsDir],
                    _ => Vec::new(),
                };
                all.extend(when(no_replace && target.is_some(), Refusal::Exists));
                all.extend([source, target].into_iter().filter_map(|it| busy(it, Some(by))));
                all.extend(when(source.is_some_and(|it| self.holds(it, to.0)), INVALID));
                all
            }
        }
    }

    fn apply(mut self, call: &Call) -> Option<Self> {
        match *call {
            Call::Found(slot, ref item) => (self.get(slot) == item.as_ref()).then_some(())?,
            Call::Make(slot, ref item) => {
                if let Item::Dir(dir) = item {
                    self.dirs.insert(*dir, BTreeMap::new());
                }
                self.replace(slot, Some(item.clone()));
            }
            Call::Rewrite(slot, tag, home) => {
                self.replace(slot, Some(Item::File(tag, Phase::Growing(home), self.kept(slot))));
            }
            Call::Commit(tag) if self.phase_of(tag) == Some(Phase::Failed) => return None,
            Call::Commit(tag) => self.replace(self.slot_of(tag)?, Some(committed(tag))),
            Call::Fail(tag) if self.phase_of(tag) == Some(Phase::Committed) => return None,
            Call::Fail(tag) => {
                let slot = self.slot_of(tag)?;
                self.replace(slot, Some(Item::File(tag, Phase::Failed, self.kept(slot))));
            }
            Call::Restore(slot, tag) if self.slot_of(tag) != Some(slot) => {}
            Call::Restore(slot, _) => {
                self.replace(slot, self.kept(slot).first().copied().map(committed))
            }
            Call::Unlink(slot) | Call::Rmdir(slot) => self.replace(slot, None),
            Call::Rename { from, to, .. } => {
                let mut item = self.dirs.get_mut(&from.0)?.remove(from.1)?;
                if let Item::File(_, Phase::Growing(_) | Phase::Failed, kept) = &mut item {
                    // What it brings takes the place of what an earlier rename has brought.
                    let mut both = self.kept(to);
                    both.truncate(if kept.is_empty() { usize::MAX } else { 1 });
                    both.append(kept);
                    *kept = both;
                    if let Some(&Item::File(tag, Phase::Growing(_), _)) = self.get(to) {
                        self.behind.insert(tag, to);
                    }
                }
                self.replace(to, Some(item));
            }
        }
        Some(self)
    }

    fn end_behind(mut self, call: &Call) -> Option<Self> {
        let (Call::Commit(tag) | Call::Fail(tag)) = *call else { return None };
        let (dir, name) = self.behind.remove(&tag)?;
        let Item::File(_, Phase::Growing(_) | Phase::Failed, kept) =
            self.dirs.get_mut(&dir)?.get_mut(name)?
        else {
            return None;
        };
        if let Call::Commit(_) = call {
            kept.splice(..kept.len().min(1), [tag]);
        }
        Some(self)
    }

    fn get(&self, (dir, name): Slot) -> Option<&Item> {
        self.dirs.get(&dir)?.get(name)
    }

    fn replace(&mut self, (dir, name): Slot, item: Option<Item>) {
        let names = self.dirs.entry(dir).or_default();
        let old = names.remove(name);
        names.extend(item.map(|item| (name, item)));
        if let Some(Item::Dir(dir)) = old {
            self.dirs.remove(&dir);
        }
    }

    fn slot_of(&self, tag: Tag) -> Option<Slot> {
        let mut slots =
            self.dirs.iter().flat_map(|(&dir, names)| names.keys().map(move |&name| (dir, name)));
        slots.find(|&slot| matches!(self.get(slot), Some(Item::File(it, ..)) if *it == tag))
    }

    fn phase_of(&self, tag: Tag) -> Option<Phase> {
        let Item::File(_, phase, _) = self.get(self.slot_of(tag)?)? else { return None };
        Some(*phase)
    }

    /// What an unfinished file that takes this name must keep.
    fn kept(&self, slot: Slot) -> Vec<Tag> {
        match self.get(slot) {
            Some(Item::File(tag, Phase::Committed, _)) => vec![*tag],
            Some(Item::File(.., kept)) => kept.clone(),
            _ => Vec::new(),
        }
    }

    fn holds(&self, top: &Item, dir: Tag) -> bool {
        matches!(top, Item::Dir(top) if *top == dir || self.dirs[top].values().any(|it| self.holds(it, dir)))
    }
}

/// `EINVAL`, whatever its words.
pub const INVALID: Refusal = Refusal::Invalid(String::new());

fn committed(tag: Tag) -> Item {
    Item::File(tag, Phase::Committed, Vec::new())
}

/// Only its home may rename a growing file, or rename another over it.
fn busy(item: Option<&Item>, renamer: Option<Incarnation>) -> Option<Refusal> {
    let Item::File(_, Phase::Growing(home), _) = *item? else { return None };
    (Some(home) != renamer).then_some(Refusal::Busy { home })
}
