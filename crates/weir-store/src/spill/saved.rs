//! Saving whole copies, and finding them again after a restart.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use weir_core::{GenId, Sum};

use crate::blob::Shared;
use crate::blob::extents::{Extent, PIECE};
use crate::disk::index::{Found, INDEX, Located, Record, encode, read_index};
use crate::disk::remote::{Kind, is_part};
use crate::disk::{Disk, MAX_BATCH_BYTES, Place, Segment, Slot, about, has_header, private};
use crate::spill::batch::Batch;
use crate::spill::depth::SPILLERS;
use crate::{Blob, Class, PAGE_BYTES, crc_join};

/// Writes out every sealed blob, whatever the allowance, and indexes those that reached the disk.
pub fn save(shared: &Shared, blobs: &[Arc<Blob>]) -> io::Result<()> {
    let queue = Mutex::new(
        blobs
            .iter()
            .flat_map(|blob| unspilled_pieces(blob).into_iter().map(move |start| (blob, start))),
    );
    let spilled = thread::scope(|scope| {
        let spill = || spill_pieces(&shared.disk, std::iter::from_fn(|| queue.lock().next()));
        // This thread does the share of any that are refused.
        let start = |_| thread::Builder::new().spawn_scoped(scope, spill).ok();
        let threads: Vec<_> = (1..SPILLERS).filter_map(start).collect();
        threads.into_iter().filter_map(|thread| thread.join().ok()).fold(spill(), io::Result::and)
    });
    let spilled =
        spilled.and_then(|()| blobs.iter().try_for_each(|blob| finish(&shared.disk, blob)));
    add(shared, blobs)?;
    let saved = blobs.iter().filter(|blob| blob.is_saved()).count();
    spilled.map_err(|error| {
        let (unsaved, all) = (blobs.len() - saved, blobs.len());
        io::Error::new(error.kind(), format!("cannot save {unsaved} of {all} files: {error}"))
    })
}

pub fn unspilled_pieces(blob: &Blob) -> Vec<u64> {
    let state = blob.state.lock();
    let pieces = state.extents.pieces().iter().filter(|_| state.crc.is_some());
    let unspilled = pieces.filter(|piece| piece.iter().any(|extent| extent.disk.is_none()));
    unspilled.map(|piece| piece[0].start).collect()
}

fn spill_pieces<'a>(
    disk: &Arc<Disk>,
    pieces: impl Iterator<Item = (&'a Arc<Blob>, u64)>,
) -> io::Result<()> {
    let mut pieces = pieces.peekable();
    while pieces.peek().is_some() {
        let room_bytes = disk.free_bytes()?;
        if room_bytes < 2 * MAX_BATCH_BYTES as u64 {
            return Err(about(
                &disk.dir,
                io::Error::new(io::ErrorKind::StorageFull, "the disk is full"),
            ));
        }
        let mut batch = Batch::default();
        while !batch.is_full(MAX_BATCH_BYTES)
            && let Some((blob, start)) = pieces.next()
        {
            batch.add(blob, start, room_bytes);
        }
        batch.write(disk)?;
    }
    Ok(())
}

