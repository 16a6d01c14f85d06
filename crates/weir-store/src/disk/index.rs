//! The index, by which whole copies are found again after a restart.
//!
//! A copy's record is added after its bytes are durable. When a copy goes, a record that says so is
//! made durable before its space is given back. If the disk refuses that record, the next start knows
//! the copy by its holes. Once most records are out of date, a new index replaces the old one atomically.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use weir_core::{GenId, Sum};

use super::{Disk, HEADER_BYTES, about, has_header, header, private};
use crate::crc;

pub const INDEX: &str = "index";
/// An index may have this many records that are out of date, beside one for each copy.
const SPARE_RECORDS: usize = 4096;

/// What a sealed blob that is no whole copy is good for. See [`weir_data_logic::Remains`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched {
    pub len: u64,
    pub recency: u64,
}

/// What is known of the file.
#[derive(Default)]
pub struct Index {
    /// Where its last good record ends, or 0 if there is no file.
    len: u64,
    records: usize,
    pub copies: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Record {
    Copy(GenId, Sum, Vec<Located>),
    Gone(GenId),
    Remains(GenId, Sum, Vec<Located>, Vouched),
}

/// What the index says of one generation.
pub struct Found {
    pub sum: Sum,
    pub extents: Vec<Located>,
    pub vouched: Option<Vouched>,
}

impl Found {
    pub fn record(self, id: GenId) -> Record {
        match self.vouched {
            Some(vouched) => Record::Remains(id, self.sum, self.extents, vouched),
            None => Record::Copy(id, self.sum, self.extents),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Located {
    pub start: u64,
    pub len: u32,
    pub crc: u32,
    pub segment: u64,
    pub address: u64,
}

impl Index {
    /// Records that these copies are gone.
    pub fn strike(&mut self, disk: &Disk, copies: &[GenId]) -> io::Result<()> {
        let records = copies.iter().map(|&copy| encode(&Record::Gone(copy)));
        self.append(disk, &records.collect::<io::Result<Vec<_>>>()?.concat(), copies.len())?;
        self.copies = self.copies.saturating_sub(copies.len());
        if self.records > 2 * self.copies + SPARE_RECORDS {
            let copies = read_index(File::open(disk.dir.join(INDEX))?)?.into_iter();
            self.replace(disk, copies.map(|(id, found)| found.record(id)))?;
        }
        Ok(())
    }

    /// What a failed append has left is written over by the next.
    pub fn append(&mut self, disk: &Disk, bytes: &[u8], records: usize) -> io::Result<()> {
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

    pub fn replace(&mut self, disk: &Disk, copies: impl Iterator<Item = Record>) -> io::Result<()> {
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

pub fn encode(record: &Record) -> io::Result<Vec<u8>> {
    let body = postcard::to_stdvec(record).map_err(io::Error::other)?;
    Ok([&(body.len() as u32).to_le_bytes()[..], &crc(&body).to_le_bytes(), &body].concat())
}

/// The record at the start of `bytes` and what follows it, if its length and checksum are right.
fn decode(bytes: &[u8]) -> Option<(Record, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (expected, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    // Nonsense fails to parse long before its checksum could be computed.
    let (record, []) = postcard::take_from_bytes(body).ok()? else { return None };
    (crc(body) == u32::from_le_bytes(*expected)).then_some((record, rest))
}

pub fn read_index(mut file: File) -> io::Result<BTreeMap<GenId, Found>> {
    if !has_header(&file)? {
        // Each record has a checksum of its own.
        tracing::warn!("the spill index's header is damaged");
    }
    let (mut bytes, mut copies, mut skipped) = (Vec::new(), BTreeMap::new(), 0);
    file.read_to_end(&mut bytes)?;
    let mut rest = bytes.get(HEADER_BYTES..).unwrap_or_default();
    while !rest.is_empty() {
        // A damaged record's length cannot be trusted, so the next one is sought byte by byte.
        let Some((record, after)) = decode(rest) else {
            (rest, skipped) = (&rest[1..], skipped + 1);
            continue;
        };
        rest = after;
        match record {
            Record::Copy(id, sum, extents) => {
                copies.insert(id, Found { sum, extents, vouched: None });
            }
            Record::Remains(id, sum, extents, vouched) => {
                copies.insert(id, Found { sum, extents, vouched: Some(vouched) });
            }
            Record::Gone(id) => drop(copies.remove(&id)),
        }
    }
    if skipped > 0 {
        tracing::warn!("skipped {skipped} bytes of damaged records in the spill index");
    }
    Ok(copies)
}
