//! How a node's full network is shared among the steps whose bytes come in.
//!
//! Left to TCP, the first step runs ahead and takes most of it. The later steps then have the end of
//! the night to themselves, and they cannot fill it, because each of their files waits for one node.
//!
//! So while a step is ahead of its readers and a later step's copies arrive too, its connections are
//! held to a window of what the node can take in two round trips, and the others to a few times that.
//! Any of them can still fill a network that is free. In a queue, their shares go with their windows.
//!
//! Repair gets the small window whenever any step's copies arrive.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use weir_core::NodeId;
use weir_store::Class;

use super::window::{Path, Window};

/// How long the earliest step's window lasts at full speed, beyond two round trips.
const SLACK: Duration = Duration::from_micros(250);
/// With fewer packets than this in a window, TCP waits for delayed acknowledgements.
const LEAST_PACKETS: u32 = 3;
/// How many times as large the other windows are.
const LATER_WEIGHT: u32 = 4;
/// A step counts for this long after its last large frame. One of small files needs no share.
const STEP_MEMORY: Duration = Duration::from_secs(1);
const LARGE_BYTES: u32 = 128 << 10;
/// The speed is taken over this much time in which frames were arriving.
const SAMPLE: Duration = Duration::from_millis(100);
/// It rises at once and falls by this for each sample, or small windows would make smaller ones.
const SLOWEST_FALL: f64 = 0.99;
const ROUND_TRIP_MEMORY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Intake(Mutex<Ledger>);

#[derive(Default)]
struct Ledger {
    /// When each rank's latest large frame began.
    ranks: BTreeMap<u8, Instant>,
    /// The same for files that nobody is reading yet.
    unread_ranks: BTreeMap<u8, Instant>,
    /// The least on any link with each peer. A link that is made in a queue may never see it.
    round_trips: HashMap<NodeId, (Duration, Instant)>,
    arriving: u32,
    counted_until: Option<Instant>,
    sample: (u64, Duration),
    /// Pauses between frames are left out, so a network that is not full shows its whole speed.
    bytes_per_s: Option<f64>,
}

/// A frame that is on its way in.
pub struct Arriving<'a> {
    intake: &'a Intake,
    bytes: u32,
}

impl Intake {
    /// Notes a frame for a blob of `class`, and sets the window of the connection that brings it.
    pub fn admit(
        &self,
        peer: NodeId,
        class: Class,
        is_read: bool,
        bytes: u32,
        window: &mut Window,
    ) -> Arriving<'_> {
        let rank = if let Class::Second { rank } = class { Some(rank) } else { None };
        let now = Instant::now();
        let mut ledger = self.0.lock();
        let weight = ledger.begin(rank, is_read, bytes, now);
        let weight =
            if class == Class::Repair && !ledger.ranks.is_empty() { Some(1) } else { weight };
        drop(ledger);
        let size = |weight| {
            let path = window.path()?;
            Some(self.0.lock().window_bytes(peer, path, now)?.saturating_mul(weight))
        };
        window.hold(weight.and_then(size));
        Arriving { intake: self, bytes }
    }
}

impl Drop for Arriving<'_> {
    fn drop(&mut self) {
        self.intake.0.lock().end(self.bytes, Instant::now());
    }
}

impl Ledger {
    /// Returns the weight of the frame's window, if it is to be held.
    fn begin(&mut self, rank: Option<u8>, is_read: bool, bytes: u32, now: Instant) -> Option<u32> {
        self.count(now);
        self.arriving += 1;
        self.ranks.retain(|_, seen| now - *seen < STEP_MEMORY);
        self.unread_ranks.retain(|_, seen| now - *seen < STEP_MEMORY);
        let seen = rank.filter(|_| bytes >= LARGE_BYTES).map(|rank| (rank, now));
        self.ranks.extend(seen);
        self.unread_ranks.extend(seen.filter(|_| !is_read));
        let latest = self.ranks.keys().next_back()?;
        let earliest = self.unread_ranks.keys().next().filter(|&rank| rank < latest)?;
        Some(if rank == Some(*earliest) && !is_read { 1 } else { LATER_WEIGHT })
    }

    fn end(&mut self, bytes: u32, now: Instant) {
        self.count(now);
        self.arriving -= 1;
        self.sample.0 += u64::from(bytes);
        if self.sample.1 >= SAMPLE {
            let (bytes, time) = std::mem::take(&mut self.sample);
            let least = self.bytes_per_s.map_or(0.0, |last| last * SLOWEST_FALL);
            self.bytes_per_s = Some(least.max(bytes as f64 / time.as_secs_f64()));
        }
    }