/// Sees to what the evictor was spilling, or did not fit in a batch, during the first pass.
fn finish(disk: &Arc<Disk>, blob: &Arc<Blob>) -> io::Result<()> {
    while let pieces @ [_, ..] = &unspilled_pieces(blob)[..] {
        spill_pieces(disk, pieces.iter().map(|&start| (blob, start)))?;
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Adds those of `blobs` that are wholly on disk, and that the index lacks.
pub fn add(shared: &Shared, blobs: &[Arc<Blob>]) -> io::Result<()> {
    let (disk, mut index) = (&shared.disk, shared.index.lock());
    if blobs.is_empty() || disk.is_closed() {
        return Ok(());
    }
    // An earlier copy of one of these generations must be struck first.
    shared.strike_and_reclaim(&mut index);
    let (mut segments, mut added, mut bytes) = (HashMap::new(), Vec::new(), Vec::new());
    let mut write = || {
        for blob in blobs.iter().filter(|blob| !blob.is_saved()) {
            if let Some(record) = describe(blob, &mut segments) {
                added.push(blob);
                bytes.extend(encode(&record)?);
            }
        }
        if added.is_empty() {
            return Ok(());
        }
        segments.values().try_for_each(|segment| segment.file.sync_data())?;
        File::open(&disk.dir)?.sync_all()?;
        index.append(disk, &bytes, added.len())
    };
    if let Err(error) = write() {
        added.iter().for_each(|blob| blob.save_failed());
        return Err(about(&disk.dir.join(INDEX), error));
    }
    index.copies += added.len();
    Ok(())
}

/// Its record, if it is whole and on disk. It counts as saved from now on.
fn describe(blob: &Blob, segments: &mut HashMap<u64, Arc<Segment>>) -> Option<Record> {
    let mut state = blob.state.lock();
    let sum = state.sum().filter(|_| !state.is_discarded)?;
    let (mut located, mut last_slot) = (Vec::<Located>::new(), None);
    for &Extent { start, len, crc, ref disk, .. } in state.extents.pieces().iter().flatten() {
        let (slot, skip) = match disk.as_ref()? {
            Place::Spill { slot, skip } => (slot, skip),
            Place::Overflow(at) => {
                let Kind::Part(segment) = at.0.kind else { return None };
                located.push(Located { start, len, crc, segment, address: at.1 });
                last_slot = None;
                continue;
            }
        };
        let (segment, address) = (slot.segment.number, slot.pages.start + u64::from(*skip));
        slot.is_indexed.store(true, Relaxed);
        segments.entry(segment).or_insert_with(|| slot.segment.clone());
        let shares_slot = last_slot.replace(slot).is_some_and(|last| Arc::ptr_eq(last, slot));
        match located.last_mut() {
            // Extents that were written together while they stayed in memory come back as one.
            Some(last)
                if shares_slot
                    && [last.start, last.address].map(|at| at + u64::from(last.len))
                        == [start, address]
                    && last.start / PIECE == start / PIECE =>
            {
                (last.len, last.crc) = (last.len + len, crc_join(last.crc, crc, len.into()));
            }
            _ => located.push(Located { start, len, crc, segment, address }),
        }
    }
    blob.set_saved(&mut state);
    let vouched = state.vouched.as_deref().copied();
    Some(Found { sum, extents: located, vouched }.record(blob.id()))
}

/// How many parts of unfinished files the index in a stopped store's folder names.
pub fn count_remains(dir: &std::path::Path) -> io::Result<usize> {
    match File::open(dir.join(INDEX)).and_then(read_index) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        read => Ok(read?.values().filter(|found| found.vouched.is_some()).count()),
    }
}

/// Finds the saved copies, and clears everything else from the folder.
pub fn restore(shared: &Arc<Shared>) -> io::Result<Vec<Arc<Blob>>> {
    let disk = &shared.disk;
    let path = disk.dir.join(INDEX);
    let copies = match File::open(&path).and_then(read_index) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        read => Some(read.map_err(|error| about(&path, error))?),
    };
    let has_index = copies.is_some();
    let segments = open_segments(disk)?;
    let mut slots = BTreeMap::new();
    let mut blobs = Vec::new();
    for (id, Found { sum, extents, vouched }) in copies.unwrap_or_default() {
        match rebuild(shared, id, &extents, &segments, &mut slots, sum) {
            Some(blob) => {
                blob.state.lock().vouched = vouched.map(Box::new);
                blobs.push(blob);
            }
            None => tracing::warn!("part of the saved copy of {id} is missing from {:?}", disk.dir),
        }
    }
    if has_index {
        // Closing keeps the segments, which would otherwise go with the blobs.
        let records = blobs.iter().filter_map(|blob| describe(blob, &mut HashMap::new()));
        shared.index.lock().replace(disk, records).inspect_err(|_| disk.close())?;
    }
    for (&number, (segment, len)) in &segments {
        let mut next = PAGE_BYTES as u64;
        for slot in slots.range((number, 0)..(number + 1, 0)).map(|(_, slot)| slot) {
            segment.punch(next..slot.pages.start);
            next = slot.pages.end;
        }
        segment.punch(next..*len);
    }
    Ok(blobs)
}

/// Each segment by its number, with its length. Nothing is changed if any has another version.
fn open_segments(disk: &Arc<Disk>) -> io::Result<HashMap<u64, (Arc<Segment>, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(&disk.dir)? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".segment"));
        let Some(number) = name.and_then(|name| name.parse::<u32>().ok()) else { continue };
        let open = || {
            let file = private().read(true).open(&path)?;
            // A crash may leave a segment with no header, but then the index does not name it.
            has_header(&file)?;
            Ok((u64::from(number), file.metadata()?.len(), file))
        };
        files.push(open().map_err(|error| about(&path, error))?);
        disk.next_segment.fetch_max(u64::from(number) + 1, Relaxed);
    }
    let adopt = |(number, len, file)| (number, (disk.segment(number, file), len));
    Ok(files.into_iter().map(adopt).collect())
}

fn rebuild(
    shared: &Arc<Shared>,
    id: GenId,
    extents: &[Located],
    segments: &HashMap<u64, (Arc<Segment>, u64)>,
    slots: &mut BTreeMap<(u64, u64), Arc<Slot>>,
    sum: Sum,
) -> Option<Arc<Blob>> {
    let blob = Blob::new(shared, id, Class::Second { rank: 0 });
    let mut state = blob.state.lock();
    for &Located { start, len, crc, segment: number, address } in extents {
        if is_part(number) {
            let part = shared.overflow.part(number);
            part.count_part_bytes(len);
            let place = Place::Overflow(Arc::new((part, address)));
            state.extents.put(Extent::on_disk(start, len, crc, place));
            continue;
        }
        let skip = address % PAGE_BYTES as u64;
        let pages = address - skip..(address + u64::from(len)).next_multiple_of(PAGE_BYTES as u64);
        let (segment, _) = segments.get(&number).filter(|(_, len)| pages.end <= *len)?;
        let slot = slots.entry((number, pages.start)).or_insert_with(|| segment.slot(pages));
        slot.is_indexed.store(true, Relaxed);
        let place = slot.place(skip as u32);
        // Space is given back even if the index cannot say so, as on a full disk. Some file systems also keep
        // zeros as holes, so the checksum decides.
        if segment.may_have_hole(&slot.pages) {
            place.read(&mut vec![0; len as usize], crc).ok()?;
        }
        state.extents.put(Extent::on_disk(start, len, crc, place));
    }
    (state.len, state.prefix) = (sum.bytes, state.extents.run_end(0, sum.bytes));
    state.has_spilled = true;
    drop(state);
    (blob.seal() == sum).then_some(blob)
}
