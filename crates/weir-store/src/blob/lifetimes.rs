//! How long each step's files have lately lived. A file that is about to be freed is not worth
//! spilling, and the store learns which those are without knowing the rules.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use weir_data_logic::room::{Class, MAX_RANK};

/// A moving average for each rank in milliseconds, or 0 until one of its files has been freed.
#[derive(Default)]
pub struct Lifetimes([AtomicU32; MAX_RANK as usize + 1]);

impl Lifetimes {
    fn of(&self, class: Class) -> Option<&AtomicU32> {
        match class {
            Class::Home { rank } | Class::Second { rank } => {
                self.0.get(rank.min(MAX_RANK) as usize)
            }
            Class::Overdue { .. } | Class::Repair | Class::Cache => None,
        }
    }

    pub fn note(&self, class: Class, lived_ms: u32) {
        if let Some(mean) = self.of(class) {
            let old_ms = Some(mean.load(Relaxed)).filter(|&ms| ms > 0).unwrap_or(lived_ms);
            mean.store(((7 * u64::from(old_ms) + u64::from(lived_ms)) / 8).max(1) as u32, Relaxed);
        }
    }

    /// How much longer a file of this age should live, unless it seems to be here for good.
    pub fn remaining_ms(&self, class: Class, age_ms: u32) -> Option<u64> {
        let (mean_ms, age_ms) = (u64::from(self.of(class)?.load(Relaxed)), u64::from(age_ms));
        // Lifetimes vary, so one that has passed the mean is not taken to end at once.
        (mean_ms > 0 && age_ms < 4 * mean_ms + 1000)
            .then(|| mean_ms.saturating_sub(age_ms).max(age_ms / 2))
    }
}
