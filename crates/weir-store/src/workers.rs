//! Threads for disk calls, and the evictor's bell.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// How long a thread waits for more work, unless it is the last.
const IDLE_LIMIT: Duration = Duration::from_millis(500);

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
///
/// One thread always stays, so the work goes on when the user's tasks have used up `ulimit -u`.
pub struct Workers {
    limit: usize,
    pool: Arc<Pool>,
}

#[derive(Default)]
struct Pool {
    state: Mutex<State>,
    has_news: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Work>,
    threads: usize,
    is_closed: bool,
}

impl Workers {
    pub fn new(limit: usize) -> Arc<Self> {
        let workers = Self { limit, pool: Arc::default() };
        workers.grow(&mut workers.pool.state.lock());
        Arc::new(workers)
    }

    pub fn run(&self, urgent: bool, work: impl FnOnce() + Send + 'static) {
        let state = &mut *self.pool.state.lock();
        state.queue.insert(if urgent { 0 } else { state.queue.len() }, Box::new(work));
        if !self.pool.has_news.notify_one() && state.threads < self.limit {
            self.grow(state);
        }
    }

    /// Runs `work`, and gives its result.
    pub async fn call<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (reply, result) = tokio::sync::oneshot::channel();
        self.run(false, move || drop(reply.send(work())));
        result.await.expect("all work is run")
    }

    /// A thread that is refused is asked for again with the next piece of work.
    fn grow(&self, state: &mut State) {
        let pool = self.pool.clone();
        let thread = thread::Builder::new().name("weir-disk".into()).spawn(move || pool.serve());
        state.threads += usize::from(thread.is_ok());
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.pool.state.lock().is_closed = true;
        self.pool.has_news.notify_all();
    }
}

impl Pool {
    fn serve(&self) {
        let (mut state, mut has_idled) = (self.state.lock(), false);
        loop {
            if let Some(work) = state.queue.pop_front() {
                MutexGuard::unlocked(&mut state, work);
                has_idled = false;
            } else if state.is_closed || has_idled && state.threads > 1 {
                return state.threads -= 1;
            } else if state.threads > 1 {
                has_idled = self.has_news.wait_for(&mut state, IDLE_LIMIT).timed_out();
            } else {
                self.has_news.wait(&mut state);
            }
        }
    }
}
