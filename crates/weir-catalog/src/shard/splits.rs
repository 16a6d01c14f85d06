//! Which members of a directory are in which [part](crate::Part). The first choice stands, so every
//! attempt of a part gets the same members, whatever becomes of the step's queue.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_rules::DirCommit;

use super::{Dir, Shard};
use crate::{
    Answer, DirId, Entry, Name, Outcome, Refusal, Seat, SplitId, SplitOp, SplitQuery, Splitting,
    Version, Weight, digest,
};

/// About what a split takes in memory beside its names, and what each of its parts does.
const SPLIT_BYTES: usize = 128;
const PART_BYTES: usize = 40;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Splits {
    all: BTreeMap<SplitId, Split>,
    bytes: usize,
}

#[derive(Default, Serialize, Deserialize)]
struct Split {
    /// Until the choice.
    seats: BTreeMap<u16, Seat>,
    /// Each part's names, joined by slashes.
    parts: Vec<Name>,
    /// Why the directory cannot be split. It completes "it …".
    unfit: Option<String>,
    /// Not once a rename has undone the firing, since the directory may then gain members.
    is_decided: bool,
}

impl Split {
    fn bytes(&self) -> usize {
        let names: usize = self.parts.iter().map(|names| names.len()).sum();
        SPLIT_BYTES + (self.seats.len() + self.parts.len()) * PART_BYTES + names
    }

    fn versions(&self, id: &SplitId) -> Vec<Version> {
        let names = |number| self.parts.get(usize::from(number)).map_or(&[][..], |it| it);
        (0..id.count).map(|number| id.version(number, names(number))).collect()
    }
}

impl Splits {
    pub fn heap_bytes(&self) -> usize {
        self.bytes
    }

    fn edit(&mut self, id: SplitId, change: impl FnOnce(&mut Split)) {
        self.bytes -= self.all.get(&id).map_or(0, Split::bytes);
        let split = self.all.entry(id).or_default();
        change(split);
        self.bytes += split.bytes();
    }

    fn of(dir: DirId) -> (SplitId, impl Fn(&SplitId) -> bool) {
        (SplitId { dir, step: "".into(), count: 0 }, move |id| id.dir == dir)
    }

    /// Follows a rename that has undone the firing of `dir`.
    pub fn reopen(&mut self, dir: DirId) {
        let (first, is_its) = Self::of(dir);
        let splits = self.all.range_mut(first..).take_while(|(id, _)| is_its(id));
        splits.for_each(|(_, split)| split.is_decided = false);
    }

    /// For a directory that has no name left that a part could read.
    pub fn remove(&mut self, dir: DirId) {
        let (first, is_its) = Self::of(dir);
        let ids = self.all.range(first..).map(|(id, _)| id).take_while(|id| is_its(id));
        for id in Vec::from_iter(ids.cloned()) {
            self.bytes -= self.all.remove(&id).map_or(0, |split| split.bytes());
        }
    }
}

impl Shard {
    /// In the order of their names. `None` unless a listed reader's listing would end now, with no error.
    fn members(&self, dir: &Dir) -> Option<Vec<(Name, Entry)>> {
        let rule = self.rules.pipeline.dir_rule(&dir.info.path)?;
        let is_member = |(name, entry): &(Name, Entry)| {
            self.rules.pipeline.counts(rule, &dir.info.path, name)
                && match entry.member() {
                    Some(member) => !member.rare.is_left_out,
                    None => !matches!(rule.commit, DirCommit::Files { .. }),
                }
        };
        let is_whole = dir.info.fired && !dir.info.is_broken();
        is_whole.then(|| dir.entries.iter().filter(is_member).collect())
    }

