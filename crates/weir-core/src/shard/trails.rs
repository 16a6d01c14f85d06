//! What a shard knows of where generations are, for [`ShardId::mend_trails`].

use std::ops::Bound::{Included, Unbounded};

use serde::{Deserialize, Serialize};

use super::Shard;
use super::places::key;
use crate::output::Output;
use crate::{DirId, Entry, GenId, Generation, Kind, Name, Outcome, ShardId};

/// How many generations are looked at for one answer.
const PAGE: usize = 4096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TrailQuery {
    /// The next of the generations that have come here from another shard, or have left. One stays
    /// among them for as long as it exists, unless it comes home.
    Travellers {
        after: Option<GenId>,
    },
    Of(Vec<GenId>),
    /// The folders and links in the next few directories, but for those that are leaving.
    Names {
        from: Option<DirId>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TrailOp {
    /// Each of these is in that other shard. It counts only if its step here is still the same.
    Redirect(Vec<(GenId, Option<Step>, ShardId)>),
    /// All that the re-forming at this time has broken is mended.
    Mended(i64),
    /// Another shard has a name for this too. It counts only if the entry is still the same.
    Unname(Named),
}

/// The answer to a [`TrailQuery`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trails {
    pub reformed_ns: Option<i64>,
    pub needs_mending: bool,
    pub steps: Vec<(GenId, Option<Step>)>,
    /// Where to go on, unless there are no more.
    pub next: Option<GenId>,
    /// The same two for [`TrailQuery::Names`].
    pub names: Vec<Named>,
    pub next_dir: Option<DirId>,
    /// For each step of [`TrailQuery::Of`], all the generations of the entry that lists it.
    pub entries: Vec<Vec<GenId>>,
}

/// The entry of a folder or link, which has no generation to be followed by.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Named {
    pub inode: u64,
    pub version: u64,
    pub dir: DirId,
    pub name: Name,
}

/// One shard's part of a generation's trail.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Listed(Listing),
    Leaving,
    /// With this shard's version when it left.
    Forward(ShardId, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// Its entry's.
    pub version: u64,
    /// Whether it is what the readers of a name get.
    pub is_current: bool,
    pub is_committed: bool,
    /// Whether its entry has no other. Stored redirects are compared by it.
    pub is_alone: bool,
}

impl Shard {
    /// Whether it may have forgotten a rename that another shard remembers.
    pub(super) fn needs_mending(&self) -> bool {
        self.reformed_ns != self.mended_ns
    }

    pub fn trails(&self, query: &TrailQuery) -> Outcome {
        let (ids, next) = match query {
            TrailQuery::Travellers { after } => self.travellers(*after),
            TrailQuery::Of(ids) => (ids.clone(), None),
            TrailQuery::Names { .. } => Default::default(),
        };
        let (names, next_dir) = match query {
            TrailQuery::Names { from } => self.names(*from),
            _ => Default::default(),
        };
        let entry_of = |&id: &GenId| match self.place(id) {
            Some((_, _, entry)) => entry.generations().map(|it| it.id).collect(),
            None => Vec::new(),
        };
        let entries = match query {
            TrailQuery::Of(ids) => ids.iter().map(entry_of).collect(),
            _ => Vec::new(),
        };
        let steps = ids.into_iter().map(|id| (id, self.step(id))).collect();
        let (reformed_ns, needs_mending) = (self.reformed_ns, self.needs_mending());
        Outcome::Trails(Trails {
            reformed_ns,
            needs_mending,
            steps,
            next,
            names,
            next_dir,
            entries,
        })
    }

    fn travellers(&self, after: Option<GenId>) -> (Vec<GenId>, Option<GenId>) {
        let is_new = |id: &GenId| after.is_none_or(|after| key(after) < key(*id));
        let first = after.map(key).unwrap_or_default();
        let mut ids = Vec::from_iter(self.places.ids_from(&first).filter(is_new).take(PAGE));
        ids.extend(self.transfers.forwarded().filter(is_new));
        ids.sort_unstable_by_key(|&id| key(id));
        ids.truncate(PAGE);
        let next = ids.get(PAGE - 1).copied();
        ids.retain(|&id| id.shard() != self.id || !self.places.contains(id));
        (ids, next)
    }

    fn names(&self, from: Option<DirId>) -> (Vec<Named>, Option<DirId>) {
        let (mut names, mut looked_at) = (Vec::new(), 0);
        for (&dir, it) in self.dirs.range((from.map_or(Unbounded, Included), Unbounded)) {
            if looked_at >= PAGE {
                return (names, Some(dir));
            }
            looked_at += 1 + it.entries.len();
            for (name, Entry { inode, version, kind, .. }) in it.entries.whole().iter() {
                if !matches!(kind, Kind::File(_)) && !self.is_leaving(dir, &name) {
                    names.push(Named { inode, version, dir, name });
                }
            }
        }
        (names, None)
    }

    fn step(&self, id: GenId) -> Option<Step> {
        let Some((dir, name, entry)) = self.place(id) else {
            return self.transfers.forward_since(id).map(|(to, since)| Step::Forward(to, since));
        };
        let listing = Listing {
            version: entry.version,
            is_current: dir != self.nameless() && entry.file()?.current.id == id,
            is_committed: entry.generation(id)?.state.sum().is_some(),
            is_alone: entry.generations().count() == 1,
        };
        Some(if self.is_leaving(dir, &name) { Step::Leaving } else { Step::Listed(listing) })
    }

    pub(super) fn apply_trail(&mut self, op: TrailOp, output: &mut Output) {
        match op {
            TrailOp::Redirect(all) => {
                for (id, seen, to) in all {
                    if self.step(id) == seen {
                        self.redirect(id, to, output);
                    }
                }
            }
            TrailOp::Mended(reformed_ns) if self.reformed_ns == Some(reformed_ns) => {
                self.mended_ns = self.reformed_ns
            }
            TrailOp::Mended(_) => {}
            TrailOp::Unname(Named { version, dir, name, .. }) => {
                if self.entry(dir, &name).is_ok_and(|entry| entry.version == version) {
                    self.put(dir, &name, None, output);
                }
            }
        }
    }

    /// Takes away its name, if it has one, and releases nothing: its holders are to follow it.
    fn redirect(&mut self, id: GenId, to: ShardId, output: &mut Output) {
        let mut ids = vec![id];
        if let Some((dir, name, entry)) = self.place(id) {
            self.put(dir, &name, None, output);
            for Generation { id, holders, .. } in entry.generations() {
                output.moved.extend(holders.iter().map(|holder| (holder.node(), *id)));
                ids.push(*id);
            }
        }
        self.transfers.lead_on(ids, to, output.version);
    }
}
