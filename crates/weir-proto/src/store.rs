//! What the catalog shows of a store, and what can be asked of one. `shard/stores` has the decisions.
//!
//! A store lives in its parent's shard, with all its folders. Its entry there has a [stand-in](Entry::store), so it is
//! counted, left out, matched and freed by the code that does so for files.

use serde::{Deserialize, Serialize};

use crate::{
    Attempt, Author, DirId, DirInfo, Entry, GenId, Generation, MadeFrom, Mark, Meta, Name, State,
};

/// What each folder of a store says of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InStore {
    pub top: DirId,
    /// The store's version whose names this folder has, or 0 if it has changed since a commit. So one view says
    /// whether it goes with another, however far either trails.
    pub version: u64,
    /// Only the top has it.
    pub head: Option<Box<Head>>,
}

/// How a store stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Its stand-in's. Only its rule's `writer` gives it another.
    pub id: GenId,
    pub state: State,
    /// Until the commit: the task that has failed it, or else the last to begin changing it.
    pub author: Option<Attempt>,
    /// Its last committed version, or 0.
    pub version: u64,
    /// Whoever looks into it takes this on.
    pub incomplete: Option<Mark>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoreOp {
    /// All of a `mkdir` that makes a store, or a folder in one. Answered with the entry.
    Mkdir(NewStoreFolder),
    /// Makes a store of the folder under this name, which is about to be moved to a store's path. Refused with
    /// [`Refusal::CrossShard`](crate::Refusal::CrossShard) unless all of it is in this shard.
    Adopt { dir: DirId, name: Name, top: DirId, id: GenId, author: Option<Attempt> },
    /// Comes before a task's first change. `seen` is the version that it has read. Answered with the entry.
    Begin { top: DirId, by: Attempt, id: GenId, seen: Option<u64> },
    /// The task has exited 0, so the store commits with its last file. One that has no file of this task's yet to
    /// commit would do so at once. If that is `too_soon`, nothing is done, and the answer is `Settled(false)`.
    Seal { top: DirId, by: Attempt, too_soon: bool, made_from: Vec<MadeFrom>, mark: Option<Mark> },
    /// With no task, it is about to lose a name that no version answers for.
    Fail { top: DirId, by: Option<Attempt>, cause: String },
    /// Puts the last version back in place of a failed one, and answers with the entry. A `retry` takes back only its
    /// earlier attempts' work, and has then begun the next version. It removes a store that had no last version.
    Restore { top: DirId, retry: Option<(Attempt, GenId)> },
    /// Commits it as it is.
    Accept { top: DirId },
    /// This version has been saved under this path, or has been overtaken there.
    Saved { top: DirId, version: u64, path: Name, save_to: String },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NewStoreFolder {
    pub dir: DirId,
    pub name: Name,
    pub meta: Meta,
    pub child: DirId,
    /// See [`DirInfo`] for this and the next.
    pub made_at: u64,
    pub maker: Option<Attempt>,
    /// For the stand-in, if it is a store itself.
    pub id: GenId,
}

/// A version of a store that is owed to `save_to`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwedStore {
    pub top: DirId,
    pub version: u64,
    pub path: Name,
    /// Whether the store is still there. One that is goes before any that has left the path.
    pub is_in_place: bool,
    pub mark: Option<Mark>,
}

/// The names in one folder of an [`OwedStore`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StorePage {
    pub dir: DirId,
    /// From the store's top.
    pub folder: Name,
    pub entries: Vec<(Name, Entry)>,
}

impl StorePage {
    /// In the pages of one answer. Fewer mean that there are no more.
    pub const MOST_NAMES: usize = 2048;
}

impl Entry {
    /// The stand-in of the store that this name stands for, if it is one.
    pub fn store(&self) -> Option<&Generation> {
        self.store.as_deref()
    }

    /// What a directory's rule counts of this name: a file's current generation, or a store's stand-in.
    pub fn member(&self) -> Option<&Generation> {
        self.file().map(|file| &file.current).or(self.store())
    }

    /// An entry is encoded as a list that may stop early, so one with a store needs a `maker` too.
    pub fn with_store(self, whole: Generation) -> Self {
        Self { maker: Some(Box::default()), store: Some(Box::new(whole)), ..self }
    }
}

impl DirInfo {
    pub fn store(&self) -> Option<&InStore> {
        self.times.lineage.store.as_deref()
    }

    /// If it is the top of a store.
    pub fn head(&self) -> Option<&Head> {
        self.store()?.head.as_deref()
    }
}

impl Head {
    /// Whether no task of its rule's `writer` has touched it yet. Anybody may prepare it until then.
    pub fn is_unclaimed(&self) -> bool {
        self.state == State::Growing && self.author.is_none() && self.version == 0
    }
}

impl Generation {
    /// The task that is writing it, or was when it failed.
    pub fn task(&self) -> Option<Attempt> {
        if let Some(Author::Task(task)) = self.author { Some(task) } else { None }
    }
}
