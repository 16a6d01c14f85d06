//! Letting the kernel skip LOOKUP for the directories on busy paths.
//!
//! What the kernel remembers serves every caller, also a task that has just started and must see a
//! rename made elsewhere. Two things keep that right:
//!
//! - A name is remembered for so short a time that renaming a directory can wait it out.
//! - That is not enough where a view lags. So before a task is answered in a directory, each step
//!   that the kernel may have skipped on the way there is checked, once, against a current view.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use dashmap::DashMap;
use weir_core::DirId;

use crate::files::named::NamedFile;

/// How long the kernel is told to remember a name.
const LIFE: Duration = Duration::from_millis(10);
/// The kernel rounds that up to its ticks, which may be 10 ms.
pub(crate) const LONGEST_LIFE: Duration = Duration::from_millis(30);
/// How long after that a request that took the shortcut is still looked for.
const IN_FLIGHT: Duration = Duration::from_secs(1);
/// A directory is busy after this many LOOKUPs with no pause between them.
const BUSY_LOOKUPS: u32 = 32;
const PAUSE: Duration = Duration::from_millis(100);

/// The directories that the kernel has a node id for.
#[derive(Default)]
pub(crate) struct Shortcuts(DashMap<DirId, Step>);

struct Step {
    named: Weak<NamedFile>,
    lookups: u32,
    looked_up_at: Instant,
    remembered_at: Option<Instant>,
}

impl Shortcuts {
    /// Counts a LOOKUP of a directory, and says for how long the kernel may remember the answer.
    pub fn life(&self, dir: DirId, named: &Arc<NamedFile>) -> Duration {
        let now = Instant::now();
        let new =
            || Step { named: Weak::new(), lookups: 0, looked_up_at: now, remembered_at: None };
        let mut step = self.0.entry(dir).or_insert_with(new);
        let has_paused = now.saturating_duration_since(step.looked_up_at) > PAUSE;
        step.lookups = if has_paused { 1 } else { step.lookups.saturating_add(1) };
        (step.named, step.looked_up_at) = (Arc::downgrade(named), now);
        if step.lookups < BUSY_LOOKUPS {
            return Duration::ZERO;
        }
        step.remembered_at = Some(now);
        LIFE
    }

    /// The kernel has dropped one of this directory's node ids.
    pub fn forget(&self, dir: DirId) {
        self.0.remove_if(&dir, |_, step| step.named.strong_count() == 0);
    }

    /// A directory's record, and whether a request may have come past it without a LOOKUP.
    pub fn step(&self, dir: DirId) -> Option<(Arc<NamedFile>, bool)> {
        let step = self.0.get(&dir)?;
        let is_skipped = step.remembered_at.is_some_and(|at| at.elapsed() < IN_FLIGHT);
        Some((step.named.upgrade()?, is_skipped))
    }
}
