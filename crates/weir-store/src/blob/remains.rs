//! Sealing what a node has of a generation that is not whole, so that it is saved like any copy.

use std::sync::atomic::Ordering::Relaxed;

use super::Blob;
use crate::disk::index::Vouched;

impl Blob {
    /// Set while it is sealed as remains.
    pub fn vouched(&self) -> Option<Vouched> {
        self.state.lock().vouched.as_deref().copied()
    }

    /// Leaves a whole copy as it is. A change undoes this, and so does [`seal`](Self::seal).
    pub(crate) fn seal_as_remains(&self, vouched: Vouched) {
        let mut state = self.state.lock();
        if state.crc.is_some() && state.vouched.as_deref().is_none_or(|old| *old == vouched) {
            return;
        }
        if state.crc.take().is_some() {
            self.shared.unsealed.fetch_add(1, Relaxed);
            self.unsave(&mut state);
        }
        state.vouched = Some(Box::new(vouched));
        self.seal_locked(&mut state);
    }
}
