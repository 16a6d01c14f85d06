//! Writing one log file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use weir_core::{GroupId, LogWrite};

use super::format::{self, HEADER_BYTES, Owner, Unreadable};
use super::records::{Records, group_of, record_bytes};

pub(super) const NAME: &str = "catalog.log";
const DRAFT_NAME: &str = "catalog.log.new";
/// Zeros are written ahead, so that most syncs change no metadata and wait for no journal.
const GROWTH_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=1 << 20;
/// How much dead weight a file may carry beyond as much again as is live.
const SLACK_BYTES: u64 = 4 << 20;

/// Compaction gathers small writes into frames of this size.
const FRAME_BYTES: u64 = 1 << 20;

/// Where a node's log is.
#[derive(Clone)]
pub(super) struct Place {
    pub dir: PathBuf,
    pub owner: Owner,
}

pub(super) struct LogFile {
    file: File,
    salt: u64,
    end: u64,
    synced_bytes: u64,
    zeroed_bytes: u64,
    live_bytes: BTreeMap<GroupId, u64>,
    /// How many writes it holds, and how many came before each group's last replacement.
    writes: u64,
    live_from: BTreeMap<GroupId, u64>,
}

impl Place {
    pub fn read(&self, synced_bytes: Option<u64>) -> Result<Records, Unreadable> {
        let mut records = Records::default();
        format::read(File::open(self.dir.join(NAME))?, self.owner, synced_bytes, |writes| {
            records.apply(writes);
            Ok(())
        })?;
        Ok(records)
    }

    /// Writes a new file beside the log.
    pub fn draft(&self, records: &Records) -> io::Result<LogFile> {
        self.draft_with(|draft| records.to_writes().try_for_each(|writes| draft.append(&writes)))
    }

    /// The work of drafting what is live and synced in `file` now. It holds a frame at a time.
    pub fn compaction(&self, file: &LogFile) -> impl FnOnce() -> io::Result<LogFile> + use<> {
        let (place, live_from, end) = (self.clone(), file.live_from.clone(), file.synced_bytes);
        move || {
            place.draft_with(|draft| {
                let (mut frame, mut frame_bytes, mut numbers) = (Vec::new(), 0, 0..);
                let copy = |writes: Vec<LogWrite>| {
                    for (write, number) in writes.into_iter().zip(&mut numbers) {
                        if live_from.get(&group_of(&write)).is_none_or(|&from| number >= from) {
                            frame_bytes += record_bytes(&write);
                            frame.push(write);
                        }
                        if frame_bytes >= FRAME_BYTES {
                            draft.append(&std::mem::take(&mut frame))?;
                            frame_bytes = 0;
                        }
                    }
                    Ok(())
                };
                format::read(File::open(place.dir.join(NAME))?, place.owner, Some(end), copy)
                    .map_err(io::Error::other)?;
                draft.append(&frame)
            })
        }
    }

    fn draft_with(&self, fill: impl FnOnce(&mut LogFile) -> io::Result<()>) -> io::Result<LogFile> {
        let file =
            weir_store::private().create(true).truncate(true).open(self.dir.join(DRAFT_NAME))?;
        let salt = crate::random::random();
        file.write_all_at(&format::header(self.owner, salt), 0)?;
        let (end, (live_bytes, live_from)) = (HEADER_BYTES, Default::default());
        #[rustfmt::skip]
        let mut draft = LogFile {
            file, salt, end, synced_bytes: 0, zeroed_bytes: 0, live_bytes, writes: 0, live_from,
        };
        fill(&mut draft)?;
        draft.sync()?;
        draft.vouch()?;
        Ok(draft)
    }

    /// Makes the draft the log.
    pub fn install(&self) -> io::Result<()> {
        fs::rename(self.dir.join(DRAFT_NAME), self.dir.join(NAME))?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn remove_draft(&self) {
        // The next draft overwrites one that stays.
        let _ = fs::remove_file(self.dir.join(DRAFT_NAME));
    }

    /// Makes sure that the next start finds no log.
    pub fn erase(&self) -> io::Result<()> {
        let or_gone = |result: io::Result<()>| match result {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            other => other,
        };
        self.remove_draft();
        or_gone(fs::remove_file(self.dir.join(NAME)))?;
        or_gone(File::open(&self.dir).and_then(|dir| dir.sync_all()))
    }

    pub fn new(dir: &Path, owner: Owner) -> Self {
        Self { dir: dir.into(), owner }
    }
}

impl LogFile {
    pub fn append(&mut self, writes: &[LogWrite]) -> io::Result<()> {
        let mut frame = format::frame(self.salt, self.end, self.synced_bytes, writes)?;
        let end = self.end + frame.len() as u64;
        if end > self.zeroed_bytes {
            let growth = end.clamp(*GROWTH_BYTES.start(), *GROWTH_BYTES.end());
            self.zeroed_bytes = end + growth;
            frame.resize(frame.len() + growth as usize, 0);
        }
        self.file.write_all_at(&frame, self.end)?;
        self.end = end;
        for write in writes {
            let bytes = record_bytes(write);
            match *write {
                LogWrite::Append(group, _) => *self.live_bytes.entry(group).or_default() += bytes,
                LogWrite::Replace(group, _) | LogWrite::Erase(group) => {
                    self.live_bytes.insert(group, bytes);
                    self.live_from.insert(group, self.writes);
                }
            }
            self.writes += 1;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.synced_bytes = self.end;
        Ok(())
    }

    /// Adds an empty frame, so that damage to the last synced one is not taken for a torn tail.
    pub fn vouch(&mut self) -> io::Result<()> {
        self.append(&[])
    }

    pub fn synced_bytes(&self) -> u64 {
        self.synced_bytes
    }

    pub fn is_bloated(&self) -> bool {
        self.end > 2 * self.live_bytes.values().sum::<u64>() + SLACK_BYTES
    }
}
