//! What a shard knows of where generations are, for [`mend_trails`](super::mend_trails).

use std::ops::Bound::{Included, Unbounded};
use weir_proto::shard_types::{Folder, Listing, Named, Step, TrailOp, TrailQuery, Trails};

use super::Shard;
use super::places::key;
use crate::{DirId, Entry, GenId, Generation, Incarnation, Kind, Outcome, Refusal, ShardId};
use weir_proto::output::Output;

/// How many generations are looked at for one answer.
const PAGE: usize = 4096;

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
