//! Sharing a disk that cannot keep up. A pipeline's first step has a source that will not wait,
//! and later steps can catch up afterwards, so the first gets most of what spilling frees.
//!
//! Later steps are held back only while the disk is at work, so it never idles on their account.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use crate::Class;

/// The first step takes this many bytes for each that later steps do.
const WEIGHT: i64 = 4;
/// The most that later steps can save up.
const MAX_CREDIT_BYTES: i64 = 4 << 20;

/// It changes under the lock on the free list.
#[derive(Default)]
pub struct Precedence {
    /// What later steps may take while the disk is behind.
    credit_bytes: AtomicI64,
    /// Set when the first step waits for memory, and cleared by the keeper.
    pub first_has_waited: AtomicBool,
}

impl Precedence {
    /// Notes what a write has taken while the disk is behind.
    pub fn taken(&self, class: Class, bytes: usize) {
        let change = match class {
            _ if is_first(class) => bytes as i64 / WEIGHT,
            Class::Home { .. } => -(bytes as i64),
            _ => return,
        };
        let credit_bytes = self.credit_bytes.load(Relaxed) + change;
        self.credit_bytes.store(credit_bytes.min(MAX_CREDIT_BYTES), Relaxed);
    }

    /// Second copies are never held back: their writers are, and that holds up no link.
    pub fn holds_back(&self, class: Class) -> bool {
        matches!(class, Class::Home { rank: 1.. }) && self.credit_bytes.load(Relaxed) < 0
    }
}

pub fn is_first(class: Class) -> bool {
    matches!(class, Class::Home { rank: 0 } | Class::Second { rank: 0 })
}