    fn count(&mut self, now: Instant) {
        if let Some(since) = self.counted_until.replace(now).filter(|_| self.arriving > 0) {
            self.sample.1 += now - since;
        }
    }

    /// The earliest step's window on a link with `peer`.
    fn window_bytes(&mut self, peer: NodeId, path: Path, now: Instant) -> Option<u32> {
        let least = self.round_trips.entry(peer).or_insert((path.round_trip, now));
        if path.round_trip <= least.0 || now - least.1 > ROUND_TRIP_MEMORY {
            *least = (path.round_trip, now);
        }
        let bytes = self.bytes_per_s? * (2 * least.0 + SLACK).as_secs_f64();
        Some((bytes as u32).max(path.packet_bytes * LEAST_PACKETS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Has 200 frames of 1 MB arrive, each in `takes` and one in `every`. Returns the time after.
    fn receive(ledger: &mut Ledger, mut now: Instant, takes: Duration, every: Duration) -> Instant {
        for _ in 0..200 {
            ledger.begin(Some(0), false, 1_000_000, now);
            ledger.end(1_000_000, now + takes);
            now += every;
        }
        now
    }

    fn window_kb(ledger: &mut Ledger, peer: u32, round_trip_us: u64, now: Instant) -> Option<u32> {
        let path = Path { round_trip: Duration::from_micros(round_trip_us), packet_bytes: 1500 };
        Some((ledger.window_bytes(NodeId(peer as _), path, now)? + 500) / 1000)
    }

    #[test]
    fn a_step_yields_only_while_a_later_one_brings_large_frames() {
        let (mut ledger, now) = (Ledger::default(), Instant::now());
        assert_eq!(ledger.begin(Some(0), false, LARGE_BYTES, now), None);
        assert_eq!(ledger.begin(None, false, LARGE_BYTES, now), None);
        assert_eq!(ledger.begin(Some(2), false, 4096, now), None);
        assert_eq!(ledger.begin(Some(1), false, LARGE_BYTES, now), Some(LATER_WEIGHT));
        assert_eq!(ledger.begin(None, false, LARGE_BYTES, now), Some(LATER_WEIGHT));
        assert_eq!(ledger.begin(Some(0), false, LARGE_BYTES, now + STEP_MEMORY / 2), Some(1));
        assert_eq!(ledger.begin(Some(0), false, LARGE_BYTES, now + STEP_MEMORY), None);
    }

    #[test]
    fn a_file_that_is_being_read_never_yields() {
        let (mut ledger, now) = (Ledger::default(), Instant::now());
        assert_eq!(ledger.begin(Some(1), false, LARGE_BYTES, now), None);
        assert_eq!(ledger.begin(Some(0), true, LARGE_BYTES, now), None);
        assert_eq!(ledger.begin(Some(0), false, LARGE_BYTES, now), Some(1));
        assert_eq!(ledger.begin(Some(0), true, LARGE_BYTES, now), Some(LATER_WEIGHT));
    }

    #[test]
    fn a_window_is_sized_for_the_network_and_not_for_the_pace_of_its_users() {
        let (mut ledger, now) = (Ledger::default(), Instant::now());
        assert_eq!(window_kb(&mut ledger, 1, 125, now), None);
        let now = receive(&mut ledger, now, MS, 100 * MS);
        assert_eq!(window_kb(&mut ledger, 1, 125, now), Some(500));
        let now = receive(&mut ledger, now, 5 * MS, 5 * MS);
        assert_eq!(window_kb(&mut ledger, 1, 125, now), Some(452));
    }

    #[test]
    fn a_far_peer_gets_a_larger_window_and_a_link_in_a_queue_does_not() {
        let mut ledger = Ledger::default();
        let now = receive(&mut ledger, Instant::now(), MS, MS);
        assert_eq!(window_kb(&mut ledger, 1, 125, now), Some(500));
        assert_eq!(window_kb(&mut ledger, 1, 5000, now), Some(500));
        assert_eq!(window_kb(&mut ledger, 2, 5000, now), Some(10_250));
        assert_eq!(window_kb(&mut ledger, 1, 5000, now + 2 * ROUND_TRIP_MEMORY), Some(10_250));
    }
}
