//! The ranges of a growing file that nobody has written, in it or in the file that it is a copy of.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use weir_core::Holes;
use weir_node::WriteError;

use crate::growing::file::GrowingFile;

impl GrowingFile {
    fn unwritten(&self) -> Vec<Range<u64>> {
        let inherited = self.inherited_holes.get().copied().unwrap_or_default();
        // Nothing says where the others were, so no zeros that the copy has left out count as written.
        let zeros_end = if inherited.has_more { 0 } else { self.zeros_end.load(Relaxed) };
        let Range { start, end } = inherited.shortest();
        [self.writer.holes(start..end.min(zeros_end)), self.writer.holes(zeros_end..u64::MAX)]
            .concat()
    }

    pub fn has_hole(&self) -> bool {
        self.writer.has_hole()
            && (self.zeros_end.load(Relaxed) == 0 || !self.unwritten().is_empty())
    }

    pub(super) fn holes(&self) -> Holes {
        Holes::of(&self.unwritten())
    }

    /// Cuts the file, or extends it with a hole.
    pub async fn truncate(&self, size: u64) -> Result<(), WriteError> {
        self.zeros_end.fetch_min(size, Relaxed);
        self.writer.truncate(size).await
    }
}
