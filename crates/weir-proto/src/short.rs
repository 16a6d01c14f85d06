//! Directories that fire without some of their members, and the marks of what is made from them.

use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{DirInfo, Entry, File, GenId, Generation, Incarnation, Kind, Meta, Name, State, Sum};

/// With these two, a mark fits in an extended attribute.
const MOST_LINES: usize = 16;
const MOST_LINE_BYTES: usize = 2048;
/// Stands for the lines that did not fit.
const AND_MORE: &str = "and more";

/// What an incomplete file lacks: a line of text for each short directory or cut file that went into it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(Arc<Vec<Arc<str>>>);

/// What a directory's rule needs, if that has `at_least`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quorum {
    pub at_least: u64,
    pub wanted: u64,
}

/// How a directory has fired short. It keeps this for as long as it exists, under any name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shortfall {
    /// How many files it fired with.
    pub members: u64,
    pub mark: Mark,
}

impl Mark {
    pub fn of(line: &str) -> Self {
        let kept = &line[..line.floor_char_boundary(MOST_LINE_BYTES)];
        let line = if kept == line { line.into() } else { format!("{kept}…").into() };
        Self(vec![line].into())
    }

    /// Adds `other`'s lines to `mark`, and says whether that has changed it.
    pub fn add(mark: &mut Option<Self>, other: &Self) -> bool {
        let mut lines = mark.as_ref().map_or_else(Vec::new, |it| it.0.to_vec());
        let before = lines.len();
        for line in other.0.iter() {
            if lines.len() <= MOST_LINES && !lines.contains(line) {
                lines.push(if lines.len() < MOST_LINES { line.clone() } else { AND_MORE.into() });
            }
        }
        let has_grown = lines.len() > before;
        *mark = Some(Self(lines.into()));
        has_grown
    }
}

impl Display for Mark {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.join("\n"))
    }
}

impl Generation {
    /// The mark that whoever reads it at `path` takes on.
    pub fn mark(&self, path: &Name) -> Option<Mark> {
        let mut mark = self.rare.incomplete.clone();
        if self.is_cut_short() {
            let line = format!("{path:?} is only the part that survived its writer's failure");
            Mark::add(&mut mark, &Mark::of(&line));
        }
        mark
    }
}

impl Entry {
    /// See [`SpecialCases::is_left_out`](crate::SpecialCases::is_left_out).
    pub fn is_left_out(&self) -> bool {
        self.member().is_some_and(|member| member.rare.is_left_out)
    }

    /// An entry with only its inode and its kind, unless a listed reader's listing leaves it out.
    pub fn as_listed(&self) -> Option<Self> {
        let kind = match &self.kind {
            _ if self.is_left_out() => return None,
            Kind::File(_) => {
                let id = GenId { home: Incarnation(1), serial: 0 };
                let growing = Generation::growing(id, Default::default(), None);
                let current =
                    Generation { state: State::Freed(Sum { bytes: 0, crc: 0 }), ..growing };
                Kind::File(File { current, previous: None })
            }
            other => other.clone(),
        };
        let (inode, meta) =
            (self.inode, Meta { mode: self.meta.mode & Meta::SOCKET, ..Meta::default() });
        Some(Self { inode, version: inode >> 16, maker: None, store: None, meta, kind })
    }
}

impl DirInfo {
    /// Whether enough have committed for its deadline to run.
    pub fn has_quorum(&self) -> bool {
        self.grant.is_none()
            && !self.fired
            && self.quorum.is_some_and(|it| self.tally.committed >= it.at_least)
    }

    /// Whether it can still fire if none of its failed members is written again.
    pub fn may_fire_short(&self) -> bool {
        let sound = self.tally.committed + self.tally.growing;
        let most = |it: Quorum| sound.max(it.wanted.saturating_sub(self.tally.failed));
        !self.fired && self.quorum.is_some_and(|it| most(it) >= it.at_least)
    }

    /// Whether a listing would lack some of what it fired with.
    pub fn has_lost_members(&self) -> bool {
        let present = self.tally.committed + self.tally.growing + self.tally.failed;
        self.work.missing > 0 || self.short.as_ref().is_some_and(|it| it.members != present)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_has_each_line_once_and_fits_in_an_attribute() {
        let (mut mark, long) = (None, "é".repeat(5000));
        assert!(Mark::add(&mut mark, &Mark::of("a")) && !Mark::add(&mut mark, &Mark::of("a")));
        for nth in 0..100 {
            let has_grown = Mark::add(&mut mark, &Mark::of(&format!("{nth}{long}")));
            assert_eq!(has_grown, nth < MOST_LINES);
        }
        let text = mark.unwrap().to_string();
        assert!(text.starts_with("a\n0é") && text.ends_with("…\nand more") && text.len() < 1 << 16);
    }
}
