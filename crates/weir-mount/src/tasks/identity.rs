//! Which task a `weir run` is: whose retry, and what it has written, by which its repeats are known.

use std::collections::{BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use weir_core::{
    Attempt, Ending, Entry, File, Launch, MAX_OUTPUTS, Name, Started, StepState, digest,
};

use crate::files::named::NamedFile;
use crate::files::sources::Sources;
use crate::tasks::lineage::Lineage;
use crate::tasks::links::Links;
use crate::tasks::made::Made;
use crate::tasks::progress::Progress;

/// How many files a task may go on to write before it gives one its last name.
const FOLLOWED_OUTPUTS: usize = 64;
const MOST_MENDED: usize = 64;

#[derive(Default)]
pub(crate) struct Identity {
    /// `None` outside `weir run`.
    pub attempt: Option<Attempt>,
    pub task: Option<weir_core::TaskId>,
    pub lineage: Lineage,
    /// Empty under `weir run`.
    pub folders: crate::tasks::folders::Folders,
    pub is_retry: bool,
    /// Whether other tasks have had its command line, so that it may as well be one more of those.
    pub has_peers: bool,
    /// See [`Started::beside`].
    beside: HashSet<u64>,
    pub progress: Progress,
    /// Whether its step had a failed task when it started.
    pub may_mend: bool,
    pub waits_for_retries: bool,
    pub made: Made,
    pub links: Links,
    pub sources: Sources,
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
    pub fn of(task: weir_core::TaskId, started: Started, launch: &Launch) -> Self {
        let Started { attempt, is_retry, step, has_peers, beside, .. } = started;
        let may_mend = is_retry || step == StepState::Troubled;
        Self {
            attempt: Some(attempt),
            task: Some(task),
            lineage: Lineage::of(launch.id.is_none().then_some(attempt)),
            is_retry,
            has_peers,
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
        self.lineage.complete(Ending {
            outputs,
            mended,
            at_ns: weir_node::wall_ns(),
            ..Ending::default()
        })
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

// These go with their last callers.
impl Identity {
    pub fn sees(&self, _path: &Name, entry: Option<Entry>) -> Option<Entry> {
        entry.inspect(|entry| self.lineage.saw(entry))
    }

    pub fn untouched(&self, entry: Entry) -> Entry {
        entry
    }

    pub fn has_failed(&self, _file: &File) -> bool {
        false
    }
}
