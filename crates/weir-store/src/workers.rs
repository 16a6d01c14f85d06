//! Threads for disk calls, which exist only while there is work, and the evictor's bell.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::thread::Thread;

use parking_lot::Mutex;

/// Wakes the thread that answers it.
#[derive(Default)]
pub struct Bell(OnceLock<Thread>);

impl Bell {
    pub fn answered_by(&self, thread: Thread) {
        self.0.get_or_init(|| thread);
    }

    pub fn ring(&self) {
        if let Some(thread) = self.0.get() {
            thread.unpark();
        }
    }
}

type Work = Box<dyn FnOnce() + Send>;

/// Runs blocking work, a limited number at a time. Each piece of work holds arena memory, ends a
/// stalled write or is the only one of its kind, which bounds the queue.
pub struct Workers {
    limit: usize,
    state: Mutex<(usize, VecDeque<Work>)>,
}

impl Workers {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, state: Mutex::default() })
    }

    pub fn run(self: &Arc<Self>, urgent: bool, work: impl FnOnce() + Send + 'static) {
        let (running, queue) = &mut *self.state.lock();
        queue.insert(if urgent { 0 } else { queue.len() }, Box::new(work));
        if *running < self.limit {
            *running += 1;
            let workers = self.clone();
            blocking::unblock(move || {
                while let Some(work) = workers.next() {
                    work();
                }
            })
            .detach();
        }
    }

    fn next(&self) -> Option<Work> {
        let (running, queue) = &mut *self.state.lock();
        let work = queue.pop_front();
        *running -= usize::from(work.is_none());
        work
    }
}
