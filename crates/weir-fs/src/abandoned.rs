//! Changes whose callers have left before the answer came.
//!
//! Such a change may still take effect. Whoever comes after its caller, as a lock's next holder or as a
//! task's retry, must therefore wait for it.

use std::collections::BTreeSet;

use futures_util::future::BoxFuture;
use tokio::sync::watch;
use weir_core::Refusal;

/// The numbers of a node's abandoned changes that have no answer yet.
#[derive(Clone, Default)]
pub(crate) struct Abandoned(watch::Sender<Numbers>);

#[derive(Default)]
struct Numbers {
    next: u64,
    unanswered: BTreeSet<u64>,
}

/// Hands its change to `abandon`, if it is dropped before that has ended.
struct UnderWay<T, F: FnMut(BoxFuture<'static, T>)> {
    change: Option<BoxFuture<'static, T>>,
    abandon: F,
}

impl<T, F: FnMut(BoxFuture<'static, T>)> Drop for UnderWay<T, F> {
    fn drop(&mut self) {
        if let Some(change) = self.change.take() {
            (self.abandon)(change);
        }
    }
}

impl Abandoned {
    /// Awaits `change`. If this future is dropped first, `spawn` gets the rest, which counts as abandoned.
    pub async fn see_through<T: 'static>(
        &self,
        change: BoxFuture<'static, T>,
        spawn: impl Fn(BoxFuture<'static, ()>),
    ) -> T {
        let abandon = |change: BoxFuture<'static, T>| spawn(self.count(change));
        let mut under_way = UnderWay { change: None, abandon };
        let answer = under_way.change.insert(change).await;
        under_way.change = None;
        answer
    }

    /// Counts `change` as abandoned from now on, until the future that this returns has run it to its end.
    pub fn count(&self, change: impl Future + Send + 'static) -> BoxFuture<'static, ()> {
        let (numbers, mut number) = (self.0.clone(), 0);
        numbers.send_modify(|numbers| {
            (number, numbers.next) = (numbers.next, numbers.next + 1);
            numbers.unanswered.insert(number);
        });
        Box::pin(async move {
            change.await;
            numbers.send_modify(|numbers| _ = numbers.unanswered.remove(&number));
        })
    }

    /// Returns once each change that has been abandoned so far has ended.
    pub async fn outlast(&self) {
        let end = self.0.borrow().next;
        let have_ended = |numbers: &Numbers| numbers.unanswered.range(..end).next().is_none();
        drop(self.0.subscribe().wait_for(have_ended).await);
    }
}

/// Tells a change that runs in a task of its own whether its caller still waits.
pub(crate) struct CallersWait(pub watch::Sender<()>);

impl CallersWait {
    /// Runs the steps that come before a change is sent, and gives them up if the caller leaves.
    pub async fn prepare<T>(&self, steps: impl Future<Output = T>) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            () = self.0.closed() => Err(Refusal::Invalid("its caller has left".into())),
            prepared = steps => Ok(prepared),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_a_change_whose_caller_has_left_is_waited_for_and_only_until_its_answer() {
        let (abandoned, rest) = (Abandoned::default(), Cell::new(None));
        let (answer, answered) = tokio::sync::oneshot::channel::<()>();
        let mut call =
            Box::pin(abandoned.see_through(answered.boxed(), |left| rest.set(Some(left))));
        assert!((&mut call).now_or_never().is_none());
        assert!(abandoned.outlast().now_or_never().is_some());
        drop(call);
        let mut successor = Box::pin(abandoned.outlast());
        assert!((&mut successor).now_or_never().is_none());
        let _later = abandoned.count(std::future::pending::<()>());
        answer.send(()).unwrap();
        rest.take().unwrap().now_or_never().unwrap();
        assert!(successor.now_or_never().is_some());
    }
}
