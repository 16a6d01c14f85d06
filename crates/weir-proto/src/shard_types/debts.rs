//! The types of a shard's `debts`, as requests name them.

use super::Action;
use super::Departure;
use super::Errand;
use super::ErrandId;
use super::FolderReview;
use super::Gone;
use super::file_subject;
use crate::Attempt;
use crate::DirId;
use crate::Fingerprint;
use crate::GenId;
use crate::Generation;
use crate::Incarnation;
use crate::Meta;
use crate::Name;
use crate::OwedStore;
use crate::ShardOp;
use serde::Deserialize;
use serde::Serialize;
use std::collections::BTreeSet;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SavingOp {
    /// Answered with [`Outcome::Numbers`]: one that is greater than all before.
    TakeNumber,
    /// Gives its number to a directory that no name leads to yet.
    Number {
        dir: DirId,
        number: u64,
    },
    /// Runs the second half of a `mkdir`, and adds the errand if that succeeds.
    Link(Box<(ShardOp, Errand)>),
    Add(Vec<Errand>),
    /// In logs before edition 5: what is saved at this new folder's path is an earlier version.
    MakeSure {
        path: Name,
        number: u64,
    },
    /// What a round has done. A file counts only if its entry still has that version.
    Report {
        save_to: String,
        saved: Vec<(GenId, u64)>,
        done: Vec<ErrandId>,
        /// Errands that are over too, though they found no copy to carry.
        #[serde(default, deserialize_with = "crate::added")]
        missed: Vec<ErrandId>,
        /// Those of the `saved`, in their order.
        #[serde(default, deserialize_with = "crate::added")]
        fingerprints: Vec<Fingerprint>,
    },
    /// It counts only as the next review. Names are given by their digests.
    Review {
        id: ErrandId,
        seen: FolderReview,
        listed: Vec<u64>,
        joined: Vec<u64>,
    },
    /// Something newer is saved at this unreadable file's path, so it is to be saved aside.
    Overtake(GenId),
    /// Its own writer has taken it from this path, so it is not owed there.
    Forgive(GenId, Name),
    /// The files at or below this path were known to be lost when they were deleted, so nobody is to
    /// wait for them. They count as overtaken.
    Excuse(Name),
    /// The operator gives up the deleted files at or below this path that have no holder. Answered
    /// with [`Outcome::Cleared`].
    GiveUp(Name),
    /// This folder exists.
    Reached {
        save_to: String,
        site: Site,
    },
    /// A directory is about to leave a saved name in `dir`. See [`DirInfo::floor`](crate::DirInfo::floor).
    RaiseFloor {
        dir: DirId,
        number: u64,
    },
    /// These are kept behind their edits, and are about to be taken along to saved names that they never had.
    Withhold(Vec<GenId>),
    /// In logs before edition 5, as are the next two: a task is deleting these from saved folders.
    Thin(Attempt, Vec<Gone>),
    /// That task has succeeded, and has changed these folders in place, each by deleting this name.
    EndThinning {
        by: Attempt,
        is_retry: bool,
        edited: Vec<(Name, Gone)>,
    },
    /// This new folder's maker is moving a name into it. The `key` joins those of [`SavingQuery::Earlier`].
    Bring {
        path: Name,
        number: u64,
        key: u64,
    },
    /// One of the sender's tasks or processes is about to remove names from the store at `path`.
    BeginRemovals {
        remover: u64,
        path: Name,
        store: DirId,
    },
    /// The errands for all that it has removed are logged.
    EndRemovals {
        remover: u64,
    },
    /// This store is about to leave its path with names that have these digests, among others.
    /// They are kept while it is [unsure](SavingQuery::Unsure).
    LastNames {
        store: DirId,
        keys: Vec<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SavingQuery {
    /// For the [`ERRANDS_SHARD`], whose leader it tells that there is work.
    Call,
    /// Answered with [`Outcome::Debts`].
    Debts { save_to: String },
    /// Answered with [`Outcome::Numbers`]: the digests of the names that a new folder found saved.
    Earlier(ErrandId),
    /// Answered with [`Outcome::Unsaved`].
    Unsaved { top: Name },
    /// Answered with [`Outcome::Debts`], which has only the first withdrawal with each
    /// [`Errand::subject`].
    Withdrawals { save_to: String, subjects: BTreeSet<u64> },
    /// Answered with [`Outcome::Debts`]. Its errands are not logged: they would save the links and empty
    /// folders that this attempt and the earlier ones of its task have left.
    LeftBy(Attempt),
    /// Answered with [`Outcome::Doubtful`].
    Doubtful {
        top: Name,
        /// The version of the roster at which the asker joined.
        started_at: u64,
    },
    /// Answered with [`Outcome::Debts`]. Its errands are not logged: each has, in [`Errand::unless_failed`], an
    /// attempt that has made a link or an empty folder under a saved name.
    LeafMakers,
    /// Answered with [`Outcome::Debts`]. Its errands are an [`Action::Mirror`] for each store at or below `top` that
    /// is owed one, or would be if a remover other than `own` were lost.
    Unsure { top: Name, own: Option<(Incarnation, u64)> },
    /// Answered with [`Outcome::Numbers`]: all from [`SavingOp::LastNames`].
    LastNames(DirId),
    /// Answered with [`Outcome::Pages`]: the next names of an [`OwedStore`], from its `first` folder on, and there
    /// `after` a name. There is no page if that version is no longer kept.
    Store { top: DirId, version: u64, first: usize, after: Option<Name> },
}

/// The first of a shard's debts to one folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Debts {
    pub files: Vec<OwedFile>,
    pub errands: Vec<(ErrandId, Errand)>,
    /// The copies in this folder from which renamed files are yet to be saved, to any folder.
    pub departures: Vec<Departure>,
    /// The renamed files that are yet to be carried to other folders, by their new paths.
    pub arrivals: Vec<(Name, Rank)>,
    pub rules_version: u64,
    /// Some of this rank or above are left out.
    pub horizon: Option<Rank>,
    /// Whether a directory's rename is half done, which may bring more.
    pub has_moves: bool,
    /// From [`SavingOp::Reached`].
    pub site: Option<Site>,
    #[serde(default)]
    pub stores: Vec<OwedStore>,
}

/// Where a `save_to` folder was found.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    pub mount_point: String,
    /// Of the folder, and then of those above it on its file system, but for `/`.
    pub inodes: Vec<(String, u64)>,
}

