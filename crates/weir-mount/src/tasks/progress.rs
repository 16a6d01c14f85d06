//! Keeping a retry from trusting a file that speaks of work which has been taken back.
//!
//! A file with no rule commits as soon as another program reads it. So it may be *ahead* of those that
//! its task had begun before, and that have failed. A retry can start from either, but not from both.

use std::collections::{BTreeMap, HashSet};

use parking_lot::Mutex;
use weir_core::{Entry, GenId, Name};

/// Of each kind.
const REMEMBERED: usize = 4096;
const MOST_TOUCHED: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct Progress(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The files that it has read, and that an earlier attempt committed.
    read: BTreeMap<Name, Written>,
    /// Those that it has only looked at, each with whether it is empty.
    looked_at: BTreeMap<Name, (Written, bool)>,
    /// The failed files that it has been shown as they were before.
    taken_back: BTreeMap<Name, TakenBack>,
    /// Those that it is shown as failed.
    withheld: HashSet<GenId>,
    /// The committed files whose times it has set.
    touched: HashSet<GenId>,
}

/// The number of the attempt that committed a file, and the time of its last change.
#[derive(Clone, Copy)]
struct Written(u64, i64);

impl Written {
    fn of(ahead: &Entry) -> Self {
        let signature = ahead.file().and_then(|file| file.current.signature);
        Self(signature.map_or(0, |it| it.number), ahead.meta.ctime_ns)
    }

    /// It says nothing of what an attempt before its own has left.
    fn is_ahead_of(self, file: &TakenBack) -> bool {
        self.0 <= file.failed_by && file.begun_ns <= self.1
    }
}

struct TakenBack {
    failed_by: u64,
    /// When the first of the attempts that have failed it began it. See [`Progress::will_write`].
    begun_ns: i64,
    is_written: bool,
}

impl Progress {
    /// Decides whether the retry is shown `failed`, which is at `path`, as it was before.
    pub fn will_see(&self, path: &Name, failed: &Entry, id: GenId, failed_by: u64) {
        let Known { read, taken_back, withheld, .. } = &mut *self.0.lock();
        let file = TakenBack { failed_by, begun_ns: failed.meta.ctime_ns, is_written: false };
        match read.iter().find(|(ahead, written)| written.is_ahead_of(&file) && *ahead != path) {
            Some((ahead, _)) if withheld.insert(id) => tracing::warn!(
                "{path} stays failed for its retry, which has read {ahead}: that may speak of it; \
                 remove {ahead} to start afresh, or use `weir accept {path}`"
            ),
            None if taken_back.len() < REMEMBERED => {
                taken_back.insert(path.clone(), file);
            }
            _ => {}
        }
    }

    pub fn withholds(&self, id: GenId) -> bool {
        self.0.lock().withheld.contains(&id)
    }

    /// If `path` has been taken back, gives the time that its next version is to have as its `ctime`.
    /// Should this attempt fail too, the next one then finds the same.
    pub fn will_write(&self, path: &Name) -> Option<i64> {
        let Known { taken_back, looked_at, .. } = &mut *self.0.lock();
        looked_at.remove(path);
        let file = taken_back.get_mut(path)?;
        file.is_written = true;
        Some(file.begun_ns)
    }

    /// False if it has touched too many.
    pub fn will_touch(&self, id: GenId) -> bool {
        let touched = &mut self.0.lock().touched;
        touched.extend((touched.len() < MOST_TOUCHED).then_some(id));
        touched.contains(&id)
    }

    pub fn take_touched(&self) -> HashSet<GenId> {
        std::mem::take(&mut self.0.lock().touched)
    }

    pub fn will_give_up(&self, path: &Name) {
        let Known { taken_back, looked_at, .. } = &mut *self.0.lock();
        looked_at.remove(path);
        taken_back.remove(path);
    }

    pub fn looks_at(&self, path: &Name, ahead: &Entry, is_empty: bool) {
        let looked_at = &mut self.0.lock().looked_at;
        if looked_at.len() < REMEMBERED {
            looked_at.insert(path.clone(), (Written::of(ahead), is_empty));
        }
    }

    /// For a retry that has exited 0: a file that it has looked at and left as it was, and one that it
    /// has gone back on. An empty one is a marker, which may speak of files that were never written again.
    pub fn false_look(&self, continues: impl FnOnce() -> Vec<Name>) -> Option<(Name, Name)> {
        if self.0.lock().looked_at.is_empty() {
            return None;
        }
        let continues = continues();
        let Known { taken_back, looked_at, .. } = &*self.0.lock();
        looked_at.iter().find_map(|(ahead, &(written, is_empty))| {
            let (behind, _) = taken_back.iter().find(|(other, file)| {
                *other != ahead
                    && written.is_ahead_of(file)
                    && (is_empty && !file.is_written || continues.contains(other))
            })?;
            Some((ahead.clone(), behind.clone()))
        })
    }

    /// For a file that an earlier attempt committed. Gives one that it may be ahead of, which has been
    /// taken back and not written afresh since. Those that the retry `continues` were not.
    pub fn will_read(&self, path: &Name, ahead: &Entry, continues: &[Name]) -> Option<Name> {
        let (Known { read, taken_back, .. }, written) = (&mut *self.0.lock(), Written::of(ahead));
        let behind = taken_back.iter().find(|(other, file)| {
            *other != path
                && written.is_ahead_of(file)
                && (!file.is_written || continues.contains(other))
        });
        if behind.is_none() && read.len() < REMEMBERED {
            read.insert(path.clone(), written);
        }
        behind.map(|(other, _)| other.clone())
    }
}
