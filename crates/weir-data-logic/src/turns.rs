//! A limit on how much of something is under way on a node, with a fair queue for the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use weir_core::GenId;

#[derive(Clone, Default)]
pub struct Turns(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    /// Saves taking the lock to find that nobody is due.
    has_due: AtomicBool,
}

#[derive(Default)]
struct Queue {
    limit: u64,
    used: u64,
    tickets: u64,
    waiting: BTreeMap<u64, (GenId, u64)>,
    due: Vec<GenId>,
}

/// A place in the queue, and then a part of the limit. Dropping it gives up either.
pub struct Turn {
    turns: Turns,
    ticket: u64,
    weight: u64,
}

impl Queue {
    /// One that is over the limit by itself goes alone.
    fn fits(&self, weight: u64) -> bool {
        self.used == 0 || self.used + weight <= self.limit
    }
}

impl Turns {
    /// Joins the queue. Unless its turn has come at once, `id` will be [due](Self::take_due).
    pub fn queue(&self, id: GenId, weight: u64, limit: u64) -> Turn {
        let mut queue = self.0.queue.lock();
        queue.limit = limit;
        queue.tickets += 1;
        let ticket = queue.tickets;
        if queue.waiting.is_empty() && queue.fits(weight) {
            queue.used += weight;
        } else {
            queue.waiting.insert(ticket, (id, weight));
        }
        Turn { turns: self.clone(), ticket, weight }
    }

    /// A turn, if one can be had now.
    pub fn try_take(&self, id: GenId, weight: u64, limit: u64) -> Option<Turn> {
        Some(self.queue(id, weight, limit)).filter(Turn::has_come)
    }

    /// The files whose turns have come since the last call.
    pub fn take_due(&self) -> Vec<GenId> {
        if !self.0.has_due.load(Relaxed) {
            return Vec::new();
        }
        let mut queue = self.0.queue.lock();
        self.0.has_due.store(false, Relaxed);
        std::mem::take(&mut queue.due)
    }
}

impl Turn {
    pub fn has_come(&self) -> bool {
        !self.turns.0.queue.lock().waiting.contains_key(&self.ticket)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queue = self.turns.0.queue.lock();
        if queue.waiting.remove(&self.ticket).is_none() {
            queue.used -= self.weight;
        }
        while let Some((_, &(id, weight))) = queue.waiting.first_key_value()
            && queue.fits(weight)
        {
            queue.waiting.pop_first();
            queue.used += weight;
            queue.due.push(id);
            self.turns.0.has_due.store(true, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::Incarnation;

    use super::*;

    #[test]
    fn turns_come_in_order_and_one_that_is_too_large_goes_alone() {
        let (turns, id) = (Turns::default(), |serial| GenId { home: Incarnation(1), serial });
        let [first, large, last] =
            [(0, 6), (1, 20), (2, 1)].map(|(n, w)| turns.queue(id(n), w, 10));
        assert_eq!([&first, &large, &last].map(Turn::has_come), [true, false, false]);
        assert!(turns.try_take(id(3), 1, 10).is_none());
        drop(first);
        assert_eq!((turns.take_due(), last.has_come()), (vec![id(1)], false));
        drop(large);
        assert_eq!((turns.take_due(), last.has_come()), (vec![id(2)], true));
    }
}
