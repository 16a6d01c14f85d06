//! Starting a future without waking another thread.
//!
//! `spawn` wakes a worker, which usually finds that the future must wait and goes back to sleep.
//! Here the first poll is the caller's, and the runtime hears of the future once it can go on.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

struct Sleeper {
    runtime: Handle,
    state: Mutex<State>,
}

enum State {
    FirstPoll,
    Asleep(BoxFuture<'static, ()>),
    Woken,
}

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        let state = std::mem::replace(&mut *self.state.lock(), State::Woken);
        if let State::Asleep(future) = state {
            self.runtime.spawn(future);
        }
    }
}

/// Runs `future` on this thread as far as it goes without waiting, and the rest on `runtime`.
pub(crate) fn start(runtime: &Handle, future: impl Future<Output = ()> + Send + 'static) {
    let _entered = runtime.enter();
    let mut future = Box::pin(future);
    let sleeper = Arc::new(Sleeper { runtime: runtime.clone(), state: State::FirstPoll.into() });
    let waker = Waker::from(sleeper.clone());
    if future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
        return;
    }
    let before = std::mem::replace(&mut *sleeper.state.lock(), State::Asleep(future));
    if matches!(before, State::Woken) {
        waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_wake_during_or_after_the_first_poll_is_not_lost() {
        let ((go, went), (end, ended)) = (oneshot::channel(), oneshot::channel());
        start(&Handle::current(), async { end.send(went.await.unwrap()).unwrap() });
        start(&Handle::current(), async {
            let mut is_first = true;
            std::future::poll_fn(|context| {
                context.waker().wake_by_ref();
                if std::mem::take(&mut is_first) { std::task::Poll::Pending } else { ().into() }
            })
            .await;
            go.send(7).unwrap();
        });
        assert_eq!(ended.await, Ok(7));
    }
}
