//! Filling the kernel's page cache ahead of a program that works its way through a committed file.
//!
//! The kernel asks for 128 KiB at a time, and for a mapping it waits for each answer. Here several
//! threads hand it pages that it has not asked for yet.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Fs;
use super::handles::{Handle, Reader};
use super::reading::ReadRequest;

/// A program is followed once it has read this far with no larger gap than the next.
const LEAST_RUN_BYTES: u64 = 1 << 20;
const GAP_BYTES: u64 = 256 << 10;
const MOST_AHEAD_BYTES: u64 = 16 << 20;
const PIECE_BYTES: u64 = 512 << 10;

/// How many pieces are on their way at once.
static STORING: Semaphore = Semaphore::const_new(4);

/// The part of a file that one handle has read, or has been given, with no large gap.
#[derive(Default)]
pub(crate) struct Run(Mutex<Range<u64>>);

impl Run {
    /// Notes a request, and returns what is to be given next: as much again as the run before it.
    fn extend(&self, asked: Range<u64>) -> Range<u64> {
        let run = &mut *self.0.lock();
        if !(run.start..=run.end + GAP_BYTES).contains(&asked.start) {
            *run = asked.clone();
        }
        let ahead = Some(asked.end - run.start).filter(|&bytes| bytes >= LEAST_RUN_BYTES);
        let from = run.end.max(asked.end);
        run.end = from.max(asked.end + ahead.unwrap_or(0).min(MOST_AHEAD_BYTES));
        from..run.end
    }
}

impl Fs {
    /// Must be called before `read` is answered, while the kernel surely has the node id.
    pub fn store_ahead(self: &Arc<Self>, handle: &Arc<Handle>, reader: &Reader, read: ReadRequest) {
        let Some(Ok(size)) = reader.try_size() else { return };
        // These pages would not count as read, or could outlast a lock that drops them.
        let is_locked = handle.file.link.sharers.is_kept_under_lock();
        if reader.is_oversized || reader.coverage.is_some() || is_locked {
            return;
        }
        let next = reader.run.extend(read.offset..read.offset + read.len as u64);
        let (end, node_id) = (next.end.min(size), handle.file.node_id);
        for offset in (next.start..end).step_by(PIECE_BYTES as usize) {
            // Otherwise the id could stand for a later generation by then.
            self.inodes.hold(node_id);
            let (fs, handle) = (self.clone(), Arc::downgrade(handle));
            self.runtime.spawn(async move {
                fs.store(&handle, offset, (end - offset).min(PIECE_BYTES) as usize).await;
                fs.inodes.forget(node_id, 1);
            });
        }
    }

    async fn store(&self, handle: &Weak<Handle>, offset: u64, len: usize) -> Option<()> {
        let _turn = STORING.acquire().await.ok()?;
        let (handle, kernel) = (handle.upgrade()?, self.kernel.get()?.clone());
        let bytes = handle.file.reader()?.reading.read_vec(offset, len, false).await.ok()?;
        handle.opener.task.totals.bytes_read.fetch_add(len as u64, Relaxed);
        // It waits for any of these pages that the kernel is reading.
        let store = move || kernel.store(fuser::INodeNo(handle.file.node_id), offset, &bytes);
        tokio::task::spawn_blocking(store).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dense_run_is_read_ahead_and_nothing_twice() {
        let given = |step: u64| {
            let run = Run::default();
            let all = (0..64).map(|nth| run.extend(nth * step..nth * step + (128 << 10)));
            Vec::from_iter(all.filter(|next| !next.is_empty()))
        };
        assert_eq!(given(1 << 20), []);
        let dense = given(256 << 10);
        assert!(dense.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert!((16 << 20..=32 << 20).contains(&dense.last().unwrap().end));
    }
}
