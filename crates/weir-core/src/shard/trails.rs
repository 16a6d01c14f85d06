//! What a shard knows of where generations are, for [`mend_trails`](super::mend_trails).

use std::ops::Bound::{Included, Unbounded};

use serde::{Deserialize, Serialize};

use super::Shard;
use super::places::key;
use super::trips::{Sighting, Trip};
use crate::output::Output;
use crate::{DirId, Entry, GenId, Generation, Incarnation, Kind, Name, Outcome, Refusal, ShardId};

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
    /// The next of the renames out of this shard, by inode.
    Trips {
        from: u64,
    },
    Seek(Vec<Trip>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TrailOp {
    /// Each of these is in that other shard. It counts only if its step here is still the same.
    Redirect(Vec<(GenId, Option<Step>, ShardId)>),
    /// All that the re-forming at this time has broken is mended.
    Mended(i64),
    /// Another shard has a name for this too. It counts only if the entry is still the same.
    Unname(Named),
    /// Each of these has gone, or has a name elsewhere.
    Forget(Vec<Trip>),
    /// Each of these has no name, since its target has forgotten it.
    TakeBack(Vec<Trip>),
    /// This folder has no name, since its parent has forgotten it.
    Adopt { dir: DirId, name: Name, child: DirId },
    /// This folder has only a name. It is made again, as one that has lost members, if its shard may have
    /// forgotten it and its rule could not tell. From [`Level::SETTLED`](crate::Level::SETTLED) on.
    Revive { dir: DirId, path: Name },
}

/// The answer to a [`TrailQuery`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    /// The directories that [`TrailQuery::Names`] has looked at, and all that they name.
    pub folders: Vec<Folder>,
    pub children: Vec<DirId>,
    pub trips: Vec<Trip>,
    pub next_inode: Option<u64>,
    /// One for each trip of [`TrailQuery::Seek`].
    pub sightings: Vec<Sighting>,
    /// Of its open transfers.
    pub oldest_open: Option<u64>,
    pub newest_open: Option<u64>,
}

impl Trails {
    /// What the source of `trips` is to do about this answer from their target.
    pub(crate) fn to_forget(&self, trips: Vec<Trip>) -> Option<TrailOp> {
        let gone = trips.into_iter().zip(&self.sightings).filter(|it| *it.1 == Sighting::default());
        let gone = Vec::from_iter(gone.map(|(trip, _)| trip));
        (!gone.is_empty()).then_some(TrailOp::Forget(gone))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Folder {
    pub id: DirId,
    pub path: Name,
    pub placed_at: Option<u64>,
    pub is_empty: bool,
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
        let steps = |ids: &[GenId]| ids.iter().map(|&id| (id, self.step(id))).collect();
        let entry_of = |&id: &GenId| match self.place(id) {
            Some((_, _, entry)) => entry.generations().map(|it| it.id).collect(),
            None => Vec::new(),
        };
        let open = || self.transfers.open().map(|it| it.id);
        let mut it = Trails {
            reformed_ns: self.reformed_ns,
            needs_mending: self.needs_mending(),
            oldest_open: open().min(),
            newest_open: open().max(),
            ..Trails::default()
        };
        match query {
            TrailQuery::Travellers { after } => {
                let (ids, next) = self.travellers(*after);
                (it.steps, it.next) = (steps(&ids), next);
            }
            TrailQuery::Of(ids) => {
                (it.steps, it.entries) = (steps(ids), ids.iter().map(entry_of).collect())
            }
            TrailQuery::Names { from } => self.names(*from, &mut it),
            TrailQuery::Trips { from } => (it.trips, it.next_inode) = self.receipts.page(*from),
            TrailQuery::Seek(trips) => it.sightings = self.sightings(trips),
        }
        Outcome::Trails(it.into())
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

    fn names(&self, from: Option<DirId>, page: &mut Trails) {
        let mut looked_at = 0;
        for (&dir, it) in self.dirs.range((from.map_or(Unbounded, Included), Unbounded)) {
            if looked_at >= PAGE {
                return page.next_dir = Some(dir);
            }
            looked_at += 1 + it.entries.len();
            page.folders.extend(it.info.exists.then(|| Folder {
                id: dir,
                path: it.info.path.clone(),
                placed_at: self.moves.placed_at.get(&dir).copied(),
                is_empty: it.entries.is_empty(),
            }));
            for (name, Entry { inode, version, kind, .. }) in it.entries.whole().iter() {
                if let Kind::Dir(child) = kind {
                    page.children.push(child);
                }
                if !matches!(kind, Kind::File(_)) && !self.is_leaving(dir, &name) {
                    page.names.push(Named { inode, version, dir, name });
                }
            }
        }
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

    pub(super) fn apply_trail(
        &mut self,
        sender: Option<Incarnation>,
        op: TrailOp,
        output: &mut Output,
    ) -> Result<(), Refusal> {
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
            TrailOp::Forget(trips) => trips.iter().for_each(|trip| self.receipts.forget(trip)),
            TrailOp::TakeBack(trips) => {
                let mender = sender.ok_or(Refusal::Retired)?;
                trips.iter().for_each(|trip| self.take_back(mender, trip, output))
            }
            TrailOp::Adopt { dir, name, child } => self.adopt(dir, name, child, output)?,
            TrailOp::Revive { dir, path } => self.revive(dir, path)?,
        }
        Ok(())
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
