//! Reading a committed generation that has moved to the shared disk.
//!
//! Its file there becomes a copy of this node's own, for as long as anybody here has it open.

use std::sync::Arc;

use weir_core::{Generation, State};
use weir_data_logic::ReadError;

use super::file::File;

impl File {
    /// Does nothing unless `found` has moved. It waits for as long as the disk cannot be reached.
    pub async fn read_from_overflow(self: &Arc<Self>, found: &Generation) {
        let (&State::Committed(sum), Some(copy)) = (&found.state, &found.stowed) else { return };
        let (host, overflow) = (&self.files.host, self.files.host.store.overflow());
        let opened = tokio::select! {
            opened = overflow.open(self.id, **copy) => opened,
            () = self.wait(|file| (!file.is_read()).then_some(())) => return,
        };
        if let Some(blob) = opened.ok().filter(|blob| blob.sum() == Some(sum)) {
            return self.update(|file, cx| file.read_from_overflow(cx, blob, sum));
        }
        let is_listed = host.catalog.locate(self.id).await.is_some_and(|it| it.stowed.is_some());
        let error = if is_listed { ReadError::Damaged } else { ReadError::Gone };
        self.update(|file, cx| file.fail_reads(cx, &error));
    }
}
