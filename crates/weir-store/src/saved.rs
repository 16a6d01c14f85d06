//! The index, by which whole copies are found again after a restart.
//!
//! A copy's record is added after its bytes are durable. When a copy goes, a record that says so is
//! made durable before its space is given back. Once most records are out of date, a new index
//! replaces the old one atomically.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;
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
use crate::extents::{Extent, PIECE};
use crate::spill::Batch;
use crate::store::Shared;
use crate::{Blob, Class, crc, crc_join};

const INDEX: &str = "index";
/// An index may have this many records that are out of date, beside one for each copy.
const SPARE_RECORDS: usize = 4096;

/// What is known of the file.
#[derive(Default)]
pub struct Index {
    /// Where its last good record ends, or 0 if there is no file.
    len: u64,
    records: usize,
    copies: usize,
}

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
        let Place { slot, skip } = disk.as_ref()?;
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
    Some(Record::Copy(blob.id(), sum, located))
}

impl Index {
    /// Records that these copies are gone.
    pub fn strike(&mut self, disk: &Disk, copies: &[GenId]) -> io::Result<()> {
        let records = copies.iter().map(|&copy| encode(&Record::Gone(copy)));
        self.append(disk, &records.collect::<io::Result<Vec<_>>>()?.concat(), copies.len())?;
        self.copies = self.copies.saturating_sub(copies.len());
        if self.records > 2 * self.copies + SPARE_RECORDS {
            let copies = read_index(File::open(disk.dir.join(INDEX))?)?.into_iter();
            self.replace(disk, copies.map(|(id, (sum, at))| Record::Copy(id, sum, at)))?;
        }
        Ok(())
    }

    /// What a failed append has left is written over by the next.
    fn append(&mut self, disk: &Disk, bytes: &[u8], records: usize) -> io::Result<()> {
        if self.len == 0 {
            self.replace(disk, std::iter::empty())?;
        }
        let file = private().open(disk.dir.join(INDEX))?;
        file.set_len(self.len)?;
        file.write_all_at(bytes, self.len)?;
        file.sync_data()?;
        self.len += bytes.len() as u64;
        self.records += records;
        Ok(())
    }

    fn replace(&mut self, disk: &Disk, copies: impl Iterator<Item = Record>) -> io::Result<()> {
        let (path, draft) = (disk.dir.join(INDEX), disk.dir.join("index.new"));
        let write = || {
            let mut file = BufWriter::new(private().create(true).truncate(true).open(&draft)?);
            file.write_all(&header())?;
            let mut count = 0;
            for record in copies {
                file.write_all(&encode(&record)?)?;
                count += 1;
            }
            let file = file.into_inner()?;
            file.sync_data()?;
            let len = file.metadata()?.len();
            fs::rename(&draft, &path)?;
            *self = Self { len, records: count, copies: count };
            File::open(&disk.dir)?.sync_all()
        };
        write().map_err(|error| about(&path, error))
    }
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
        let skip = address % PAGE_BYTES as u64;
        let pages = address - skip..(address + u64::from(len)).next_multiple_of(PAGE_BYTES as u64);
        let (segment, _) = segments.get(&number).filter(|(_, len)| pages.end <= *len)?;
        let slot = slots.entry((number, pages.start)).or_insert_with(|| segment.slot(pages));
        slot.is_indexed.store(true, Relaxed);
        let place = Place { slot: slot.clone(), skip: skip as u32 };
        state.extents.put(Extent::on_disk(start, len, crc, place));
    }
    (state.len, state.prefix) = (sum.bytes, state.extents.run_end(0, sum.bytes));
    state.has_spilled = true;
    drop(state);
    (blob.seal() == sum).then_some(blob)
}
