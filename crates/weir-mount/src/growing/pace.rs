//! Logging the ends of thousands of files a few hundred at a time, since each takes memory meanwhile.

use std::time::Duration;

use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, timeout_at};

/// A task may have this many under way without waiting for anyone else's.
const UNPACED: usize = 4;
/// One that takes longer gives up its place, once the catalog answers. It may be waiting for room that the
/// next will make. Without the catalog, the next could only wait too.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(1);

/// More than this many on one node are a burst, as at the end of a scan.
const BURST: usize = 16;
/// How long new work gives way to a burst. One that lasts longer is waiting for something else.
const BURST_GOES_FIRST_FOR: Duration = Duration::from_millis(250);

pub(super) struct Pace {
    places: Semaphore,
    /// How many are under way, and since when they have been a burst.
    load: watch::Sender<(usize, Instant)>,
}

struct Counted<'a>(&'a Pace);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.load.send_if_modified(|(count, _)| {
            *count -= 1;
            *count == BURST
        });
    }
}

impl Pace {
    pub fn new(at_once: usize) -> Self {
        Self { places: Semaphore::new(at_once), load: watch::Sender::new((0, Instant::now())) }
    }

    fn count(&self) -> Counted<'_> {
        self.load.send_if_modified(|(count, since)| {
            *count += 1;
            if *count == BURST + 1 {
                *since = Instant::now();
            }
            false
        });
        Counted(self)
    }

    /// Returns at once, unless there is a young burst.
    pub async fn give_way(&self) {
        let (count, since) = *self.load.borrow();
        if count > BURST {
            let mut load = self.load.subscribe();
            let is_over = load.wait_for(|&(count, began)| count <= BURST || began != since);
            drop(timeout_at(since + BURST_GOES_FIRST_FOR, is_over).await);
        }
    }

    /// `under_way` counts those of the file's task. The work is boxed only once its turn has come.
    pub async fn run<F: Future<Output = ()>, A: Future<Output = ()>>(
        &self,
        under_way: usize,
        work: impl FnOnce() -> F,
        catalog_answers: impl FnOnce() -> A,
    ) {
        let _counted = self.count();
        if under_way <= UNPACED {
            return Box::pin(work()).await;
        }
        let place = self.places.acquire().await;
        let paced = async {
            let give_way = async {
                tokio::time::sleep(PLACE_KEPT_FOR).await;
                Box::pin(catalog_answers()).await;
                drop(place);
                std::future::pending().await
            };
            tokio::select! {
                () = work() => {}
                () = give_way => {}
            }
        };
        Box::pin(paced).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn new_work_gives_way_only_to_a_burst_and_not_for_ever() {
        let (pace, began) = (Pace::new(1), Instant::now());
        let mut under_way = Vec::from_iter((0..BURST).map(|_| pace.count()));
        assert_eq!(pace.give_way().now_or_never(), Some(()));
        under_way.push(pace.count());
        pace.give_way().await;
        assert!(began.elapsed() >= BURST_GOES_FIRST_FOR);
    }

    #[tokio::test]
    async fn a_stalled_end_holds_up_the_next_only_for_a_while() {
        let (pace, began) = (Pace::new(1), tokio::time::Instant::now());
        tokio::select! {
            biased;
            () = pace.run(UNPACED + 1, std::future::pending, async || ()) => unreachable!(),
            () = pace.run(UNPACED + 1, async || (), async || ()) => assert!(began.elapsed() >= PLACE_KEPT_FOR),
        }
    }
}
