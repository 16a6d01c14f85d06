//! How a generation stands, as one value.
//!
//! "Committed" has exceptions. Code whose decision cannot be undone, because it frees, fires, saves or
//! dispatches, takes [`Commit`] apart with no `..`, and says beside each field that it ignores why it may.
//! A further exception then fails to compile wherever nobody has thought about it.

use crate::{Attempt, Failure, Generation, State, Sum};

/// See [`Generation::standing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GenStanding<'a> {
    Growing,
    Failed(&'a Failure),
    Committed(Commit),
}

/// A generation's commit, with all that makes it worth less than a plain one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commit {
    pub sum: Sum,
    /// Its `keep` rule has dropped its bytes.
    pub is_freed: bool,
    /// Neither a live node nor the overflow holds it. A node may yet bring it back on its disk.
    pub is_lost: bool,
    /// It is an older version, which has come back for this clean retry in place of a failed rewrite.
    pub restored_for: Option<Attempt>,
    /// It was made from a directory that fired short, or from another incomplete file.
    pub is_marked: bool,
    /// It is only what survived of a failed generation, which `weir accept` has committed.
    pub is_cut_short: bool,
    /// Its directory has fired short without it, so listed readers do not see it.
    pub is_left_out: bool,
}

impl Generation {
    /// Whether it has committed and, if so, with which exceptions.
    pub fn standing(&self) -> GenStanding<'_> {
        let (sum, is_freed) = match &self.state {
            State::Growing => return GenStanding::Growing,
            State::Failed(failure) => return GenStanding::Failed(failure),
            State::Committed(sum) => (*sum, false),
            State::Freed(sum) => (*sum, true),
        };
        GenStanding::Committed(Commit {
            sum,
            is_freed,
            is_lost: self.is_lost(),
            restored_for: self.rare.restored_for.as_deref().copied(),
            is_marked: self.rare.incomplete.is_some(),
            is_cut_short: self.is_cut_short(),
            is_left_out: self.rare.is_left_out,
        })
    }
}
