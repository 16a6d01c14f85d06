//! An experiment: after a read or write, watch for the next request for a moment before sleeping.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

pub(super) static DEVICE: OnceLock<OwnedFd> = OnceLock::new();

/// A setting of an experiment, from the server's environment.
pub(crate) fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

/// Spins when it is dropped.
pub(super) struct Spin;

impl Drop for Spin {
    fn drop(&mut self) {
        static LIMIT: LazyLock<Duration> =
            LazyLock::new(|| Duration::from_micros(setting("WEIR_SPIN_US", 0)));
        let Some(device) = DEVICE.get().filter(|_| !LIMIT.is_zero()) else { return };
        let mut ready = libc::pollfd { fd: device.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        let since = Instant::now();
        // SAFETY: the call only fills in `ready`.
        while since.elapsed() < *LIMIT && unsafe { libc::poll(&raw mut ready, 1, 0) } == 0 {}
    }
}
