//! What `weir wait` needs to know of a process outside `weir run`, which is no logged task.

use std::collections::HashMap;

use parking_lot::Mutex;
use weir_core::{DirId, Filler, Name, digest};

/// Any more are known only by a short digest.
const MOST_PATHS: usize = 4096;

/// The directories that a process outside `weir run` has made, and whether it has written a file below each.
#[derive(Default)]
pub(crate) struct Directories {
    made: Mutex<Made>,
    /// Those that are to hear of its end. It is held while one hears of its beginning.
    pub told: tokio::sync::Mutex<Vec<(DirId, Filler)>>,
}

#[derive(Default)]
struct Made {
    first: HashMap<Name, bool>,
    /// Paths that share a digest pass for each other, which can only make a wait longer.
    later: HashMap<u16, bool>,
}

fn short_digest(path: &Name) -> u16 {
    digest(0, [&path[..]]) as u16
}

impl Directories {
    pub fn will_make(&self, path: &Name) {
        let Made { first, later } = &mut *self.made.lock();
        if first.len() < MOST_PATHS {
            first.insert(path.clone(), false);
        } else {
            later.entry(short_digest(path)).or_default();
        }
    }

    pub fn will_write(&self, path: &Name) {
        let (Made { first, later }, mut above) = (&mut *self.made.lock(), path.clone());
        while !first.is_empty() && !above.is_empty() {
            above = above.split().0.into();
            let made = first.get_mut(&above).or_else(|| later.get_mut(&short_digest(&above)));
            made.into_iter().for_each(|is_filling| *is_filling = true);
        }
    }

    pub fn has_written_in(&self, path: &Name) -> Option<bool> {
        let Made { first, later } = &*self.made.lock();
        first.get(path).or_else(|| later.get(&short_digest(path))).copied()
    }
}
