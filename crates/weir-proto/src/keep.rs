//! The two decisions of `keep`: whether a file's readers are done with it, and whether an output frees it.

use std::num::NonZeroI64;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_rules::FileRule;

use crate::{Commit, Entry, GenId, GenStanding, Generation, Launch, Level, MadeFrom, Name};

/// Stands between the step and the task in a [`Launch::reader`]. No step that a rule names has one.
const SEPARATOR: char = ',';

/// Numbers from [`RootOp::Tick`](crate::RootOp::Tick), which put events of different shards in order for
/// `any_version`. Each is 0 if it is not known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dates {
    /// When it got the name under which it is kept.
    pub named_at: u64,
    /// When its bytes first met a commit rule. Renames, links and their copies leave this as it is.
    pub written_at: u64,
    /// It is unfinished, and came after a file of its name that was freed. So removing the name does not undo it.
    #[serde(default)]
    pub replaces_freed: bool,
    /// The same if its task had taken another's file away from that name.
    #[serde(default)]
    pub replaces_removed: bool,
    /// Until it is saved: the modification time of the version that it has replaced, or of the first of
    /// several that were not saved either. A later copy in its place is of no version that it came from.
    #[serde(default)]
    pub follows_ns: Option<NonZeroI64>,
}

impl Dates {
    pub fn is_unknown(&self) -> bool {
        *self == Self::default()
    }

    /// Keeps the later name and the earlier bytes.
    pub fn add(&mut self, other: Self) {
        self.named_at = self.named_at.max(other.named_at);
        if self.written_at == 0 {
            self.written_at = other.written_at;
        }
    }
}

impl Launch {
    /// What [`Generation::read_by`] notes for this task of `step`. It names the task too, so that a repeat
    /// can take it back.
    pub fn reader(&self, step: &str, level: Level) -> Arc<str> {
        match level >= Level::SETTLED {
            true => format!("{step}{SEPARATOR}{:x}", self.name()).into(),
            false => step.into(),
        }
    }
}

/// What stands for `reader` from the start of its repeat until that has succeeded.
pub fn suspended(reader: &str) -> Arc<str> {
    format!("{SEPARATOR}/{reader}").into()
}

/// What stands for a task of `step` that has read a file through and succeeded, with no result to show for that.
pub fn without_result(step: &str) -> Arc<str> {
    format!("{SEPARATOR}/no result/{step}").into()
}

/// The step of a [`Launch::reader`]. What starts with the separator is no reader, and stands for itself.
pub fn step_of(reader: &str) -> &str {
    reader.split(SEPARATOR).next().filter(|step| !step.is_empty()).unwrap_or(reader)
}

impl Generation {
    /// Whether a task of `step` has read it through, and that task's success stands.
    pub fn is_read_by(&self, step: &str) -> bool {
        self.read_by.iter().any(|reader| step_of(reader) == step)
    }
}

/// The file at a path that others are kept until.
pub struct Awaited {
    path: Name,
    /// Its `made_from` is sorted, since thousands may be kept until one file.
    output: Generation,
    is_condensed: bool,
    pub is_store: bool,
}

impl Awaited {
    /// Whether `entry` is a file or a store that has committed.
    pub fn may_be(entry: &Entry) -> bool {
        let output = entry.file().map(|file| &file.current).or(entry.store.as_deref());
        output.is_some_and(|it| it.state.sum().is_some())
    }

    /// `None` unless `entry`, which is at `path`, [may be](Self::may_be) one.
    pub fn new(path: Name, entry: Entry) -> Option<Self> {
        let is_condensed = Self::may_be(&entry).then(|| entry.is_condensed())?;
        let is_store = entry.store.is_some();
        let mut output = match entry.kind {
            crate::Kind::File(file) => file.current,
            _ => *entry.store?,
        };
        output.made_from.sort_unstable();
        Some(Self { path, output, is_condensed, is_store })
    }

