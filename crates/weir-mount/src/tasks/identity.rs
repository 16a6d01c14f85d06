//! What a retry sees of its task's failed files, and how a reader waits for another task's retry.
//!
//! To a retry, a file that an earlier attempt failed is as it was before: its last committed version,
//! or absent. Nothing changes for anyone else until the retry writes or removes it.
//!
//! A directory that an earlier attempt made, and that holds only such files, is left out of listings:
//! casacore would take a table's folder for a stranger's. If the command line is the same, it is absent
//! altogether until it is made again: `mv new.ms x.ms` would move into it. Another command line may
//! rely on finding it.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use weir_core::{
    Attempt, DirId, Ending, Entry, File, Kind, MAX_OUTPUTS, Started, StepState, digest,
};

use crate::files::named::NamedFile;
use crate::tasks::made::Made;

/// How many files a task may go on to write before it gives one its last name.
const FOLLOWED_OUTPUTS: usize = 64;
const MOST_MENDED: usize = 64;

#[derive(Default)]
pub(crate) struct Identity {
    /// `None` outside `weir run`.
    pub attempt: Option<Attempt>,
    pub is_retry: bool,
    /// Whether it is a retry with the same command line, which will make its directories again.
    pub is_same_command: bool,
    /// The earlier attempts' directories that it has made again, or has seen something in.
    pub known_dirs: Mutex<HashSet<DirId>>,
    /// Whether its step had a failed task when it started.
    pub may_mend: bool,
    pub waits_for_retries: bool,
    pub made: Made,
    outputs: Mutex<Outputs>,
}

/// Tasks that share a temporary name are not repeats for that. So the latest files are followed
/// through their renames and removals.
#[derive(Default)]
struct Outputs {
    latest: VecDeque<Arc<NamedFile>>,
    /// The least digests of the others' paths.
    digests: BTreeSet<u64>,
    /// The attempts whose failed files it has written again.
    mended: BTreeSet<u64>,
}

impl Identity {
    pub fn of(started: Started, waits_for_retries: bool) -> Self {
        let Started { attempt, is_retry, step, is_same_command } = started;
        let may_mend = step == StepState::Troubled;
        Self {
            attempt: Some(attempt),
            is_retry,
            is_same_command,
            may_mend,
            waits_for_retries,
            ..Self::default()
        }
    }

    /// Whether this is a retry, and `other` an earlier attempt of its task.
    pub fn follows(&self, other: Option<Attempt>) -> bool {
        self.is_retry && other.zip(self.attempt).is_some_and(|(other, own)| other.precedes(own))
    }

    pub fn mends(&self, failed: Attempt) {
        let mended = &mut self.outputs.lock().mended;
        mended.extend((mended.len() < MOST_MENDED).then_some(failed.number));
    }

    pub fn wrote(&self, named: &Arc<NamedFile>) {
        if self.attempt.is_some() {
            let mut outputs = self.outputs.lock();
            outputs.latest.push_back(named.clone());
            outputs.follow_only(FOLLOWED_OUTPUTS);
        }
    }

    /// Without the cause of a failure.
    pub fn ending(&self) -> Ending {
        let mut outputs = std::mem::take(&mut *self.outputs.lock());
        outputs.follow_only(0);
        let [outputs, mended] = [outputs.digests, outputs.mended].map(Vec::from_iter);
        Ending { outputs, mended, at_ns: weir_node::wall_ns(), ..Ending::default() }
    }
}

impl Outputs {
    fn follow_only(&mut self, latest: usize) {
        let older = self.latest.drain(..self.latest.len().saturating_sub(latest));
        let named = older.filter(|named| !named.unlinked.load(Relaxed));
        self.digests.extend(named.map(|named| digest(0, [&named.path()[..]])));
        while self.digests.len() > MAX_OUTPUTS {
            self.digests.pop_last();
        }
    }
}

impl Identity {
    /// `entry` as this task sees it.
    pub fn sees(&self, entry: Option<Entry>) -> Option<Entry> {
        match entry? {
            Entry { kind: Kind::File(file), inode, version, meta } if self.has_failed(&file) => {
                let kind = Kind::File(File { current: *file.previous?, previous: None });
                Some(Entry { kind, inode, version, meta })
            }
            entry => Some(entry),
        }
    }

    /// Whether an earlier attempt of this task has failed `file`.
    pub fn has_failed(&self, file: &File) -> bool {
        self.follows(file.current.failed_attempt())
    }
}
