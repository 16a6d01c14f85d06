//! Writing one log file.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate};
use weir_core::{GroupId, Level, Levels, LogWrite};

use super::format::{self, HEADER_BYTES, Owner, Unreadable};
use super::records::{Records, group_of, record_bytes};

pub(super) const NAME: &str = "catalog.log";
const DRAFT_NAME: &str = "catalog.log.new";
pub(super) const DAMAGED_NAME: &str = "catalog.log.damaged";
/// Room that is taken beyond the end, so that files can still be deleted once the disk is full.
const RESERVE_BYTES: u64 = 8 << 20;
/// Zeros are written ahead, so that most syncs change no metadata and wait for no journal.
const GROWTH_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=1 << 20;
/// How much dead weight a file may carry beyond as much again as is live.
const SLACK_BYTES: u64 = 4 << 20;

/// Compaction gathers small writes into frames of this size.
const FRAME_BYTES: u64 = 1 << 20;
/// And those that a failure has held back into frames of so many.
const WRITES_PER_FRAME: usize = 256;

/// Where a node's log is.
#[derive(Clone)]
pub(super) struct Place {
    pub dir: PathBuf,
    pub owner: Owner,
    /// What its header is to say. It follows the cluster's level, so that the last release can read it.
    pub level: Level,
}

pub(super) struct LogFile {
    file: File,
    salt: u64,
    level: Level,
    end: u64,
    synced_bytes: u64,
    zeroed_bytes: u64,
    live_bytes: BTreeMap<GroupId, u64>,
    /// How many writes it holds, and how many came before each group's last replacement.
    writes: u64,
    live_from: BTreeMap<GroupId, u64>,
}

impl Place {
    /// With no log, there are no records.
    pub fn read(&self, synced_bytes: Option<u64>) -> Result<Records, Unreadable> {
        let mut records = Records::default();
        let file = match File::open(self.dir.join(NAME)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound && synced_bytes.is_none() => {
                return Ok(records);
            }
            file => file?,
        };
        let found = format::read(file, self.owner, synced_bytes, |writes| {
            records.apply(writes);
            Ok(())
        })?;
        // Every file that this release writes has that much, whatever its cluster has reached.
        if found.level > Levels::SPOKEN.oldest {
            records.level = found.level;
        }
        Ok(records)
    }

    /// Goes on in the log itself: clears what follows its whole frames, and adds `writes` there.
    pub fn resume(&self, synced_bytes: Option<u64>, writes: &[LogWrite]) -> io::Result<LogFile> {
        let file = File::options().read(true).write(true).open(self.dir.join(NAME))?;
        let mut log = LogFile::new(file.try_clone()?, 0);
        let found = format::read(file, self.owner, synced_bytes, |writes| {
            log.count(&writes);
            Ok(())
        })?;
        if found.level < Level::FIRST {
            return Err(io::Error::other("it has an earlier format"));
        }
        (log.salt, log.end, log.level) = (found.salt, found.end, found.level);
        log.raise(self)?;
        log.zeroed_bytes = log.file.metadata()?.len().max(log.end);
        log.file.write_all_at(&vec![0; (log.zeroed_bytes - log.end) as usize], log.end)?;
        log.sync()?;
        File::open(&self.dir)?.sync_all()?;
        log.append(writes)?;
        log.sync()?;
        Ok(log)
    }

    /// Drafts the log with `writes` added. It holds one frame at a time.
    pub fn redraft(&self, synced_bytes: Option<u64>, writes: &[LogWrite]) -> io::Result<LogFile> {
        self.draft_with(|draft| {
            match File::open(self.dir.join(NAME)) {
                Err(cause) if cause.kind() == ErrorKind::NotFound && synced_bytes.is_none() => {}
                file => {
                    let file = file?;
                    let mut log = LogFile::new(file.try_clone()?, 0);
                    format::read(file, self.owner, synced_bytes, |writes| {
                        log.count(&writes);
                        Ok(())
                    })?;
                    log.count(writes);
                    self.copy_live(&log.live_from, synced_bytes, draft)?;
                }
            }
            writes.chunks(WRITES_PER_FRAME).try_for_each(|some| draft.append(some))
        })
    }

