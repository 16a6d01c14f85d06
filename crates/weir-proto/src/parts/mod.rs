//! `weir work --parts`: a directory's members are shared among several matches of one step.
//!
//! The parts are matches as soon as their directory exists, so their attempts are already waiting on their
//! workers when it fires. Each tells the directory's shard of its [`Seat`]. The scout then [`choose`]s which
//! members go to which part, and the shard logs that *split*. The step's queue knows nothing of members.

mod choose;
mod crew;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_rules::{Pattern, PatternError};

pub use self::choose::choose;
pub use self::crew::Crew;
use crate::{DirId, Name, NodeId, Version, digest};

/// The most parts that a directory can have.
pub const MOST_PARTS: u16 = 4096;
/// No path or pattern has this in it, so what follows it can be no name.
const SEPARATOR: &str = "//";

/// What a step's workers work on. Its queue and its claims have it as one text.
#[derive(Clone, Debug)]
pub struct Each {
    pub pattern: Pattern,
    pub parts: Option<u16>,
}

impl Each {
    pub fn new(text: &str) -> Result<Self, PatternError> {
        let (pattern, parts) = Self::parts_of(text).map_or((text, None), |it| (it.0, Some(it.1)));
        Ok(Self { pattern: Pattern::new(pattern)?, parts })
    }

    /// The pattern and the count in such a text, if it has parts.
    pub fn parts_of(text: &str) -> Option<(&str, u16)> {
        let (pattern, parts) = text.split_once(SEPARATOR)?;
        Some((pattern, parts.strip_suffix("-parts")?.parse().ok()?))
    }

    /// Whether a task with this id is an attempt of one of the matches.
    pub fn matches(&self, id: &[u8]) -> bool {
        match Part::parse(id) {
            Some(part) => self.parts == Some(part.count) && self.pattern.matches(&part.dir),
            None => self.parts.is_none() && self.pattern.matches(id),
        }
    }
}

impl fmt::Display for Each {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.pattern.as_str())?;
        self.parts.map_or(Ok(()), |count| write!(f, "{SEPARATOR}{count}-parts"))
    }
}

/// One part of the directory at a path.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub dir: Name,
    /// Counted from 0.
    pub number: u16,
    pub count: u16,
}

impl Part {
    /// Its match's path, and so its tasks' id, such as `cal/0001//part-3-of-300`.
    pub fn id(&self) -> Name {
        let Self { dir, number, count } = self;
        [dir, format!("{SEPARATOR}part-{number}-of-{count}").as_bytes()].concat()[..].into()
    }

    /// `None` unless `id` is exactly what [`Self::id`] gives.
    pub fn parse(id: &[u8]) -> Option<Self> {
        let (dir, last) = id.split_at(id.iter().rposition(|&byte| byte == b'/')?);
        let (number, count) =
            str::from_utf8(last).ok()?.strip_prefix("/part-")?.split_once("-of-")?;
        let (number, count) = (number.parse().ok()?, count.parse().ok()?);
        let part = Self { dir: dir.strip_suffix(b"/")?.into(), number, count };
        (number < count && count <= MOST_PARTS && *part.id() == *id).then_some(part)
    }
}

/// One step's sharing out of one directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SplitId {
    pub dir: DirId,
    pub step: Arc<str>,
    pub count: u16,
}

impl SplitId {
    pub fn ask(&self, query: SplitQuery) -> crate::Request {
        crate::Request::Query(crate::Query::Split(self.clone(), query))
    }

    /// A part's version has its members in it, so no success counts for other members than it had, even if
    /// the shard has lost a split. `members` is empty until then.
    pub fn version(&self, number: u16, members: &[u8]) -> Version {
        let numbers = [self.dir.serial, number.into(), self.count.into()].map(u64::to_le_bytes);
        Version(digest(self.dir.maker.0, [numbers.as_flattened(), members]))
    }
}

/// Where a part is to run. It is only a guess, which can change nothing but speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub node: NodeId,
    /// How fast that is, as a share of [`Seat::FULL_PACE`].
    pub pace: u8,
}

impl Seat {
    pub const FULL_PACE: u8 = 100;
}

/// What a member means for the part that gets it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weight {
    pub bytes: u64,
    pub holders: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SplitOp {
    /// An attempt of the part with this number waits there.
    Sit(u16, Seat),
    /// Gives each member of a [`Splitting::Due`] to a part, unless a split stands. It is answered as
    /// [`SplitQuery::State`] then is, and does nothing if the members have changed.
    Choose { names: u64, parts: Vec<u16> },
}

/// Answered with [`Outcome::Splitting`](crate::Outcome::Splitting).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SplitQuery {
    State,
    /// Refused with [`Refusal::Changed`](crate::Refusal::Changed) while there is no split, and with
    /// [`Refusal::Invalid`](crate::Refusal::Invalid) if there can be none.
    Members(u16),
    /// The same, but the leader keeps it waiting until there is a split, or for some seconds.
    AwaitMembers(u16),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Splitting {
    /// The directory has yet to fire, or a member has failed. With each part's version.
    Unfired(Vec<Version>),
    /// It has fired. The members are in the order of their names, of which `names` is a digest.
    Due { names: u64, members: Vec<Weight>, seats: BTreeMap<u16, Seat> },
    /// With each part's version.
    Done(Vec<Version>),
    /// One part's version, and its members in order.
    Members(Version, Vec<Name>),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_spelling_names_a_part() {
        let part = Part { dir: b"cal/\xff//part-1-of-2"[..].into(), number: 3, count: 300 };
        assert_eq!(Part::parse(&part.id()), Some(part));
        for id in ["a/part-0-of-2", "a//part-2-of-2", "a//part-00-of-2", "a//part-0-of-5000", "a"] {
            assert_eq!(Part::parse(id.as_bytes()), None, "{id}");
        }
    }

    #[test]
    fn a_step_works_on_whole_matches_or_on_one_count_of_parts() {
        let [whole, split] = ["cal/**", "cal/**//2-parts"].map(|text| Each::new(text).unwrap());
        assert_eq!(split.to_string(), "cal/**//2-parts");
        let ids = ["cal/a", "cal/a//part-1-of-2", "cal/a//part-1-of-3", "raw/a//part-1-of-2"];
        assert_eq!(ids.map(|id| whole.matches(id.as_bytes())), [true, false, false, false]);
        assert_eq!(ids.map(|id| split.matches(id.as_bytes())), [false, true, false, false]);
    }
}
