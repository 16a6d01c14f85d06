//! Which version of a file under `keep = { until = … }` another file was made from.

use serde::{Deserialize, Serialize};

use crate::{GenId, Name, digest};

/// The most that a generation passes on to what is made from it.
pub const MOST_MADE_FROM: usize = 16;
/// The most that it records of the files that are kept until its own commit.
pub const MOST_OWN_INPUTS: usize = 4096;

/// Three digests, none of which is 0. They sort by the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MadeFrom {
    /// Of the path that the input is kept until.
    pub until: u32,
    /// Of its own path, or 0 for any.
    path: u32,
    /// Of its generation, or 0 for none that is still there.
    version: u32,
}

impl MadeFrom {
    pub fn new(until: &[u8], path: &[u8], version: Option<GenId>) -> Self {
        let of_id = |id: GenId| [id.home.0, id.serial].map(u64::to_le_bytes).concat();
        let version = version.map_or(0, |id| Self::key(&of_id(id)));
        Self { until: Self::key(until), path: Self::key(path), version }
    }

    /// For a file that may be made from any version of any input, and so frees none.
    pub fn unknown(until: u32) -> Self {
        Self { until, path: 0, version: 0 }
    }

    pub fn key(bytes: &[u8]) -> u32 {
        (digest(0, [bytes]) as u32).max(1)
    }

    /// The same for all versions of one input, and less than any.
    pub fn input(self) -> Self {
        Self { version: 0, ..self }
    }

    /// Whether what is made from `all`, which is sorted, was made from another version of this input,
    /// and not from this.
    pub fn is_missed_by(self, all: &[Self]) -> bool {
        let has = |input: Self| {
            all.get(all.partition_point(|&it| it < input)).is_some_and(|it| it.input() == input)
        };
        (has(self.input()) || has(Self::unknown(self.until))) && all.binary_search(&self).is_err()
    }
}

/// What an output's tasks have opened of the kept files.
#[derive(Default)]
pub struct Inputs {
    /// Those that are kept until it commits, each with the versions that it may free.
    pub opened: Vec<(Name, Vec<GenId>)>,
    pub made_from: Vec<MadeFrom>,
    /// As many as can be passed on of those that were opened last before it was written, latest first.
    pub latest: Vec<MadeFrom>,
    /// Some are missing from `opened`.
    pub has_forgotten: bool,
}
