//! Bytes that are being written past a FUSE inode's page cache. A page that was read just before they
//! arrived must not be written back over them.

use std::ops::Range;

use tokio::sync::RwLock;

#[derive(Default)]
pub(crate) struct Passing(RwLock<Vec<Range<u64>>>);

impl Passing {
    /// It waits for the write-backs that have not heard of it.
    pub async fn begin(&self, at: Range<u64>) {
        self.0.write().await.push(at);
    }

    /// Once the pages have been dropped.
    pub async fn end(&self, at: &Range<u64>) {
        let mut ranges = self.0.write().await;
        ranges.iter().position(|it| it == at).map(|index| ranges.swap_remove(index));
    }

    /// The parts of `pages` that may be written back, for as long as the second result is kept.
    pub async fn spare(&self, pages: Range<u64>) -> (Vec<Range<u64>>, impl Sized) {
        let ranges = self.0.read().await;
        let mut parts = vec![pages];
        for skipped in ranges.iter().filter(|it| !it.is_empty()) {
            let split = |part: &Range<u64>| {
                [part.start..part.end.min(skipped.start), part.start.max(skipped.end)..part.end]
            };
            parts = parts.iter().flat_map(split).filter(|part| !part.is_empty()).collect();
        }
        (parts, ranges)
    }
}
