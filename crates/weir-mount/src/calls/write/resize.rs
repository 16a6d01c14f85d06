//! A change of size, beside its own task's mappings under other FUSE inodes.

use std::ops::Range;
use std::sync::Arc;

use crate::calls::pages::{self, ALL, MUTUAL_PATIENCE};
use crate::fs::Fs;
use crate::growing::file::GrowingFile;
use crate::handles::handle::{Handle, OpenFile};

/// While it lasts, those mappings write nothing back into what is being cut off. So they stay up to date.
pub(super) struct Resize {
    pub passed: Vec<Arc<OpenFile>>,
    /// Empty if the file grows.
    cut: Range<u64>,
}

impl Resize {
    pub async fn begin(by: &Handle, growing: &GrowingFile, cut: Range<u64>) -> Self {
        let passed = by.mappable_peers(growing.id);
        for file in &passed {
            file.seen.passing.begin(cut.clone()).await;
        }
        Self { passed, cut }
    }

    /// Tells the kernel under the other FUSE inodes. It knows under the handle's own.
    pub async fn end(self, fs: &Arc<Fs>, by: &Handle, growing: &Arc<GrowingFile>) {
        let peers = by.file.peers(growing.id);
        if !peers.is_empty() {
            let (fs, file, growing) = (fs.clone(), by.file.clone(), growing.clone());
            let mut told =
                tokio::spawn(
                    async move { pages::tell_peers(&fs, &file, &growing, ALL, None).await },
                );
            // The call holds up its own FUSE inode's pages, and so cannot wait. But once it has returned,
            // what is written back may be newer than it, and must be refused and not skipped.
            if tokio::time::timeout(MUTUAL_PATIENCE, &mut told).await.is_err()
                && !self.cut.is_empty()
            {
                let passed = self.passed.clone();
                passed.iter().for_each(|file| file.outdate_pages());
                tokio::spawn(async move {
                    drop(told.await);
                    for file in passed {
                        file.mend_pages(async {}).await;
                    }
                });
            }
        }
        self.stop_passing().await;
        pages::lower_sizes(peers, None).await;
    }

    /// The size is as it was, but changes may have been skipped.
    pub async fn give_up(self, growing: &GrowingFile) {
        if !self.passed.is_empty() && !self.cut.is_empty() {
            growing.fail("a truncation beside its mapping was cut short");
        }
        self.stop_passing().await;
    }

    async fn stop_passing(self) {
        for file in &self.passed {
            file.seen.passing.end(&self.cut).await;
        }
    }
}
