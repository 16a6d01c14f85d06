//! What tasks have lately made from this node's files that are kept for other readers too.
//!
//! Such a file may go to disk after one reader has ended, and be freed by another, which knows nothing of the
//! first one's outputs. Those are its *heirs*.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use weir_core::GenId;

/// By then an output has gone to disk for its age.
const REMEMBERED_FOR: Duration = Duration::from_secs(90);
/// About 1 MiB. Beyond it, the oldest are forgotten.
const MOST_IDS: usize = 1 << 16;

pub struct Will {
    at: Instant,
    inputs: Box<[GenId]>,
    pub heirs: Box<[GenId]>,
}

#[derive(Default)]
pub struct Heirs(Mutex<Wills>);

/// Oldest first.
#[derive(Default)]
struct Wills {
    all: VecDeque<Arc<Will>>,
    weight: usize,
}

impl Will {
    /// Its size, in ids.
    fn weight(&self) -> usize {
        self.inputs.len() + self.heirs.len() + 8
    }
}

impl Heirs {
    pub fn add(&self, inputs: Vec<GenId>, heirs: Vec<GenId>) {
        let will = Will { at: Instant::now(), inputs: inputs.into(), heirs: heirs.into() };
        let Wills { all, weight } = &mut *self.0.lock();
        *weight += will.weight();
        all.push_back(will.into());
        while let Some(old) =
            all.pop_front_if(|it| *weight > MOST_IDS || it.at.elapsed() > REMEMBERED_FOR)
        {
            *weight -= old.weight();
        }
    }

    pub fn of(&self, inputs: &[GenId]) -> Vec<Arc<Will>> {
        let inputs = HashSet::<_>::from_iter(inputs);
        let is_of_one = |will: &&Arc<Will>| will.inputs.iter().any(|it| inputs.contains(it));
        self.0.lock().all.iter().filter(is_of_one).cloned().collect()
    }

    /// For one whose heirs have been put on disk.
    pub fn forget(&self, will: &Arc<Will>) {
        let Wills { all, weight } = &mut *self.0.lock();
        if let Some(nth) = all.iter().position(|it| Arc::ptr_eq(it, will)) {
            all.remove(nth);
            *weight -= will.weight();
        }
    }
}
