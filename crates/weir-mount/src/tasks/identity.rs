//! Which task a `weir run` is: whose retry or repeat.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use parking_lot::Mutex;
use weir_core::{Attempt, Ending, File, Launch, Started, StepState};

use crate::files::gaps::Gaps;
use crate::files::sources::Sources;
use crate::tasks::links::Links;
use crate::tasks::made::Made;

const MOST_SOUND: usize = 4096;
const MOST_MENDED: usize = 64;

#[derive(Default)]
pub(crate) struct Identity {
    /// `None` outside `weir run`.
    pub attempt: Option<Attempt>,
    pub task: Option<weir_core::TaskId>,
    /// See [`Started::is_repeat`].
    pub is_repeat: bool,
    /// The numbers of attempts that it has found not to have failed.
    sound: Mutex<BTreeSet<u64>>,
    /// Empty under `weir run`.
    pub directories: crate::tasks::directories::Directories,
    pub is_retry: bool,
    /// See [`Started::beside`].
    beside: HashSet<u64>,
    /// Whether its step had a failed task when it started.
    pub may_mend: bool,
    pub waits_for_retries: bool,
    pub made: Made,
    pub links: Links,
    pub sources: Sources,
    pub gaps: Gaps,
    /// The attempts whose failed files it has written again.
    mended: Mutex<BTreeMap<u64, Attempt>>,
}

impl Identity {
    pub fn of(task: weir_core::TaskId, started: Started, launch: &Launch) -> Self {
        let Started { attempt, is_retry, step, is_repeat, beside, .. } = started;
        let may_mend = is_retry || step == StepState::Troubled;
        Self {
            attempt: Some(attempt),
            task: Some(task),
            is_repeat,
            is_retry,
            beside: HashSet::from_iter(beside),
            may_mend,
            waits_for_retries: launch.waits_for_retries,
            ..Self::default()
        }
    }

    /// Whether this is a retry, and `other` an earlier attempt of its task.
    pub fn follows(&self, other: Option<Attempt>) -> bool {
        let other = other.filter(|other| !self.beside.contains(&other.number));
        self.is_retry && other.zip(self.attempt).is_some_and(|(other, own)| other.precedes(own))
    }

    /// Whether an earlier attempt of this task has failed `file`.
    pub fn has_left_failed(&self, file: &File) -> bool {
        file.current.failed_attempts().any(|failed| self.follows(Some(failed)))
    }

    pub fn mends(&self, failed: Attempt) {
        let mended = &mut *self.mended.lock();
        mended.extend((mended.len() < MOST_MENDED).then_some((failed.number, failed)));
    }

    pub fn mended(&self) -> Vec<Attempt> {
        self.mended.lock().values().copied().collect()
    }

    pub fn is_sound(&self, attempt: u64) -> bool {
        self.sound.lock().contains(&attempt)
    }

    pub fn found_sound(&self, attempt: u64) {
        let sound = &mut *self.sound.lock();
        sound.extend((sound.len() < MOST_SOUND).then_some(attempt));
    }

    /// Without the cause of a failure.
    pub fn ending(&self) -> Ending {
        let mended = self.mended.lock().keys().copied().collect();
        Ending { mended, at_ns: weir_node::wall_ns(), ..Ending::default() }
    }
}
