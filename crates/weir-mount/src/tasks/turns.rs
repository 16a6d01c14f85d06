//! Lets a part begin without the root group's word that it has a slot, if no other part of its step wants one here.
//!
//! A worker has at least one slot, so that is within its limit. The root's leader is busiest just as a directory
//! fires. If it gives that slot to another part meanwhile, the other gives it up.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

/// By step.
#[derive(Default)]
pub(crate) struct Turns(Mutex<HashMap<Arc<str>, Weak<Ahead>>>);

/// It is locked while a part runs that is not known to have its slot.
#[derive(Default)]
struct Ahead(Arc<RwLock<()>>);

/// A part keeps this from its directory's firing until its command has ended.
pub(crate) struct Turn(Arc<Ahead>);

/// To be kept until the part has its slot, or has ended.
pub(crate) type Advance = OwnedRwLockWriteGuard<()>;

impl Turns {
    /// With an advance, the part may begin at once.
    pub fn take(&self, step: &Arc<str>) -> (Turn, Option<Advance>) {
        let mut steps = self.0.lock();
        let known = steps.entry(step.clone()).or_default();
        if let Some(shared) = known.upgrade() {
            return (Turn(shared), None);
        }
        let ahead = Arc::<Ahead>::default();
        *known = Arc::downgrade(&ahead);
        let advance = ahead.0.clone().try_write_owned().ok();
        (Turn(ahead), advance)
    }
}

impl Turn {
    /// For a part that has been given a slot, which another may have taken in advance.
    pub async fn come(&self) {
        drop(self.0.0.read().await);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_a_part_that_is_alone_begins_in_advance_and_the_next_waits_for_its_slot_to_be_known() {
        let (turns, step) = (Turns::default(), "image".into());
        let (first, advance) = turns.take(&step);
        let (second, none) = turns.take(&step);
        assert!(advance.is_some() && none.is_none() && turns.take(&"other".into()).1.is_some());
        assert!(second.come().now_or_never().is_none());
        drop((first, advance));
        assert!(second.come().now_or_never().is_some() && turns.take(&step).1.is_none());
        drop(second);
        assert!(turns.take(&step).1.is_some());
    }
}
