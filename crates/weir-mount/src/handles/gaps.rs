//! A read beside a write that is half made. See [`super::claims`].

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::handles::handle::{Content, OpenFile};

const LOOK_EVERY: Duration = Duration::from_millis(1);

impl OpenFile {
    /// Whether thread `tid` could read zeros in place of a half-made write, through whichever handle that is made.
    pub fn has_gap_for(self: &Arc<Self>, tid: u32) -> bool {
        let Content::Growing(growing) = self.content() else { return false };
        let has_claim =
            |file: &Arc<Self>| file.handles().iter().any(|it| it.claims.is_open_beside(tid));
        growing.ring_slot.has_misled.load(SeqCst)
            && (has_claim(self) || self.peers(growing.id).iter().any(has_claim))
    }

    pub async fn until_filled(self: &Arc<Self>, tid: u32) {
        while self.has_gap_for(tid) {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
