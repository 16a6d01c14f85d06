//! Files' timers. Those of one kind are equally long, so each kind is a plain queue.

use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use weir_core::GenId;
use weir_data_logic::Timer;

/// Timers that are due close together ring together, so that a run of files wakes no thread for each.
const RING_GAP: Duration = Duration::from_millis(10);
const KINDS: usize = 1 + Timer::ALL.len();

pub struct Timers([mpsc::UnboundedSender<(Instant, GenId)>; KINDS]);

pub struct Queue {
    /// None for the files that are to be tended at once.
    pub timer: Option<Timer>,
    set: mpsc::UnboundedReceiver<(Instant, GenId)>,
    woken_at: Instant,
}

impl Timers {
    pub fn new() -> (Self, impl Iterator<Item = Queue>) {
        let channels = [(); KINDS].map(|()| mpsc::unbounded_channel());
        let timers = Self(channels.each_ref().map(|channel| channel.0.clone()));
        let kinds = std::iter::once(None).chain(Timer::ALL.map(Some));
        let queue = |(timer, (_, set))| Queue { timer, set, woken_at: Instant::now() };
        (timers, kinds.zip(channels).map(queue))
    }

    pub fn set(&self, timer: Option<Timer>, id: GenId) {
        let (index, delay) = timer.map_or((0, Duration::ZERO), |it| (1 + it as usize, it.delay()));
        let _ = self.0[index].send((Instant::now() + delay, id));
    }
}

impl Queue {
    /// The next file whose timer rings, and how late this thread woke if it had to sleep for that.
    pub async fn next(&mut self) -> Option<(GenId, Option<Duration>)> {
        let (due, id) = self.set.recv().await?;
        if due <= Instant::now() {
            return Some((id, None));
        }
        let gap = self.timer.map_or(RING_GAP, |timer| timer.delay().min(RING_GAP));
        self.woken_at = due.max(self.woken_at + gap);
        sleep_until(self.woken_at).await;
        Some((id, Some(self.woken_at.elapsed())))
    }
}
