//! Logging the ends of thousands of files a few hundred at a time, since each takes memory meanwhile.

use std::time::Duration;

use tokio::sync::Semaphore;

/// A task may have this many under way without waiting for anyone else's.
const UNPACED: usize = 4;
/// One that takes longer gives up its place, once the catalog answers. It may be waiting for room that the
/// next will make. Without the catalog, the next could only wait too.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(1);

pub(super) struct Pace(Semaphore);

impl Pace {
    pub fn new(at_once: usize) -> Self {
        Self(Semaphore::new(at_once))
    }

    /// `under_way` counts those of the file's task. The work is boxed only once its turn has come.
    pub async fn run<F: Future<Output = ()>, A: Future<Output = ()>>(
        &self,
        under_way: usize,
        work: impl FnOnce() -> F,
        catalog_answers: impl FnOnce() -> A,
    ) {
        if under_way <= UNPACED {
            return Box::pin(work()).await;
        }
        let place = self.0.acquire().await;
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
    use super::*;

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
