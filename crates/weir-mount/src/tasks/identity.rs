//! Which task a `weir run` is: whose retry, and what it has written, by which its repeats are known.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use weir_core::{
    Attempt, DirId, Ending, Entry, File, Launch, MAX_OUTPUTS, Name, Started, StepState, digest,
};

use crate::files::named::NamedFile;
use crate::files::sources::Sources;
use crate::tasks::lineage::Lineage;
use crate::tasks::links::Links;
use crate::tasks::made::Made;
use crate::tasks::progress::Progress;
use crate::tasks::temporaries::Temporaries;

/// How many files a task may go on to write before it gives one its last name.
const FOLLOWED_OUTPUTS: usize = 64;
const MOST_MENDED: usize = 64;
const MOST_SHOWN: usize = 1024;

#[derive(Default)]
pub(crate) struct Identity {
    /// `None` outside `weir run`.
    pub attempt: Option<Attempt>,
    pub task: Option<weir_core::TaskId>,
    pub lineage: Lineage,
    /// Empty under `weir run`.
    pub folders: crate::tasks::folders::Folders,
    pub is_retry: bool,
    /// Whether it is a retry with the same command line, which will make its directories again.
    pub is_same_command: bool,
    /// Whether other tasks have had its command line, so that it may as well be one more of those.
    pub has_peers: bool,
    has_id: bool,
    /// See [`Started::beside`].
    beside: HashSet<u64>,
    /// What it has been shown as only a retry sees it, with the number of the attempt that left it.
    shown: Mutex<BTreeMap<Name, u64>>,
    pub temporaries: Temporaries,
    pub progress: Progress,
    /// The earlier attempts' directories that it has made again, or has seen something in.
    pub known_dirs: Mutex<HashSet<DirId>>,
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
        let Started { attempt, is_retry, step, is_same_command, has_peers, beside, .. } = started;
        let may_mend = is_retry || step == StepState::Troubled;
        Self {
            attempt: Some(attempt),
            task: Some(task),
            lineage: Lineage::of(launch.id.is_none().then_some(attempt)),
            is_retry,
            is_same_command,
            has_peers,
            has_id: launch.id.is_some(),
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

    pub fn mends(&self, failed: Attempt) {
        let mended = &mut self.outputs.lock().mended;
        mended.extend((mended.len() < MOST_MENDED).then_some(failed.number));
        self.shown.lock().retain(|_, &mut attempt| attempt != failed.number);
    }

    /// Notes that `path` has been hidden from it, or shown as it was, since it follows `failed`.
    pub fn note_shown(&self, path: &Name, failed: Option<Attempt>) {
        let is_open =
            |it: &Attempt| !self.has_id && !self.outputs.lock().mended.contains(&it.number);
        if let Some(failed) = failed.filter(is_open) {
            let mut shown = self.shown.lock();
            if shown.len() < MOST_SHOWN {
                shown.insert(path.clone(), failed.number);
            }
        }
    }

    /// For a name that it writes itself or a folder that it goes on to find, and the folders above.
    pub fn forget_shown(&self, path: &Name) {
        self.shown.lock().retain(|shown, _| !path.is_within(shown));
    }

    /// A path that it was shown as a retry sees it, if it has proved to be none: it has written none
    /// of that attempt's files again. No retry writes a random temporary name again.
    pub fn false_sight(&self) -> Option<Name> {
        let is_other = self.has_peers || self.outputs.lock().mended.is_empty();
        let is_lasting = |path: &&Name| !self.temporaries.has_one_like(path);
        self.shown.lock().keys().find(is_lasting).filter(|_| is_other).cloned()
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

impl Identity {
    /// `entry`, which is at `path`, as this task sees it.
    pub fn sees(&self, path: &Name, entry: Option<Entry>) -> Option<Entry> {
        entry.as_ref().inspect(|entry| self.lineage.saw(entry));
        entry.as_ref().inspect(|entry| self.will_see(path, entry));
        let entry = match entry? {
            entry if entry.file().is_some_and(|it| it.current.growing_behind().is_some()) => entry,
            entry if let Some(failed) = entry.file().and_then(|file| self.failed_by(file)) => {
                self.note_shown(path, Some(failed));
                entry.rolled_back()?
            }
            entry => entry,
        };
        Some(self.untouched(entry))
    }

    /// Without the time that an earlier attempt gave it before it failed.
    pub fn untouched(&self, mut entry: Entry) -> Entry {
        if let Some(&touch) = entry.file().and_then(|file| file.current.touch.as_deref())
            && touch.to_ns == entry.meta.mtime_ns
            && self.follows(Some(touch.by))
        {
            entry.meta.mtime_ns = touch.from_ns;
        }
        entry
    }

    /// Comes before [`Self::has_failed`] is asked of it.
    pub fn will_see(&self, path: &Name, entry: &Entry) {
        if let Some(file) = entry.file()
            && let Some(failed) = self.failed_by(file)
        {
            self.progress.will_see(path, entry, file.current.id, failed.number);
        }
    }

    /// Whether an earlier attempt of this task has failed `file`, and it may go back on that.
    pub fn has_failed(&self, file: &File) -> bool {
        self.failed_by(file).is_some()
    }

    /// That attempt.
    pub fn failed_by(&self, file: &File) -> Option<Attempt> {
        file.current
            .failed_attempts()
            .find(|&failed| self.follows(Some(failed)))
            .filter(|_| !self.progress.withholds(file.current.id))
    }
}