    /// Whether it lets `kept` go, which is at `path` under `rule`.
    pub fn frees(&self, kept: &Generation, path: &Name, rule: &FileRule) -> bool {
        let GenStanding::Committed(Commit {
            sum: _,
            // Its own rule has let it go, so what was made from it is safe.
            is_freed: _,
            is_lost: false,
            restored_for: None,
            is_marked,
            is_cut_short,
            // A member that was left out is kept.
            is_left_out: _,
        }) = self.output.standing()
        else {
            return false;
        };
        if self.is_made_from(kept, path) {
            return true;
        }
        // Nothing says that `kept` went into it.
        let may_be_unused = is_marked || is_cut_short || kept.rare.is_left_out;
        // An output may match the rule of its own inputs.
        rule.any_version && !may_be_unused && *path != self.path && self.came_after(kept)
    }

    pub fn id(&self) -> GenId {
        self.output.id
    }

    /// Whether its task had opened `kept`, which is at `path`, and read all that it has.
    pub fn is_made_from(&self, kept: &Generation, path: &Name) -> bool {
        let has = |input: MadeFrom| self.output.made_from.binary_search(&input).is_ok();
        let whole = MadeFrom::new(&self.path, path, kept.id);
        has(whole) || kept.state.sum().is_some_and(|sum| has(whole.up_to(sum.bytes)))
    }

    /// Whether it was written, and came to its path, after `kept` got its name.
    fn came_after(&self, kept: &Generation) -> bool {
        // A condensed entry has lost its generation's id.
        let was_there = kept.rare.outdated.contains(&self.output.id)
            || self.is_condensed && !kept.rare.outdated.is_empty();
        // One that was made while its folder moved here has only the date of its bytes. One from below
        // `Level::SETTLED` has none, so nothing is older.
        let Dates { named_at, written_at, .. } = kept.dates;
        let is_older =
            self.output.dates.written_at < if named_at > 0 { named_at } else { written_at };
        !(kept.rare.predates_keep || was_there || is_older)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, NodeId};

    /// Each of these guards is enough, and the simulator's nights cannot tell which one has held.
    #[test]
    fn any_version_frees_nothing_for_a_marked_cut_or_lost_output_nor_a_member_that_was_left_out() {
        let rules = "files = [{ path = 'raw', keep = { until = 'image', any_version = true } }, { path = 'image', writer = 'w' }]";
        let rules = weir_rules::Pipeline::reread(rules).unwrap();
        let committed = |written_at| {
            let id = crate::GenId { home: Incarnation::new(NodeId(0), 2), serial: written_at };
            let (dates, state) = (
                Dates { written_at, ..Dates::default() },
                crate::State::Committed(crate::Sum { bytes: 1, crc: 0 }),
            );
            Generation {
                dates,
                state,
                holders: vec![id.home],
                ..Generation::growing(id, Default::default(), None)
            }
        };
        let frees = |change: fn(&mut Generation, &mut Generation)| {
            let (mut kept, mut output) = (committed(1), committed(2));
            change(&mut kept, &mut output);
            let output =
                Awaited { path: "image".into(), output, is_condensed: false, is_store: false };
            output.frees(&kept, &"raw".into(), &rules.files[0])
        };
        assert!(frees(|_, _| {}));
        assert!(!frees(|kept, _| kept.rare.is_left_out = true));
        assert!(!frees(|_, output| output.rare.incomplete = Some(crate::Mark::of("short"))));
        assert!(!frees(|_, output| output.author = Some(crate::Author::CopiedRemains)));
        assert!(!frees(|_, output| output.holders.clear()));
    }

    #[test]
    fn a_file_that_its_folders_rename_has_missed_waits_for_an_output_after_its_bytes() {
        let written = |written_at| {
            let id = crate::GenId { home: Incarnation::new(NodeId(0), 2), serial: written_at };
            let dates = Dates { written_at, ..Dates::default() };
            Generation { dates, ..Generation::growing(id, Default::default(), None) }
        };
        let output = Awaited {
            path: "image".into(),
            output: written(2),
            is_condensed: false,
            is_store: false,
        };
        assert!(output.came_after(&written(1)) && !output.came_after(&written(3)));
    }
}
