//! Keeping a retry from trusting a file that speaks of work which has been taken back.
//!
//! A file with no rule commits as soon as another program reads it. So it may be *ahead* of those that
//! its task had begun before, and that have failed. A retry can start from either, but not from both.

use std::collections::{BTreeMap, HashSet};

use parking_lot::Mutex;
use weir_core::{Entry, GenId, Name};

/// Of each kind.
const REMEMBERED: usize = 4096;

#[derive(Default)]
pub(crate) struct Progress(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The last written of the files that it has read, and that an earlier attempt committed.
    read: Option<(i64, Name)>,
    /// The failed files that it has been shown as they were before.
    taken_back: BTreeMap<Name, TakenBack>,
    /// Those that it is shown as failed.
    withheld: HashSet<GenId>,
}

struct TakenBack {
    begun_ns: i64,
    is_written: bool,
}

/// When the first of the attempts that have failed a file began it. See [`Progress::will_write`].
fn begun_ns(failed: &Entry) -> i64 {
    failed.meta.atime_ns.min(failed.meta.ctime_ns)
}

impl Progress {
    /// Decides whether the retry is shown `failed`, which is at `path`, as it was before.
    pub fn will_see(&self, path: &Name, failed: &Entry, id: GenId) {
        let (Known { read, taken_back, withheld }, begun_ns) =
            (&mut *self.0.lock(), begun_ns(failed));
        match read.as_ref().filter(|(written_ns, ahead)| begun_ns <= *written_ns && ahead != path) {
            Some((_, ahead)) if withheld.insert(id) => tracing::warn!(
                "{path} stays failed for its retry, which has read {ahead}: that may speak of it; \
                 remove {ahead} to start afresh, or use `weir accept {path}`"
            ),
            None if taken_back.len() < REMEMBERED => {
                taken_back.insert(path.clone(), TakenBack { begun_ns, is_written: false });
            }
            _ => {}
        }
    }

    pub fn withholds(&self, id: GenId) -> bool {
        self.0.lock().withheld.contains(&id)
    }

    /// If `path` has been taken back, gives the time that its next version is to have as that of its
    /// last access. Should this attempt fail too, the next one then finds the same.
    pub fn will_write(&self, path: &Name) -> Option<i64> {
        let taken_back = &mut self.0.lock().taken_back;
        let file = taken_back.get_mut(path)?;
        file.is_written = true;
        Some(file.begun_ns)
    }

    /// For a file that an earlier attempt committed. Gives one that it may be ahead of, which has been
    /// taken back and not written afresh since. Those that the retry `continues` were not.
    pub fn will_read(&self, path: &Name, ahead: &Entry, continues: &[Name]) -> Option<Name> {
        let (Known { read, taken_back, .. }, written_ns) =
            (&mut *self.0.lock(), ahead.meta.mtime_ns);
        let behind = taken_back.iter().find(|(other, file)| {
            *other != path
                && file.begun_ns <= written_ns
                && (!file.is_written || continues.contains(other))
        });
        if behind.is_none() && read.as_ref().is_none_or(|(last_ns, _)| *last_ns < written_ns) {
            *read = Some((written_ns, path.clone()));
        }
        behind.map(|(other, _)| other.clone())
    }
}
