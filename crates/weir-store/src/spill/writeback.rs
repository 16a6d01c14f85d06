//! Putting whole copies on disk in the background, so that they survive a crash of every node.
//!
//! Most files are freed within a minute, and never cost a write. The others are copied to disk,
//! oldest first, and stay in memory as a cache. A copy that is wholly on disk, for this reason or
//! because it was spilled, is then added to the index.

use std::io::IoSlice;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};
use std::{io, thread};

use crate::blob::Shared;
use crate::blob::extents::Extent;
use crate::disk::Scratch;
use crate::spill::batch::{self, Batch};
use crate::spill::saved;
use crate::{Blob, PAGE_BYTES, PIECE_BYTES};

/// How often the copies are looked over, and the index is added to.
const EVERY: Duration = Duration::from_secs(1);
/// How long after the last failed spill the disk is tried again.
const PROBE_AFTER: Duration = Duration::from_secs(3);
/// How long a whole copy that is mostly spilled is kept before the rest follows.
const SPILLED_AFTER_MS: u32 = 3000;
/// How many copies are looked over at a time, in the order in which they are due.
const MAX_LOOKS: usize = 1 << 16;

pub fn start(shared: &Arc<Shared>) -> io::Result<()> {
    let shared = Arc::downgrade(shared);
    let run = move || {
        let (mut rest, mut has_warned) = (EVERY, false);
        loop {
            thread::sleep(rest);
            let Some(shared) = shared.upgrade().filter(|it| !it.disk.is_closed()) else { return };
            batch::SCRATCH.release_idle();
            probe(&shared);
            let is_behind = write_due(&shared);
            if let Err(error) = &is_behind
                && !has_warned
            {
                tracing::warn!("cannot put kept files on disk, so a power cut loses them: {error}");
            }
            has_warned = is_behind.is_err();
            rest = if is_behind.unwrap_or(false) { Duration::ZERO } else { EVERY };
        }
    };
    thread::Builder::new().name("weir-writeback".into()).spawn(run).map(drop)
}

/// After a failed spill nothing more is given to the disk, so something must find that it works again.
fn probe(shared: &Shared) {
    static PAGE: Scratch = Scratch::new(PAGE_BYTES);
    if shared.errands.failure.lock().as_ref().is_some_and(|(at, _)| at.elapsed() >= PROBE_AFTER)
        && let Ok((segment, start)) = PAGE.with(|page| shared.disk.write(&mut [IoSlice::new(page)]))
    {
        drop(segment.slot(start..start + PAGE_BYTES as u64));
        shared.errands.note(Ok(()));
        shared.budget.evictor.ring();
    }
}

/// Works for about a second. Says whether it had to leave copies that are due and have room.
fn write_due(shared: &Shared) -> io::Result<bool> {
    let began = Instant::now();
    let waiting = shared.unindexed.first(MAX_LOOKS);
    let due = &waiting[..waiting.partition_point(|(due, _)| *due <= began)];
    // Writers that wait for memory need the disk more.
    let may_go_on = || began.elapsed() < EVERY && !shared.budget.writers_wait_for_memory();
    let later = waiting[due.len()..].iter().filter_map(|(_, blob)| blob.upgrade());
    let blobs = due.iter().filter_map(|(_, blob)| blob.upgrade());
    let blobs = blobs.chain(later.filter(|blob| is_mostly_spilled(blob)));
    let written = write(shared, blobs, 0, may_go_on);
    let is_behind = began.elapsed() >= EVERY;
    let blobs = waiting.iter().filter_map(|(_, blob)| blob.upgrade());
    saved::add(shared, &blobs.filter(|blob| is_on_disk(blob)).collect::<Vec<_>>())?;
    written.map(|()| is_behind)
}

/// Puts one whole copy on disk, if it fits in the allowance and `spare_bytes` beyond.
pub fn write_now(blob: &Arc<Blob>, spare_bytes: u64) -> io::Result<()> {
    let shared = &blob.shared;
    // A piece that is being spilled is left to that spill, which may fail.
    loop {
        let was_spilling = is_spilling(blob);
        write(shared, [blob.clone()].into_iter(), spare_bytes, || true).inspect_err(|error| {
            // A commit waits for such a copy, so status must give the cause.
            if spare_bytes == u64::MAX {
                shared.errands.note(Err(io::Error::new(error.kind(), error.to_string())));
            }
        })?;
        if !was_spilling && !is_spilling(blob) {
            return Ok(());
        }
        thread::sleep(Duration::from_millis(1));
    }
}

fn is_on_disk(blob: &Blob) -> bool {
    let state = blob.state.lock();
    let mut extents = state.extents.pieces().iter().flatten();
    (state.has_spilled || state.extents.pieces().is_empty())
        && extents.all(|extent| extent.disk.is_some())
}

/// A restart finds nothing of a copy that lacks one piece on disk.
fn is_mostly_spilled(blob: &Blob) -> bool {
    let state = blob.state.lock();
    let extents = || state.extents.pieces().iter().flatten();
    let surplus =
        |extent: &Extent| i64::from(extent.len) * if extent.disk.is_some() { 1 } else { -1 };
    state.has_spilled
        && blob.shared.now_ms().wrapping_sub(blob.born_ms) >= SPILLED_AFTER_MS
        && extents().map(surplus).sum::<i64>() > 0
}

fn is_spilling(blob: &Blob) -> bool {
    blob.state.lock().extents.pieces().iter().flatten().any(|extent| extent.ticket != 0)
}

/// Copies to disk what fits of `blobs`, in order.
fn write(
    shared: &Shared,
    blobs: impl Iterator<Item = Arc<Blob>>,
    spare_bytes: u64,
    may_go_on: impl Fn() -> bool,
) -> io::Result<()> {
    let Shared { budget, disk, errands, .. } = shared;
    let pieces_of = |blob: Arc<Blob>| {
        saved::unspilled_pieces(&blob).into_iter().map(move |start| (blob.clone(), start))
    };
    let mut pieces = blobs.flat_map(pieces_of).peekable();
    while pieces.peek().is_some() && may_go_on() && !disk.is_closed() {
        let used_bytes = errands.disk_bytes.load(SeqCst) as u64 + budget.spilled_bytes.load(SeqCst);
        let limit_bytes = budget.spill_limit_bytes.load(Relaxed).saturating_add(spare_bytes);
        let room_bytes = limit_bytes.saturating_sub(used_bytes).min(disk.free_bytes()?);
        let mut batch = Batch::keeping_memory();
        while !batch.is_full(batch::most_bytes(budget))
            && room_bytes > batch.disk_bytes() as u64
            && let Some((blob, start)) = pieces.next()
        {
            let before = batch.disk_bytes();
            batch.add(&blob, start, room_bytes);
            // Trying all the others for the last of the room would take long, and finish none.
            if batch.disk_bytes() == before && room_bytes < (before + PIECE_BYTES) as u64 {
                break;
            }
        }
        let disk_bytes = batch.disk_bytes();
        if disk_bytes == 0 {
            break;
        }
        errands.disk_bytes.fetch_add(disk_bytes, SeqCst);
        let written = batch.write(disk);
        errands.disk_bytes.fetch_sub(disk_bytes, SeqCst);
        written?;
    }
    Ok(())
}
