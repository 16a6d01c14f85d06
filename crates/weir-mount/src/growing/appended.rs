//! Which of a growing file's bytes each task has appended, for those tasks that have done nothing else to it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

const MOST_RANGES: usize = 1 << 16;

/// By the tasks' keys. `None` for one whose part cannot be told from the rest.
#[derive(Default)]
pub(crate) struct Appended {
    by_task: BTreeMap<u64, Option<Vec<Range<u64>>>>,
    ranges: usize,
    /// Those of the tasks that have left, in order. The previous version ends with them.
    kept: Vec<Range<u64>>,
    is_kept_overwritten: bool,
    /// The tasks that may have asked for their position, unseen.
    unseen: BTreeSet<u64>,
    /// The task that has emptied the file without a look at it, if no other has written since.
    rewriter: Option<u64>,
    /// Whether its bytes are to follow what was under its name, once that is known.
    pub continues: Option<bool>,
}

impl Appended {
    pub fn add(&mut self, task: u64, at: Range<u64>) {
        self.continues.get_or_insert(true);
        self.rewriter.take_if(|it| *it != task);
        let Some(ranges) = self.by_task.entry(task).or_insert(Some(Vec::new())) else { return };
        match ranges.last_mut().filter(|last| last.end == at.start) {
            Some(last) => last.end = at.end,
            None if self.ranges < MOST_RANGES => {
                ranges.push(at);
                self.ranges += 1;
            }
            None => self.mix(task),
        }
    }

    /// What `task` appends may depend on the others' bytes, as it does once it has read them or seen their size.
    pub fn mix(&mut self, task: u64) {
        self.ranges -= self.by_task.insert(task, None).flatten().map_or(0, |it| it.len());
    }

    /// `task` has cut the file or written in place, perhaps over what has been appended.
    pub fn overwrite(&mut self, task: u64) {
        self.continues.get_or_insert(false);
        self.rewriter.take_if(|it| *it != task);
        self.by_task.values_mut().for_each(|ranges| *ranges = None);
        self.by_task.insert(task, None);
        self.ranges = 0;
        self.is_kept_overwritten |= !self.kept.is_empty();
    }

    /// `task` has opened it with `O_TRUNC`.
    pub fn empty(&mut self, task: u64) {
        let is_blind = !self.is_mixed(task) || self.is_rewritten_by(task);
        self.overwrite(task);
        (self.rewriter, self.continues) = (is_blind.then_some(task), Some(false));
    }

    pub fn is_rewritten_by(&self, task: u64) -> bool {
        self.rewriter == Some(task)
    }

    /// The first `bytes` are in the previous version now.
    pub fn forget_below(&mut self, bytes: u64) {
        (self.kept, self.is_kept_overwritten) = Default::default();
        for ranges in self.by_task.values_mut().flatten() {
            self.ranges -= ranges.extract_if(.., |range| range.end <= bytes).count();
            ranges.iter_mut().for_each(|range| range.start = range.start.max(bytes));
        }
    }

    pub fn mark_unseen(&mut self, task: u64) {
        self.unseen.insert(task);
    }

    /// Whether `task` has appended, and done nothing else.
    pub fn is_all_of(&self, task: u64) -> bool {
        self.by_task.get(&task).is_some_and(Option::is_some)
    }

    pub fn is_mixed(&self, task: u64) -> bool {
        self.by_task.get(&task).is_some_and(Option::is_none)
    }

    /// What is to follow the first bytes of the previous version once `task` has left, and how many of
    /// its last bytes that includes.
    pub fn leave(&mut self, task: u64) -> Option<(Vec<Range<u64>>, u64)> {
        let mut ranges = self.by_task.remove(&task).unwrap_or(Some(Vec::new()))?;
        self.ranges -= ranges.len();
        ranges.extend(self.kept.iter().cloned());
        ranges.sort_unstable_by_key(|range| range.start);
        let is_sound =
            !self.unseen.remove(&task) && !self.is_kept_overwritten && ranges.len() <= MOST_RANGES;
        is_sound.then(|| (ranges, bytes_in(&self.kept)))
    }

    /// What [`Self::leave`] gave is in the previous version now.
    pub fn keep(&mut self, ranges: Vec<Range<u64>>) {
        self.kept = ranges;
    }
}

pub(super) fn bytes_in(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}
