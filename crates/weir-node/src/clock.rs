//! The two clocks that the core is told about, and an alarm on the steady one.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;
use weir_core::Now;

/// Unlike `Instant`, this counts time spent suspended, so a lease cannot outlive a sleep.
pub(crate) fn steady() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().unwrap_or_default()
}

pub use weir_archive::wall_ns;

pub(crate) fn now() -> Now {
    Now { steady: steady(), wall_ns: wall_ns() }
}

/// It wakes its thread once. Tokio's timers take two wake-ups for more than 64 ms, and stand still
/// while the host is suspended.
pub(crate) struct Alarm {
    timer: AsyncFd<OwnedFd>,
    /// Until it has rung.
    set_for: Option<Duration>,
}

impl Alarm {
    pub fn on(runtime: &Handle) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?;
        let _runtime = runtime.enter();
        // SAFETY: an `OwnedFd` keeps its one descriptor open for as long as it lives.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    /// Waits for a time on the [`steady`] clock. After a wait that was given up, it may return early.
    pub async fn until(&mut self, at: Duration) {
        if self.set_for.replace(at) != Some(at) {
            // Zero would turn it off.
            let it_value = at.max(Duration::from_nanos(1)).try_into().expect("it is a near time");
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)
                .expect("the timer and its time are valid");
        }
        match self.timer.readable().await {
            // Setting it again takes the place of a read.
            Ok(mut ready) => ready.clear_ready(),
            Err(_runtime_has_ended) => std::future::pending().await,
        }
        self.set_for = None;
    }
}