/// A debt's directory's number, and then its time there: the version at which a file left or came, with
/// a new folder before all and a file that is still there after all. At one path, a lower rank goes first.
pub type Rank = (u64, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwedFile {
    pub path: Name,
    pub number: u64,
    /// The version at which it left that path, unless it is still there.
    pub left_at: Option<u64>,
    pub is_overtaken: bool,
    pub dir: DirId,
    pub inode: u64,
    /// Its entry's.
    pub version: u64,
    pub meta: Meta,
    pub generation: Generation,
}

/// What a shard has yet to save at or below a path.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsaved {
    /// Whether there is a file with a holder, an errand, or a store from which names are being removed.
    pub is_owed: bool,
    /// A file that has no holder, and whether it has been deleted.
    pub lost: Option<(Name, bool)>,
    /// The renames of directories that are half done, anywhere.
    pub moves: Vec<(DirId, Name)>,
    /// The version at which a rename last brought a debt.
    pub arrived_at: u64,
}

impl OwedFile {
    /// See [`Errand::subject`].
    pub fn subject(&self) -> u64 {
        file_subject(&self.path)
    }

    pub fn rank(&self) -> Rank {
        (self.number, self.left_at.unwrap_or(u64::MAX))
    }
}

impl Errand {
    pub fn rank(&self) -> Rank {
        match self.action {
            Action::NewFolder(_) | Action::ReplaceFolder { .. } => (self.number, 0),
            Action::Carry { arrived_at, .. } => (self.number, arrived_at),
            // These may have to wait for any other debt.
            _ if self.is_withdrawal() => (u64::MAX, 0),
            _ => (self.number, self.at.unwrap_or(u64::MAX - 1)),
        }
    }
}
