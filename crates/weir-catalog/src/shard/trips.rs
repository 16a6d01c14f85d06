//! What a shard keeps of each entry that it has seen off, in case the other shard loses its arrival.
//!
//! An entry arrives at some version of its target, and a re-formed shard knows which of its versions
//! it has lost. So it can tell an entry that it has forgotten from one that was deleted.

use std::collections::BTreeMap;
use weir_proto::shard_types::{Sighting, Trip};

use serde::{Deserialize, Serialize};

use super::Shard;
use crate::{DirId, Entry, Name, ShardId};
use weir_proto::packed::{Pack, Packed};

/// How many trips are asked about at a time.
const PAGE: usize = 1024;

/// A trip, with the entry as it left and its old place.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub trip: Trip,
    pub dir: DirId,
    pub name: Name,
    pub entry: Entry,
}

impl Pack for Receipt {
    type Form = Self;

    fn pack(&self) -> impl Serialize {
        self
    }

    fn from_form(form: Self) -> Self {
        form
    }
}

/// By inode. Each stays until its target knows nothing of the entry.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Receipts(Packed<Receipt>);

impl Receipts {
    pub fn heap_bytes(&self) -> usize {
        self.0.heap_bytes()
    }

    pub fn add(&mut self, (dir, name): (DirId, Name), entry: Entry, to: ShardId, arrived: &Entry) {
        let generations = entry.generations().map(|it| it.id).collect();
        let (inode, arrived_at, ctime_ns) = (arrived.inode, arrived.version, arrived.meta.ctime_ns);
        let trip = Trip { inode, generations, to, arrived_at, ctime_ns };
        self.0.set(&inode.to_be_bytes(), Some(&Receipt { trip, dir, name, entry }));
    }

    pub fn remove(&mut self, inode: u64) {
        self.0.set(&inode.to_be_bytes(), None);
    }

    /// None once the entry has made a later trip from here.
    pub fn of(&self, trip: &Trip) -> Option<Receipt> {
        self.0.get(&trip.inode.to_be_bytes()).filter(|it| it.trip == *trip)
    }

    pub fn forget(&mut self, trip: &Trip) {
        if self.of(trip).is_some() {
            self.remove(trip.inode);
        }
    }

    /// The next few trips from this inode on, and where to go on.
    pub fn page(&self, from: u64) -> (Vec<Trip>, Option<u64>) {
        let start = from.to_be_bytes();
        let mut trips = self.0.iter_from(&start).map(|(_, it)| it.trip);
        (trips.by_ref().take(PAGE).collect(), trips.next().map(|it| it.inode))
    }

    /// The next page by where each leads.
    pub fn next_trips(&self, cursor: &mut u64) -> BTreeMap<ShardId, Vec<Trip>> {
        let (trips, next) = self.page(*cursor);
        *cursor = next.unwrap_or(0);
        let mut by_target = BTreeMap::<_, Vec<_>>::new();
        trips.into_iter().for_each(|trip| by_target.entry(trip.to).or_default().push(trip));
        by_target
    }
}

impl Shard {
    pub(super) fn sightings(&self, trips: &[Trip]) -> Vec<Sighting> {
        // A folder that came in the lost time may have set the clock past the re-forming's leap.
        let latest = self.dirs.values().map(|dir| dir.version).fold(self.dropped_at, u64::max);
        let is_lost = |at| at > latest || self.lost_versions.iter().any(|lost| lost.contains(&at));
        let sighting = |Trip { inode, generations, to, arrived_at, .. }: &Trip| {
            let forwards = generations.iter().filter_map(|&id| self.transfers.forward_since(id));
            let receipt = self.receipts.0.get(&inode.to_be_bytes());
            Sighting {
                is_listed: self.arrivals.get(*inode).is_some()
                    || generations.iter().any(|&id| self.places.contains(id)),
                left_at: receipt.map(|it| it.trip.arrived_at).or(forwards.map(|it| it.1).max()),
                is_forgotten: *to == self.id && is_lost(*arrived_at),
            }
        };
        trips.iter().map(sighting).collect()
    }
}
