//! Letting a directory's reader pass a crowd of requests for names.
//!
//! The kernel has one queue. At the end of a scan, hundreds of tasks look up and create their next files, and
//! each request of the reader and its holder would wait behind them all. So only two threads at a time work on
//! those names. Any more such requests wait here, and the kernel's queue stays short.

use std::collections::VecDeque;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;

use crate::eager::Eager;

/// They share the core's mutex, so more would only wait for each other.
const MOST_AT_ONCE: usize = 2;

#[derive(Default)]
pub(crate) struct Backlog(Mutex<State>);

#[derive(Default)]
struct State {
    running: usize,
    waiting: VecDeque<BoxFuture<'static, ()>>,
}

impl Backlog {
    /// Starts `handler` on this thread if there is a place, and otherwise in its turn. Call it inside the runtime.
    pub fn start(self: &Arc<Self>, eager: &Eager, handler: BoxFuture<'static, ()>) {
        let mut state = self.0.lock();
        if state.running >= MOST_AT_ONCE {
            return state.waiting.push_back(handler);
        }
        state.running += 1;
        drop(state);
        eager.poll(handler);
        if let Some(next) = self.next_or_leave() {
            // This thread is due back at the kernel's queue.
            let (backlog, eager) = (self.clone(), eager.clone());
            tokio::task::spawn_blocking(move || {
                let rest = std::iter::from_fn(|| backlog.next_or_leave());
                std::iter::once(next).chain(rest).for_each(|handler| eager.poll(handler));
            });
        }
    }

    fn next_or_leave(&self) -> Option<BoxFuture<'static, ()>> {
        let mut state = self.0.lock();
        let next = state.waiting.pop_front();
        state.running -= usize::from(next.is_none());
        next
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[tokio::test]
    async fn requests_beyond_the_places_start_in_order_once_one_is_free() {
        let (backlog, runtime) = (Arc::<Backlog>::default(), tokio::runtime::Handle::current());
        let (eager, (start, started)) = (Eager::new(runtime.clone()), channel());
        let [first, _second] = [0; MOST_AT_ONCE].map(|number| {
            let (backlog, eager, runtime) = (backlog.clone(), eager.clone(), runtime.clone());
            let (start, (release, released)) = (start.clone(), channel::<()>());
            let slow = async move { _ = (start.send(number), released.recv()) };
            runtime.spawn_blocking(move || backlog.start(&eager, Box::pin(slow)));
            assert_eq!(started.recv(), Ok(0));
            release
        });
        for number in 1..=3 {
            let start = start.clone();
            // One that waits for something else gives up its place.
            let waits = async move {
                start.send(number).unwrap();
                std::future::pending().await
            };
            backlog.start(&eager, Box::pin(waits));
        }
        assert!(started.try_recv().is_err());
        drop(first);
        assert_eq!(Vec::from_iter(started.iter().take(3)), [1, 2, 3]);
    }
}
