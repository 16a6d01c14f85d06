//! What few generations have. It takes no memory and no time to encode until something in it is set.

use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::{Former, Generation, OwedAt, Stowed, Touch};
use crate::{Attempt, GenId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpecialCases {
    /// The generations that hard links have made of the same bytes. Some may be gone.
    pub twins: Vec<GenId>,
    /// The other tasks that have written to it. The commit forgets these.
    pub joiners: Vec<Attempt>,
    /// Under `any_version`, what was committed at the path that its `until` names before it got its own
    /// name. Those cannot have been made from it.
    pub outdated: Vec<GenId>,
    /// Set while it is owed to `save_to` under a path that it has left.
    pub owed_at: Option<Box<OwedAt>>,
    /// Set while it is kept only in case a later generation fails.
    pub former: Option<Box<Former>>,
    /// The committed generations that a rename has brought to this name, beside
    /// [`File::previous`](crate::File::previous). They too are kept until a commit, and only a current one has any.
    pub brought: Vec<Generation>,
    /// The unfinished generations between [`File::previous`](crate::File::previous) and this one, oldest first. One that
    /// commits becomes the previous. Only a current one has any, and only until its commit.
    pub behind: Vec<Generation>,
    /// It is older than its `any_version`, so [`Self::outdated`] may lack something.
    pub predates_keep: bool,
    /// For a freed file that new rules send elsewhere, a digest of the folder that has its copy. Otherwise 0.
    pub left_in: u32,
    /// It is unfinished, and has had another name.
    pub has_moved: bool,
    /// Set while a task that has given it another time has yet to succeed.
    pub touch: Option<Box<Touch>>,
    /// The size of the copy that it starts as, which it is shown with before it is filled. Its commit, or
    /// [a cut](crate::ShardOp::Cut), makes this 0.
    pub start_bytes: u64,
    /// The digests of the first few paths with listed readers that it has left since its commit.
    pub past_paths: Vec<u64>,
    /// Set if it was made from a directory that fired short, or from a file that was cut short.
    pub incomplete: Option<crate::Mark>,
    /// Its directory has fired short without this name. It does not count there, and listed readers do
    /// not see it. Only a current one's means anything.
    pub is_left_out: bool,
    /// The clean retry for which it has come back in place of a failed rewrite.
    pub restored_for: Option<Box<Attempt>>,
    /// Its copy in the overflow. A committed one then has no holders.
    pub stowed: Option<Box<Stowed>>,
}

static NONE: LazyLock<SpecialCases> = LazyLock::new(SpecialCases::default);

/// A box that is made when it is first changed, and reads as the defaults until then.
#[derive(Clone, Debug, Default, Eq, Serialize, Deserialize)]
pub struct Rare(Option<Box<SpecialCases>>);

impl Rare {
    /// For changes that leave the defaults as they are, and so need no box.
    pub fn if_any_mut(&mut self) -> Option<&mut SpecialCases> {
        self.0.as_deref_mut()
    }
}

impl From<SpecialCases> for Rare {
    fn from(cases: SpecialCases) -> Self {
        Self((cases != *NONE).then(|| cases.into()))
    }
}

impl Deref for Rare {
    type Target = SpecialCases;

    fn deref(&self) -> &SpecialCases {
        self.0.as_deref().unwrap_or_else(|| &NONE)
    }
}

impl DerefMut for Rare {
    fn deref_mut(&mut self) -> &mut SpecialCases {
        self.0.get_or_insert_default()
    }
}

/// A box of defaults is as good as none.
impl PartialEq for Rare {
    fn eq(&self, other: &Self) -> bool {
        self.0.is_none() && other.0.is_none() || **self == **other
    }
}
