//! Writes that make a file longer, from before they are made until the kernel has dropped their pages.
//!
//! The kernel pads a file's last page with zeros, and shows them if it learns of a larger size first.

use std::ops::Range;

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Extensions(Mutex<Vec<Range<u64>>>);

/// One of them, for as long as it is kept.
pub(crate) struct Extension<'a>(&'a Extensions, Range<u64>);

impl Extensions {
    pub fn begin(&self, at: Range<u64>) -> Extension<'_> {
        self.0.lock().push(at.clone());
        Extension(self, at)
    }

    /// Those that a file of this size includes, or a part of which it does.
    pub fn below(&self, size: u64) -> Vec<Range<u64>> {
        self.0.lock().iter().filter(|at| at.start < size).cloned().collect()
    }
}

impl Drop for Extension<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        all.iter().position(|at| *at == self.1).map(|index| all.swap_remove(index));
    }
}