    /// The work of drafting what is live and synced in `file` now.
    pub fn compaction(&self, file: &LogFile) -> impl FnOnce() -> io::Result<LogFile> + use<> {
        let (place, live_from, end) = (self.clone(), file.live_from.clone(), file.synced_bytes);
        move || place.draft_with(|draft| place.copy_live(&live_from, Some(end), draft))
    }

    fn copy_live(
        &self,
        live_from: &BTreeMap<GroupId, u64>,
        end: Option<u64>,
        draft: &mut LogFile,
    ) -> io::Result<()> {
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
        format::read(File::open(self.dir.join(NAME))?, self.owner, end, copy)?;
        draft.append(&frame)
    }

    fn draft_with(&self, fill: impl FnOnce(&mut LogFile) -> io::Result<()>) -> io::Result<LogFile> {
        let file =
            weir_store::private().create(true).truncate(true).open(self.dir.join(DRAFT_NAME))?;
        let salt = weir_archive::random::random();
        let mut draft = LogFile::new(file, salt);
        let written = (draft.write_header(self))
            .and_then(|()| fill(&mut draft))
            .and_then(|()| draft.sync())
            .and_then(|()| draft.vouch());
        written.inspect_err(|_| self.remove_draft()).map(|()| draft)
    }

    /// Puts the draft in the log's place, and gives the folder, which has yet to be synced.
    pub fn install(&self) -> io::Result<File> {
        let dir = File::open(&self.dir)?;
        fs::rename(self.dir.join(DRAFT_NAME), self.dir.join(NAME))?;
        Ok(dir)
    }

    pub fn remove_draft(&self) {
        // The next draft overwrites one that stays.
        let _ = fs::remove_file(self.dir.join(DRAFT_NAME));
    }

    /// Keeps a damaged log under another name, in place of any earlier one.
    pub fn set_aside(&self) -> io::Result<()> {
        fs::rename(self.dir.join(NAME), self.dir.join(DAMAGED_NAME))
    }

    pub fn new(dir: &Path, owner: Owner) -> Self {
        Self { dir: dir.into(), owner, level: Levels::SPOKEN.oldest }
    }
}

impl LogFile {
    fn new(file: File, salt: u64) -> Self {
        let (end, (live_bytes, live_from)) = (HEADER_BYTES, Default::default());
        let (synced_bytes, zeroed_bytes, writes) = (0, 0, 0);
        let level = Level::NONE;
        Self { file, salt, level, end, synced_bytes, zeroed_bytes, live_bytes, writes, live_from }
    }

    fn write_header(&mut self, place: &Place) -> io::Result<()> {
        self.level = place.level;
        self.file.write_all_at(&format::header(place.owner, self.salt, place.level), 0)
    }

    /// Comes before any record of `place`'s level. The header is within one sector, so it changes whole.
    pub fn raise(&mut self, place: &Place) -> io::Result<()> {
        if self.level < place.level {
            self.write_header(place)?;
            self.sync()?;
        }
        Ok(())
    }

    pub fn append(&mut self, writes: &[LogWrite]) -> io::Result<()> {
        let mut frame = format::frame(self.salt, self.end, self.synced_bytes, writes)?;
        let end = self.end + frame.len() as u64;
        let grows = end > self.zeroed_bytes;
        if grows {
            let growth = end.clamp(*GROWTH_BYTES.start(), *GROWTH_BYTES.end());
            self.zeroed_bytes = end + growth;
            frame.resize(frame.len() + growth as usize, 0);
        }
        self.file.write_all_at(&frame, self.end)?;
        if grows {
            // A disk that is full already, or cannot reserve, goes on without.
            let _ = fallocate(&self.file, FallocateFlags::KEEP_SIZE, end, RESERVE_BYTES);
        }
        self.end = end;
        self.count(writes);
        Ok(())
    }

    fn count(&mut self, writes: &[LogWrite]) {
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
