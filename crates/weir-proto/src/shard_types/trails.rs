//! The types of a shard's `trails`, as requests name them.

use super::Sighting;
use super::Trip;
use crate::DirId;
use crate::GenId;
use crate::Name;
use crate::ShardId;
use serde::Deserialize;
use serde::Serialize;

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
    pub fn to_forget(&self, trips: Vec<Trip>) -> Option<TrailOp> {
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
