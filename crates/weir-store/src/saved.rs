//! The index, by which whole copies are found again after a restart.
//!
//! It is written after the bytes that it names are durable, and replaces the last one atomically.
//! When a copy goes, a record that says so is made durable before its space is given back.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_core::{GenId, Sum};

use crate::depth::SPILLERS;
use crate::disk::{
    Disk, HEADER_BYTES, MAX_BATCH_BYTES, PAGE_BYTES, Place, Segment, Slot, about, has_header,
    header, private,
};
use crate::extents::Extent;
use crate::spill::Batch;
use crate::store::Shared;
use crate::{Blob, Class, crc};

const INDEX: &str = "index";

#[derive(Serialize, Deserialize)]
enum Record {
    Copy(GenId, Sum, Vec<Located>),
    Gone(GenId),
}

#[derive(Serialize, Deserialize)]
struct Located {
    start: u64,
    len: u32,
    crc: u32,
    segment: u64,
    address: u64,
}

/// Writes out every sealed blob, whatever the allowance, and indexes those that reached the disk.
pub fn save(shared: &Shared, blobs: &[Arc<Blob>]) -> io::Result<()> {
    let queue = Mutex::new(
        blobs
            .iter()
            .flat_map(|blob| unspilled_pieces(blob).into_iter().map(move |start| (blob, start))),
    );
    let spilled = thread::scope(|scope| {
        let spill = || spill_pieces(&shared.disk, std::iter::from_fn(|| queue.lock().next()));
        let threads: Vec<_> = (0..SPILLERS).map(|_| scope.spawn(spill)).collect();
        threads.into_iter().filter_map(|thread| thread.join().ok()).fold(Ok(()), io::Result::and)
    });
    let spilled =
        spilled.and_then(|()| blobs.iter().try_for_each(|blob| finish(&shared.disk, blob)));
    let _index = shared.index.lock();
    shared.strike_and_reclaim();
    let saved = write_index(&shared.disk, blobs)?;
    spilled.map_err(|error| {
        let (unsaved, all) = (blobs.len() - saved, blobs.len());
        io::Error::new(error.kind(), format!("cannot save {unsaved} of {all} files: {error}"))
    })
}

fn unspilled_pieces(blob: &Blob) -> Vec<u64> {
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

/// Sees to what the keeper was spilling, or did not fit in a batch, during the first pass.
fn finish(disk: &Arc<Disk>, blob: &Arc<Blob>) -> io::Result<()> {
    while let pieces @ [_, ..] = &unspilled_pieces(blob)[..] {
        spill_pieces(disk, pieces.iter().map(|&start| (blob, start)))?;
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

/// Replaces the index with one of those `blobs` that are wholly on disk, and counts them.
fn write_index(disk: &Disk, blobs: &[Arc<Blob>]) -> io::Result<usize> {
    let (path, draft) = (disk.dir.join(INDEX), disk.dir.join("index.new"));
    let write = || {
        let mut file = BufWriter::new(private().create(true).truncate(true).open(&draft)?);
        file.write_all(&header())?;
        let mut segments = HashMap::new();
        let mut count = 0;
        for blob in blobs {
            if let Some(record) = describe(blob, &mut segments) {
                file.write_all(&encode(&record)?)?;
                count += 1;
            }
        }
        segments.values().try_for_each(|segment| segment.file.sync_data())?;
        file.into_inner()?.sync_data()?;
        File::open(&disk.dir)?.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(&disk.dir)?.sync_all().map(|()| count)
    };
    write().map_err(|error| about(&path, error))
}

fn describe(blob: &Blob, segments: &mut HashMap<u64, Arc<Segment>>) -> Option<Record> {
    let mut state = blob.state.lock();
    let sum = state.sum().filter(|_| !state.is_discarded)?;
    let locate = |extent: &Extent| {
        let Place { slot, skip } = extent.disk.as_ref()?;
        let (segment, address) = (slot.segment.number, slot.pages.start + u64::from(*skip));
        slot.segment.is_indexed.store(true, Relaxed);
        segments.entry(segment).or_insert_with(|| slot.segment.clone());
        Some(Located { start: extent.start, len: extent.len, crc: extent.crc, segment, address })
    };
    let extents = state.extents.pieces().iter().flatten().map(locate).collect::<Option<_>>()?;
    state.is_saved = true;
    Some(Record::Copy(blob.id(), sum, extents))
}

/// Records that these copies are gone.
pub fn strike(disk: &Disk, copies: &[GenId]) -> io::Result<()> {
    let mut file = BufWriter::new(private().append(true).open(disk.dir.join(INDEX))?);
    copies.iter().try_for_each(|&copy| file.write_all(&encode(&Record::Gone(copy))?))?;
    file.into_inner()?.sync_data()
}

fn encode(record: &Record) -> io::Result<Vec<u8>> {
    let body = postcard::to_stdvec(record).map_err(io::Error::other)?;
    Ok([&(body.len() as u32).to_le_bytes()[..], &crc(&body).to_le_bytes(), &body].concat())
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
    for (id, (sum, extents)) in copies.unwrap_or_default() {
        match rebuild(shared, id, &extents, &segments, &mut slots, sum) {
            Some(blob) => blobs.push(blob),
            None => tracing::warn!("part of the saved copy of {id} is missing from {:?}", disk.dir),
        }
    }
    if has_index {
        // Closing keeps the segments, which would otherwise go with the blobs.
        write_index(disk, &blobs).inspect_err(|_| disk.close())?;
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

fn read_index(file: File) -> io::Result<BTreeMap<GenId, (Sum, Vec<Located>)>> {
    if !has_header(&file)? {
        // Each record has a checksum of its own.
        tracing::warn!("the spill index's header is damaged");
    }
    let mut file = BufReader::new(file);
    file.seek_relative(HEADER_BYTES as i64)?;
    let mut copies = BTreeMap::new();
    loop {
        let (mut frame, mut body) = (Vec::new(), Vec::new());
        (&mut file).take(8).read_to_end(&mut frame)?;
        let ([len, expected], []) = frame.as_chunks() else { return Ok(copies) };
        (&mut file).take(u32::from_le_bytes(*len).into()).read_to_end(&mut body)?;
        let is_intact = crc(&body) == u32::from_le_bytes(*expected);
        match postcard::from_bytes(&body).ok().filter(|_| is_intact) {
            Some(Record::Copy(id, sum, extents)) => drop(copies.insert(id, (sum, extents))),
            Some(Record::Gone(id)) => drop(copies.remove(&id)),
            None => tracing::warn!("skipping a damaged record in the spill index"),
        }
    }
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
    let adopt = |(number, len, file)| {
        let segment = disk.segment(number, file);
        segment.is_indexed.store(true, Relaxed);
        (number, (segment, len))
    };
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
        let skip = address % PAGE_BYTES as u64;
        let pages = address - skip..(address + u64::from(len)).next_multiple_of(PAGE_BYTES as u64);
        let (segment, _) = segments.get(&number).filter(|(_, len)| pages.end <= *len)?;
        let slot = slots.entry((number, pages.start)).or_insert_with(|| segment.slot(pages));
        let place = Place { slot: slot.clone(), skip: skip as u32 };
        state.extents.put(Extent::on_disk(start, len, crc, place));
    }
    (state.len, state.prefix) = (sum.bytes, state.extents.run_end(0, sum.bytes));
    state.has_spilled = true;
    drop(state);
    (blob.seal() == sum).then_some(blob)
}
