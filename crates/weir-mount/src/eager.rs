//! Running futures without waking a thread for them.
//!
//! `spawn` wakes a worker, which usually finds that the future must wait and goes back to sleep.
//! Here the first poll is the caller's. Once the future can go on, it is given to a thread that is
//! awake with nothing to do, if there is one, and otherwise to the runtime.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

type Errand = BoxFuture<'static, ()>;

#[derive(Clone)]
pub(crate) struct Eager(Arc<Desk>);

struct Desk {
    runtime: Handle,
    tray: Mutex<Tray>,
}

/// It holds one errand, and none while another runs: that one may be waiting for it.
#[derive(Default)]
enum Tray {
    #[default]
    Unattended,
    Empty,
    Full(Errand),
}

/// While it lives, its thread must keep calling [`Shift::run`].
pub(crate) struct Shift<'a>(&'a Eager);

struct Sleeper {
    errands: Eager,
    state: Mutex<State>,
}

enum State {
    Polling,
    Asleep(Errand),
    Woken,
}

impl Wake for Sleeper {
    fn wake(self: Arc<Self>) {
        let state = std::mem::replace(&mut *self.state.lock(), State::Woken);
        if let State::Asleep(errand) = state {
            self.errands.resume(errand);
        }
    }
}

impl Eager {
    pub fn new(runtime: Handle) -> Self {
        Self(Arc::new(Desk { runtime, tray: Mutex::default() }))
    }

    /// Runs `future` on this thread as far as it goes without waiting, and the rest elsewhere.
    pub fn start(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.poll(Box::pin(future));
    }

    /// As [`Eager::start`], for a caller that may hold locks.
    pub fn start_elsewhere(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.resume(Box::pin(future));
    }

    /// One thread at a time may call this.
    pub fn attend(&self) -> Shift<'_> {
        *self.0.tray.lock() = Tray::Empty;
        Shift(self)
    }

    /// As [`Eager::start`], for a future that is boxed already.
    pub fn poll(&self, mut errand: Errand) {
        let _entered = self.0.runtime.enter();
        let sleeper = Arc::new(Sleeper { errands: self.clone(), state: State::Polling.into() });
        let waker = Waker::from(sleeper.clone());
        if errand.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            return;
        }
        let before = std::mem::replace(&mut *sleeper.state.lock(), State::Asleep(errand));
        if matches!(before, State::Woken) {
            waker.wake();
        }
    }

    fn resume(&self, errand: Errand) {
        if let tray @ Tray::Empty = &mut *self.0.tray.lock() {
            *tray = Tray::Full(errand);
            return;
        }
        let errands = self.clone();
        self.0.runtime.spawn(async move { errands.poll(errand) });
    }
}

impl Shift<'_> {
    /// Runs an errand that can go on, if there is one.
    pub fn run(&self) -> bool {
        let is_due = matches!(*self.0.0.tray.lock(), Tray::Full(_));
        if is_due {
            self.leave();
            *self.0.0.tray.lock() = Tray::Empty;
        }
        is_due
    }

    fn leave(&self) {
        let tray = std::mem::take(&mut *self.0.0.tray.lock());
        if let Tray::Full(errand) = tray {
            self.0.poll(errand);
        }
    }
}

impl Drop for Shift<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_wake_during_or_after_the_first_poll_is_not_lost() {
        let errands = Eager::new(Handle::current());
        let ((go, went), (end, ended)) = (oneshot::channel(), oneshot::channel());
        errands.start(async { end.send(went.await.unwrap()).unwrap() });
        errands.start(async {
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

    #[tokio::test]
    async fn an_attending_thread_takes_one_errand_and_the_runtime_the_rest() {
        let (errands, (end, mut ended)) =
            (Eager::new(Handle::current()), tokio::sync::mpsc::unbounded_channel());
        let [first, second, third] = [1, 2, 3].map(|number| {
            let ((go, went), end) = (oneshot::channel::<()>(), end.clone());
            errands.start(async move { end.send((number, went.await.is_ok())).unwrap() });
            go
        });
        let shift = errands.attend();
        assert!(!shift.run());
        first.send(()).and(second.send(())).unwrap();
        assert_eq!(ended.recv().await, Some((2, true)));
        assert!(shift.run());
        third.send(()).unwrap();
        drop(shift);
        assert_eq!([ended.try_recv(), ended.try_recv()], [Ok((1, true)), Ok((3, true))]);
    }
}
