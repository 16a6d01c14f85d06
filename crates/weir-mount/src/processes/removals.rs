//! What is known of a process that removes names.

use std::sync::atomic::AtomicBool;

#[derive(Default)]
pub(crate) struct Removals {
    /// It is `weir rm`, which takes nothing back from `save_to`, not even of its own task's.
    pub keeps_copies: AtomicBool,
    /// It has removed a name from a store, and its end is being waited for.
    pub is_watched: AtomicBool,
}
