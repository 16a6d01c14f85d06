//! How much of the processor time that it wants a machine gets. A virtual one's host may take over half of it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::{CurrentSI, KernelStats};
use weir_core::Seat;

/// A shorter span has too few ticks to tell.
const LEAST_SPAN: Duration = Duration::from_secs(1);
/// Each span's share of the estimate, so that one bad second does not decide.
const NEW_WEIGHT: f64 = 0.25;
/// One idle tick in so many counts as wanted and given. With that, a part's speed at full size followed its pace.
const IDLE_TICKS_PER_WANTED: u64 = 5;
/// It is looked at this often, and a change of so many points is told.
const LOOK_EVERY: Duration = Duration::from_secs(2);
const LEAST_CHANGE: u8 = 10;

#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    ticks: u64,
    stolen_ticks: u64,
    stolen_share: f64,
}

static LAST: Mutex<Option<Reading>> = Mutex::new(None);

/// Returns this machine's pace once that is no longer what was last `told`.
pub async fn changed_pace(told: u8) -> u8 {
    loop {
        let pace = of_this_machine();
        if pace.abs_diff(told) >= LEAST_CHANGE {
            return pace;
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

/// See [`Seat::pace`]. It goes by the spans between the latest calls.
pub(crate) fn of_this_machine() -> u8 {
    let mut last = LAST.lock();
    if last.is_none_or(|it| it.at.elapsed() >= LEAST_SPAN)
        && let Ok(KernelStats { total: time, .. }) = KernelStats::current()
    {
        let stolen_ticks = time.steal.unwrap_or(0);
        let interrupts = time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
        let idle = (time.idle + time.iowait.unwrap_or(0)) / IDLE_TICKS_PER_WANTED;
        let ticks = time.user + time.nice + time.system + interrupts + idle + stolen_ticks;
        *last = Some(Reading::after(*last, ticks, stolen_ticks));
    }
    ((1.0 - last.map_or(0.0, |it| it.stolen_share)) * f64::from(Seat::FULL_PACE)).round() as u8
}

impl Reading {
    /// The first goes by all the time since the machine started.
    fn after(last: Option<Self>, ticks: u64, stolen_ticks: u64) -> Self {
        let (ticks_then, stolen_then) = last.map_or((0, 0), |it| (it.ticks, it.stolen_ticks));
        let span = ticks.saturating_sub(ticks_then).max(1);
        let share = stolen_ticks.saturating_sub(stolen_then).min(span) as f64 / span as f64;
        let stolen_share =
            last.map_or(share, |it| it.stolen_share + (share - it.stolen_share) * NEW_WEIGHT);
        Self { at: Instant::now(), ticks, stolen_ticks, stolen_share }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_a_lasting_loss_and_not_one_bad_span() {
        let mut reading = Reading::after(None, 1000, 0);
        let mut lose_half = || {
            reading =
                Reading::after(Some(reading), reading.ticks + 200, reading.stolen_ticks + 100);
            reading.stolen_share
        };
        assert!(lose_half() < 0.15);
        assert!((0..8).map(|_| lose_half()).last().is_some_and(|share| share > 0.45));
    }
}
