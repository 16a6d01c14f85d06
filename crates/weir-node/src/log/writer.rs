//! Keeping the log on a disk that may fill or fail.
//!
//! A voter must never come back with less than it acknowledged, unless it comes back with nothing.
//! So when a write fails the file is erased, and only then are records acknowledged from memory.
//! They go back to disk when it works again.

use std::io;
use std::thread::{self, JoinHandle};

use weir_core::LogWrite;

use super::Records;
use super::file::{LogFile, Place};

pub(super) struct LogWriter {
    place: Place,
    medium: Medium,
    compaction: Option<Compaction>,
}

enum Medium {
    Disk(LogFile),
    Memory {
        /// None if some could not be read back, and then they never return to disk.
        records: Option<Records>,
        /// Whether the file is known to be gone.
        is_erased: bool,
        cause: String,
    },
}

/// A thread rewrites what was synced when it began, and `since` is added at the end.
struct Compaction {
    draft: JoinHandle<io::Result<LogFile>>,
    since: Vec<LogWrite>,
}

impl LogWriter {
    /// Starts a new file, which leaves any torn tail behind.
    pub fn new(place: Place, records: Records) -> Self {
        let cause = String::new();
        let medium = Medium::Memory { records: Some(records), is_erased: false, cause };
        let mut writer = Self { place, medium, compaction: None };
        writer.retry();
        writer
    }

    /// Whether all that was written may be acknowledged.
    pub fn is_safe(&self) -> bool {
        !matches!(self.medium, Medium::Memory { is_erased: false, .. })
    }

    pub fn problem(&self) -> Option<String> {
        let Medium::Memory { is_erased, cause, .. } = &self.medium else { return None };
        let meanwhile = match is_erased {
            true => "it is kept in memory, and a restart would find it empty",
            false => "it cannot be erased either, so this node acknowledges nothing",
        };
        Some(format!(
            "cannot write the catalog's log in {:?}: {cause}; {meanwhile}",
            self.place.dir
        ))
    }

    pub fn write(&mut self, writes: Vec<LogWrite>) {
        match &mut self.medium {
            Medium::Disk(file) => match file.append(&writes).and_then(|()| file.sync()) {
                Ok(()) => {
                    if let Some(compaction) = &mut self.compaction {
                        compaction.since.extend(writes);
                    }
                }
                Err(cause) => self.leave_disk(&cause, Some(writes)),
            },
            Medium::Memory { records: Some(records), .. } => records.apply(writes),
            Medium::Memory { records: None, .. } => {}
        }
    }

    /// Gives up the file. `unsynced` is what is missing from it, if that is known.
    pub fn leave_disk(&mut self, cause: &io::Error, unsynced: Option<Vec<LogWrite>>) {
        if let Some(compaction) = self.compaction.take() {
            drop(compaction.draft.join());
        }
        let records = match (&self.medium, unsynced) {
            (Medium::Disk(file), Some(unsynced)) => {
                self.place.read(Some(file.synced_bytes())).ok().map(|mut records| {
                    records.apply(unsynced);
                    records
                })
            }
            _ => None,
        };
        let is_erased = self.place.erase().is_ok();
        self.medium = Medium::Memory { records, is_erased, cause: cause.to_string() };
    }

    /// Tries to go back to disk.
    pub fn retry(&mut self) {
        let Medium::Memory { records, is_erased, cause } = &mut self.medium else { return };
        if let Some(records) = records {
            match self.place.draft(records).and_then(|file| self.place.install().map(|()| file)) {
                Ok(file) => return self.medium = Medium::Disk(file),
                Err(new_cause) => *cause = new_cause.to_string(),
            }
        }
        *is_erased = self.place.erase().is_ok();
    }

    /// The work that need not come before an acknowledgement.
    pub fn tidy(&mut self) {
        let Medium::Disk(file) = &mut self.medium else { return };
        let result = match self.compaction.take_if(|compaction| compaction.draft.is_finished()) {
            Some(compaction) => compaction.finish(&self.place, file),
            None if self.compaction.is_none() && file.is_bloated() => {
                Compaction::start(&self.place, file)
                    .map(|compaction| self.compaction = Some(compaction))
            }
            None => Ok(()),
        };
        if let Err(cause) = result.and_then(|()| file.vouch()) {
            self.leave_disk(&cause, Some(Vec::new()));
        }
    }

    pub fn close(mut self) {
        if let Some(compaction) = self.compaction.take() {
            drop(compaction.draft.join());
            self.place.remove_draft();
        }
    }
}

impl Compaction {
    fn start(place: &Place, file: &LogFile) -> io::Result<Self> {
        let rewrite = place.compaction(file);
        let draft = thread::Builder::new().name("log-compaction".into()).spawn(rewrite)?;
        Ok(Self { draft, since: Vec::new() })
    }

    fn finish(self, place: &Place, file: &mut LogFile) -> io::Result<()> {
        let mut draft =
            self.draft.join().map_err(|_| io::Error::other("compaction panicked"))??;
        draft.append(&self.since)?;
        draft.sync()?;
        place.install()?;
        *file = draft;
        Ok(())
    }
}
