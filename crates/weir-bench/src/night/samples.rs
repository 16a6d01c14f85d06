//! What a host's cores and link are doing. Samples are dense just after each scan's end.

use std::net::ToSocketAddrs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use super::timing::Clock;

const LEAST_GAP_US: i64 = 50_000;

/// Running totals. Times of cores are in milliseconds, and all but the server's are the whole machine's.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at_us: i64,
    pub server: f64,
    /// The server's time is part of this.
    pub busy: f64,
    pub disk: f64,
    /// Taken from a virtual machine by its host.
    pub stolen: f64,
    pub idle: f64,
    pub sent: f64,
    pub received: f64,
}

impl Sample {
    /// Combines the totals of two samples, one by one.
    pub fn zip(self, other: Self, with: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            at_us: self.at_us,
            server: with(self.server, other.server),
            busy: with(self.busy, other.busy),
            disk: with(self.disk, other.disk),
            stolen: with(self.stolen, other.stolen),
            idle: with(self.idle, other.idle),
            sent: with(self.sent, other.sent),
            received: with(self.received, other.received),
        }
    }

    pub fn all_cores(&self) -> f64 {
        self.busy + self.disk + self.stolen + self.idle
    }

    /// What was added from one time to another, taking rates to be steady between samples.
    pub fn between(samples: &[Self], from_us: i64, to_us: i64) -> Self {
        let at = |us: i64| {
            let (earlier, later) = samples.split_at(samples.partition_point(|it| it.at_us <= us));
            let (Some(before), Some(after)) = (earlier.last(), later.first()) else {
                return earlier.last().or(later.first()).copied().unwrap_or_default();
            };
            let share = (us - before.at_us) as f64 / (after.at_us - before.at_us) as f64;
            before.zip(*after, |before, after| before + (after - before) * share)
        };
        at(to_us).zip(at(from_us), |to, from| to - from)
    }
}

pub struct Sampler {
    stop: mpsc::Sender<()>,
    thread: JoinHandle<Result<Vec<Sample>>>,
}

impl Sampler {
    pub fn start(address: &str, server: Option<i32>, clock: Clock, scan_us: i64) -> Result<Self> {
        let (interface, server) = (interface_of(address)?, server.map(Process::new).transpose()?);
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let first = sample(&interface, server.as_ref(), clock)?;
            let mut samples = Vec::new();
            loop {
                let into_us = clock.now_us().rem_euclid(scan_us);
                let gap_us = (into_us / 8).max(LEAST_GAP_US).min(scan_us - into_us);
                let end = stopped.recv_timeout(Duration::from_micros(gap_us as u64));
                let now = sample(&interface, server.as_ref(), clock)?;
                samples.push(now.zip(first, |now, first| now - first));
                if end != Err(RecvTimeoutError::Timeout) {
                    return Ok(samples);
                }
            }
        });
        Ok(Self { stop, thread })
    }

    pub fn finish(self) -> Result<Vec<Sample>> {
        drop(self.stop);
        self.thread.join().ok().context("the sampler panicked")?
    }
}

fn interface_of(address: &str) -> Result<String> {
    let wanted: Vec<_> = (address, 0).to_socket_addrs()?.map(|socket| socket.ip()).collect();
    let own = nix::ifaddrs::getifaddrs()?.find(|interface| {
        let ip = interface.address.and_then(|address| Some(address.as_sockaddr_in()?.ip()));
        ip.is_some_and(|ip| wanted.contains(&ip.into()))
    });
    Ok(own.with_context(|| format!("{address} is no IPv4 address of this host"))?.interface_name)
}

fn sample(interface: &str, server: Option<&Process>, clock: Clock) -> Result<Sample> {
    let at_us = clock.now_us();
    let ms = |ticks: u64| (ticks * 1000 / procfs::ticks_per_second()) as f64;
    let server = server.map(Process::stat).transpose().context("the server has ended")?;
    let cores = KernelStats::current()?.total;
    let interrupts = cores.irq.unwrap_or(0) + cores.softirq.unwrap_or(0);
    let link = procfs::net::dev_status()?.remove(interface).context("the link has gone")?;
    Ok(Sample {
        at_us,
        server: server.map_or(0.0, |stat| ms(stat.utime + stat.stime)),
        busy: ms(cores.user + cores.nice + cores.system + interrupts),
        disk: ms(cores.iowait.unwrap_or(0)),
        stolen: ms(cores.steal.unwrap_or(0)),
        idle: ms(cores.idle),
        sent: link.sent_bytes as f64,
        received: link.recv_bytes as f64,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_gets_its_share_of_each_gap_and_nothing_from_outside_the_samples() {
        let samples = [(0, 0.0), (100, 10.0), (200, 110.0)].map(|(at_us, sent)| Sample {
            at_us,
            sent,
            ..Sample::default()
        });
        assert_eq!(Sample::between(&samples, 50, 150).sent, 55.0);
        assert_eq!(Sample::between(&samples, -50, 900).sent, 110.0);
        assert_eq!(Sample::between(&[], 0, 900).sent, 0.0);
    }
}
