//! Files that are freed or saved by their rules, and streams that are long enough to get rings.

use fastrand::Rng;

use super::night::Scan;
use super::{Job, Writing};
use crate::rules::{Rule, Step, successor};

const STREAM_BYTES: u64 = 48 << 20;
const STREAM_CALL_BYTES: [u64; 6] = [4096, 16_381, 65_536, 262_144, 1 << 20, 3_000_001];
/// Each call is two lines of the record.
const MOST_CALLS: u64 = 3000;

/// The small files that may go with a scan. No directory rule covers them.
pub(super) fn kept_names(scan_folder: &str) -> [String; 3] {
    let folder = scan_folder.replace("/scan-", "/kept-");
    ["0.once", "1.until", "2.saved"].map(|name| format!("{folder}/{name}"))
}

/// A scan may have one of these.
pub(super) fn stream_names(scan_folder: &str) -> [String; 4] {
    let folder = scan_folder.replace("/scan-", "/stream-");
    ["0.once", "1.close", "2.short", "3.exit"].map(|name| format!("{folder}/{name}"))
}

pub(super) fn is_stream(path: &str) -> bool {
    path.contains("/stream-")
}

/// A stream's size and calls. Half go at full speed.
pub(super) fn draw_stream(path: &str, rng: &mut Rng) -> Writing {
    let call_bytes = draw_call_bytes(rng);
    let most = STREAM_BYTES.min(call_bytes * MOST_CALLS);
    let size = rng.u64(most / 4..=most);
    let pause_us = if rng.bool() { 0 } else { rng.u64(..2_000_000) * call_bytes / size };
    Writing { call_bytes, pause_us, ..Writing::new(vec![(path.to_owned(), size)]) }
}

/// A follower with one thread, or with more, which the preloaded library treats differently.
pub(super) fn draw_follower(path: &str, rng: &mut Rng) -> Job {
    let (paths, call_bytes) = (vec![path.to_owned()], draw_call_bytes(rng) as usize);
    if rng.bool() { Job::Read { paths, call_bytes } } else { Job::ReadInTurn { paths, call_bytes } }
}

fn draw_call_bytes(rng: &mut Rng) -> u64 {
    STREAM_CALL_BYTES[rng.usize(..STREAM_CALL_BYTES.len())]
}

/// Writes a file, and then does what must not free it, and what must.
pub(super) fn relay(scan: Scan, path: String, mut rng: Rng) {
    let paths = vec![path.clone()];
    if !scan.write(paths.clone(), rng.fork()) {
        return;
    }
    let rule = Rule::of(&path);
    let first = match rule {
        Rule::Saved => Job::AwaitSaved { path: path.clone() },
        _ => Job::Dabble { path: path.clone(), to_end: rng.bool() },
    };
    scan.attempt(Step::Calibrate, first, 0, &mut rng);
    scan.attempt(Step::Watch, Job::Look { paths: paths.clone() }, 0, &mut rng);
    match rule {
        Rule::Until => scan.write(vec![successor(&path)], rng),
        Rule::Saved => rng.bool() && scan.write(paths, rng),
        _ => scan.attempt(Step::Calibrate, draw_follower(&path, &mut rng), 0, &mut rng),
    };
}
