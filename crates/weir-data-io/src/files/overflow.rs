//! A generation that has moved to the shared disk, whole or in parts.
//!
//! A whole one's file there becomes a copy of this node's own, for as long as anybody here has it open.

use std::sync::Arc;

use weir_core::{Generation, Seconds, State, Sum};
use weir_data_logic::{ReadError, WriteError};
use weir_store::Blob;

use super::file::File;
use super::mend::is_sound_at;

impl File {
    /// Comes before a commit. Its holders' parts are on one disk, so all may have been lost together. It
    /// waits for as long as that cannot be reached.
    pub async fn check_parts(
        self: &Arc<Self>,
        blob: &Arc<Blob>,
        sum: Sum,
        seconds: Seconds,
    ) -> Result<(), WriteError> {
        for start in blob.pieces_of_each_part() {
            // Boxed, or each of thousands of commits would have room for these.
            if Box::pin(blob.check_piece(start)).await.is_err() {
                self.clone().start_scrub(blob.clone());
                return Box::pin(self.check_seconds(sum, seconds)).await;
            }
        }
        Ok(())
    }

    async fn check_seconds(&self, sum: Sum, seconds: Seconds) -> Result<(), WriteError> {
        for second in seconds.iter() {
            if is_sound_at(&self.files.host, second.node(), self.id, sum).await {
                return Ok(());
            }
        }
        Err(WriteError::Damaged)
    }

    /// Does nothing unless `found` has moved. It waits for as long as the disk cannot be reached.
    pub async fn read_from_overflow(self: &Arc<Self>, found: &Generation) {
        let (&State::Committed(sum), Some(copy)) = (&found.state, &found.rare.stowed) else {
            return;
        };
        let (host, overflow) = (&self.files.host, self.files.host.store.overflow());
        let opened = tokio::select! {
            opened = overflow.open(self.id, **copy) => opened,
            () = self.wait(|file| (!file.is_read()).then_some(())) => return,
        };
        if let Some(blob) = opened.ok().filter(|blob| blob.sum() == Some(sum)) {
            return self.update(|file, cx| file.read_from_overflow(cx, blob, sum));
        }
        let is_listed =
            host.catalog.locate(self.id).await.is_some_and(|it| it.rare.stowed.is_some());
        let error = if is_listed { ReadError::Damaged } else { ReadError::Gone };
        self.update(|file, cx| file.fail_reads(cx, &error));
    }
}
