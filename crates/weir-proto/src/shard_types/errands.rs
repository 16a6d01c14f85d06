//! The types of a shard's `errands`, as requests name them.

use super::Since;
use crate::Attempt;
use crate::DirId;
use crate::GenId;
use crate::Name;
use crate::Rank;
use crate::Sum;
use crate::digest;
use serde::Deserialize;
use serde::Serialize;
use weir_rules::Pipeline;

/// Something to do at `path` in a `save_to` folder.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Errand {
    pub path: Name,
    /// The shard fills this in, by its rules.
    pub save_to: String,
    pub action: Action,
    /// The [`DirInfo::number`] of the directory that it is in, or that it is about.
    #[serde(default, deserialize_with = "crate::added")]
    pub number: u64,
    /// It is void while the task with this number runs, which brings its own once it succeeds.
    #[serde(default, deserialize_with = "crate::added")]
    pub unless_running: Option<u64>,
    /// A version of its directory's shard at which its link was there, or its name was gone.
    #[serde(default, deserialize_with = "crate::added")]
    pub at: Option<u64>,
    /// It is void unless the mount has this name.
    #[serde(default, deserialize_with = "crate::added")]
    pub only_with: Option<Name>,
    /// It is void if this task has failed, whose retry brings its own.
    #[serde(default, deserialize_with = "crate::added")]
    pub unless_failed: Option<Attempt>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    MakeFolder,
    MakeLink {
        target: Name,
    },
    /// In logs of edition 1, as is `ReplaceFolder`.
    WithdrawFile {
        bytes: u64,
        mtime_ns: i64,
    },
    /// Removes a folder that is empty, unless the mount has that name again.
    WithdrawFolder,
    WithdrawLink {
        target: Name,
    },
    ReplaceFolder {
        if_it_has: Vec<Name>,
        earlier: Vec<GenId>,
        at_ns: i64,
        stays: Vec<Name>,
        is_alone: bool,
    },
    /// Its writer has deleted or renamed this file.
    Withdraw {
        generation: GenId,
        sum: Sum,
    },
    /// This name has been removed from a store.
    SetAside,
    /// A freed file has been renamed, so its copy is all that there is to save.
    Carry {
        from: Departure,
        sum: Sum,
        /// The version at which it came.
        arrived_at: u64,
        /// The directory that it came to.
        #[serde(default, deserialize_with = "crate::added")]
        dir: Option<DirId>,
        #[serde(default, deserialize_with = "crate::added")]
        is_cut_short: bool,
        /// These two and the sum make up its [`Likeness`](crate::Likeness).
        #[serde(default, deserialize_with = "crate::added")]
        digest: Option<u64>,
        #[serde(default, deserialize_with = "crate::added")]
        mtime_ns: Option<i64>,
        #[serde(default, deserialize_with = "crate::added")]
        incomplete: Option<crate::Mark>,
    },
    /// A store, or a folder in one, has come to this path. What is saved there is set aside just before
    /// the first of its names is saved.
    NewFolder(NewFolder),
    /// A freed file has left this path for one that no rule saves, so its copy must never be overwritten.
    Protect,
    /// Sets aside all in a store's copy that the mount lacks, if `store` is still at this path.
    Mirror {
        store: DirId,
    },
}

/// Where a freed file was before its rename, and so where its only copy is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Departure {
    pub path: Name,
    pub save_to: String,
    /// The debts at that path that came after it have higher ones.
    pub rank: Rank,
    /// Names the place to which the copy is moved if one of those needs its path first.
    pub at_ns: i64,
    /// An [`Action::Protect`] sees to that, and the path may have another file's copy by now.
    #[serde(default, deserialize_with = "crate::added")]
    pub is_protected: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NewFolder {
    /// This and the next are of logs before edition 5, where a new folder might join what was saved.
    pub maker: Option<Attempt>,
    pub is_sure: bool,
    /// New rules send it to a folder that may have this very version.
    pub is_resent: bool,
    pub seen: FolderReview,
}

/// What the saver has learned of a new folder. All but the first two are of logs before edition 5.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FolderReview {
    /// Counts its reviews. The first has found something saved there, before any of its own names was.
    pub reviews: u32,
    /// Names the place where an earlier version is set aside.
    pub at_ns: i64,
    pub is_moving: bool,
    /// Whether any of its names may have been saved.
    pub has_joined: bool,
    pub first: Option<u64>,
    pub has_two_files: bool,
    pub has_taken_name: bool,
}

pub type ErrandId = (u64, u32);

impl Errand {
    pub fn new(path: Name, number: u64, action: Action) -> Self {
        Self {
            path,
            save_to: String::new(),
            action,
            number,
            unless_running: None,
            at: None,
            only_with: None,
            unless_failed: None,
        }
    }

    /// The folder in which it is to be done. Before edition 4, a product's rule had to match its own name.
    pub fn target<'a>(&self, rules: &'a Pipeline, following: &crate::Following) -> Option<&'a str> {
        match self.action {
            Action::NewFolder(_) if following.is(Since::TreesHaveProducts) => {
                rules.product_saved_to(&self.path)
            }
            Action::Mirror { .. } => rules.product_saved_to(&self.path),
            _ => rules.save_to(&self.path),
        }
    }

    /// Names its path, and which kind of thing it makes or withdraws there.
    pub fn subject(&self) -> Option<u64> {
        let kind = match self.action {
            Action::Carry { .. } | Action::Withdraw { .. } => {
                return Some(file_subject(&self.path));
            }
            Action::MakeLink { .. } | Action::WithdrawLink { .. } => 1,
            Action::MakeFolder | Action::WithdrawFolder => 2,
            _ => return None,
        };
        Some(digest(kind, [&self.path[..]]))
    }

    pub fn is_withdrawal(&self) -> bool {
        use Action::{Mirror, Withdraw, WithdrawFolder, WithdrawLink};
        matches!(
            self.action,
            Withdraw { .. } | WithdrawFolder | WithdrawLink { .. } | Mirror { .. }
        )
    }

    /// Whether `save_to` is behind until it is run.
    pub fn is_owed(&self) -> bool {
        match self.action {
            Action::NewFolder(folder) => folder.is_sure && folder.seen.has_joined,
            _ => true,
        }
    }

    /// Whether it is a new folder that has been listed, and so needs nothing until more comes.
    pub fn is_dormant(&self) -> bool {
        !self.is_owed() && matches!(self.action, Action::NewFolder(it) if it.seen.reviews > 0)
    }
}

pub fn file_subject(path: &Name) -> u64 {
    digest(0, [&path[..]])
}
