//! Letting the kernel skip LOOKUP for the directories on busy paths.
//!
//! What the kernel remembers serves every caller, also a task that has just started and must see a
//! rename made elsewhere. Two things keep that right:
//!
//! - A name is remembered for so short a time that renaming a directory can wait it out.
//! - That is not enough where a view lags. So before a task is answered in a directory, each step
//!   that the kernel may have skipped on the way there is checked, once, against a current view.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use dashmap::DashMap;
use weir_core::DirId;

use crate::call::Call;
use crate::calls::Access;
use crate::error::{Error, Result, Why};
use crate::inodes::{Dir, Inode, Link, Want};
use crate::os::syscall::{self, Syscall};

/// How long the kernel is told to remember a name.
const LIFE: Duration = Duration::from_millis(10);
/// The kernel rounds that up to its ticks, which may be 10 ms.
pub(crate) const LONGEST_LIFE: Duration = Duration::from_millis(30);
/// How long after that a request that took the shortcut is still looked for.
const IN_FLIGHT: Duration = Duration::from_secs(1);
/// A directory is busy after this many LOOKUPs with no pause between them.
const BUSY_LOOKUPS: u32 = 32;
const PAUSE: Duration = Duration::from_millis(100);
/// Two nodes that move directories into each other can make a ring.
const MAX_DEPTH: usize = 2048;

/// The directories that the kernel has a node id for.
#[derive(Default)]
pub(crate) struct Shortcuts(DashMap<DirId, Step>);

struct Step {
    link: Weak<Link>,
    lookups: u32,
    looked_up_at: Instant,
    remembered_at: Option<Instant>,
}

impl Shortcuts {
    /// Counts a LOOKUP of a directory, and says for how long the kernel may remember the answer.
    pub fn life(&self, dir: DirId, link: &Arc<Link>) -> Duration {
        let now = Instant::now();
        let new = || Step { link: Weak::new(), lookups: 0, looked_up_at: now, remembered_at: None };
        let mut step = self.0.entry(dir).or_insert_with(new);
        let has_paused = now.saturating_duration_since(step.looked_up_at) > PAUSE;
        step.lookups = if has_paused { 1 } else { step.lookups.saturating_add(1) };
        (step.link, step.looked_up_at) = (Arc::downgrade(link), now);
        if step.lookups < BUSY_LOOKUPS {
            return Duration::ZERO;
        }
        step.remembered_at = Some(now);
        LIFE
    }

    /// The kernel has dropped one of this directory's node ids.
    pub fn forget(&self, dir: DirId) {
        self.0.remove_if(&dir, |_, step| step.link.strong_count() == 0);
    }

    /// A directory's link, and whether a request may have come past it without a LOOKUP.
    fn step(&self, dir: DirId) -> Option<(Arc<Link>, bool)> {
        let step = self.0.get(&dir)?;
        let is_skipped = step.remembered_at.is_some_and(|at| at.elapsed() < IN_FLIGHT);
        Some((step.link.upgrade()?, is_skipped))
    }
}

impl Call {
    /// What a path has led the kernel to. If it took a shortcut that is out of date, this gives
    /// `ESTALE`, and the kernel walks the whole path again.
    pub async fn reached(&self, node_id: u64) -> Result<Arc<Inode>> {
        let inode = self.fs.inodes.get(node_id)?;
        let &Inode::Dir(Dir { id: mut dir, .. }) = &*inode else { return Ok(inode) };
        let task = &self.process().task;
        for _ in 0..MAX_DEPTH {
            let Some((link, is_skipped)) = self.fs.inodes.shortcuts.step(dir) else { break };
            if is_skipped && !task.has_checked(dir) && !link.unlinked.load(Relaxed) {
                if self.entry_of(&link).await?.is_none() {
                    return Err(self.walk_again(&link).await);
                }
                task.note_checked(dir);
            }
            dir = link.dir();
        }
        Ok(inode)
    }

    /// The step stays unchecked: a kernel that is only confirming a name ignores the error, and
    /// asks the same directory again.
    async fn walk_again(&self, link: &Link) -> Error {
        let is_retry = self.take_detour().is_some();
        // The kernel walks again only once, so an `open` must get a node id that suits any file.
        let again = self.detour_anywhere(match syscall::current(self.tid).await {
            Syscall::Open { flags, .. } if flags & libc::O_DIRECTORY == 0 => Access(flags).want(),
            _ => Want::Read,
        });
        match is_retry {
            true => Why::Stale("another node has moved or removed it").at(&link.path()),
            false => again,
        }
    }
}