    pub(super) fn apply_split(&mut self, id: SplitId, op: SplitOp) -> Answer {
        let dir = self.dir(id.dir)?;
        match op {
            _ if self.is_split(&id) => {}
            SplitOp::Sit(number, seat) => {
                self.splits.edit(id, |split| _ = split.seats.insert(number, seat));
                return Ok(Outcome::Done);
            }
            SplitOp::Choose { names, parts } => {
                let has_forgotten = dir.info.forgotten.is_some();
                if let Some(members) = self.members(dir).filter(|it| digest_of(it) == names) {
                    let chosen = share_out(&members, &parts, id.count, has_forgotten)?;
                    self.splits.edit(id.clone(), |split| split.decide(&members, chosen));
                }
            }
        }
        self.answer_split(&id, SplitQuery::State)
    }

    pub fn is_split(&self, id: &SplitId) -> bool {
        self.splits.all.get(id).is_some_and(|split| split.is_decided)
    }

    pub fn answer_split(&self, id: &SplitId, query: SplitQuery) -> Answer {
        let (dir, unknown) = (self.dir(id.dir)?, Split::default());
        let split = self.splits.all.get(id).unwrap_or(&unknown);
        let splitting = match query {
            SplitQuery::State if split.is_decided => Splitting::Done(split.versions(id)),
            SplitQuery::State => match self.members(dir) {
                None => Splitting::Unfired(split.versions(id)),
                Some(members) => Splitting::Due {
                    names: digest_of(&members),
                    members: members.iter().map(|(_, entry)| weigh(entry)).collect(),
                    seats: split.seats.clone(),
                },
            },
            _ if !split.is_decided => return Err(Refusal::Changed),
            _ if let Some(cause) = &split.unfit => return Err(Refusal::Invalid(cause.clone())),
            SplitQuery::Members(number) | SplitQuery::AwaitMembers(number) => {
                let names = split.parts.get(usize::from(number)).ok_or(Refusal::NotFound)?;
                Splitting::Members(
                    id.version(number, names),
                    apart(names).map(Into::into).collect(),
                )
            }
        };
        Ok(Outcome::Splitting(splitting))
    }
}

impl Split {
    /// A directory that has fired again keeps its parts, unless it has gained a member.
    fn decide(&mut self, members: &[(Name, Entry)], chosen: Result<Vec<Name>, String>) {
        let known = BTreeSet::from_iter(self.parts.iter().flat_map(apart));
        if known.is_empty() || members.iter().any(|(name, _)| !known.contains(&name[..])) {
            (self.unfit, self.parts) = (chosen.clone().err(), chosen.unwrap_or_default());
        }
        (self.seats, self.is_decided) = (BTreeMap::new(), true);
    }
}

/// Gives each part's names, or why there can be no split.
fn share_out(
    members: &[(Name, Entry)],
    parts: &[u16],
    count: u16,
    has_forgotten: bool,
) -> Result<Result<Vec<Name>, String>, Refusal> {
    if has_forgotten {
        return Ok(Err("had members freed before it was split".into()));
    } else if members.len() < count.into() {
        return Ok(Err(format!("has {count} parts to fill, and fired with {}", members.len())));
    }
    let mut all = vec![Vec::new(); count.into()];
    for ((name, _), &part) in members.iter().zip(parts) {
        all.get_mut(usize::from(part)).into_iter().for_each(|names| names.push(&name[..]));
    }
    if all.iter().any(Vec::is_empty) || all.iter().map(Vec::len).sum::<usize>() != members.len() {
        return Err(Refusal::Invalid("each member needs a part, and each part a member".into()));
    }
    Ok(Ok(all.iter().map(|names| names.join(&b'/')[..].into()).collect()))
}

fn apart(names: &Name) -> impl Iterator<Item = &[u8]> {
    <[u8]>::split(names, |&byte| byte == b'/')
}

fn digest_of(members: &[(Name, Entry)]) -> u64 {
    digest(0, members.iter().map(|(name, _)| &name[..]))
}

/// A file that is being written again is taken to come out as it was.
fn weigh(entry: &Entry) -> Weight {
    let whole = entry
        .generations()
        .chain(entry.store())
        .find_map(|it| Some((it.state.sum()?.bytes, &it.holders)));
    let (bytes, holders) = whole.map_or((0, &[][..]), |(bytes, holders)| (bytes, holders));
    Weight { bytes, holders: holders.iter().map(|it| it.node()).collect() }
}
