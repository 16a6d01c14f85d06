//! Keeping the log on a disk that may fill or fail.
//!
//! A voter must never come back with less than it acknowledged. So after a write has failed, the
//! file stays as it is and nothing is acknowledged, until all that came meanwhile is on disk too.

use std::io::{self, ErrorKind};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use weir_core::{Level, LogWrite};

use super::file::{LogFile, Place};

/// How long a compaction is put off after one has failed.
const COMPACTION_PAUSE: Duration = Duration::from_secs(5);

pub(super) struct LogWriter {
    place: Place,
    state: State,
    compaction: Option<Compaction>,
    compact_after: Instant,
}

enum State {
    Sound(LogFile),
    Failed {
        /// How much of the file is known to be on disk. `None` for all that was found at the start.
        synced_bytes: Option<u64>,
        /// What comes after that.
        unsynced: Vec<LogWrite>,
        cause: io::Error,
    },
}

/// A thread rewrites what was synced when it began, and `since` is added at the end.
struct Compaction {
    draft: JoinHandle<io::Result<LogFile>>,
    since: Vec<LogWrite>,
}

impl LogWriter {
    /// Starts a new file, which leaves any torn tail behind.
    pub fn new(mut place: Place, level: Level) -> Self {
        place.level = place.level.max(level);
        let state = match place.redraft(None, &[]).and_then(|draft| install(&place, draft)) {
            Ok(state) => state,
            Err(cause) => State::Failed { synced_bytes: None, unsynced: Vec::new(), cause },
        };
        let mut writer = Self { place, state, compaction: None, compact_after: Instant::now() };
        writer.retry();
        writer
    }

    /// Whether all that was written may be acknowledged.
    pub fn is_safe(&self) -> bool {
        matches!(self.state, State::Sound(_))
    }

    pub fn problem(&self) -> Option<String> {
        let State::Failed { cause, .. } = &self.state else { return None };
        Some(format!(
            "cannot write the catalog's log in {:?}: {cause}; this node has no vote until that \
             disk has room or is mended",
            weir_store::shown(&self.place.dir)
        ))
    }

    pub fn raise(&mut self, level: Level) {
        self.place.level = self.place.level.max(level);
        if let State::Sound(file) = &mut self.state
            && let Err(cause) = file.raise(&self.place)
        {
            self.state = State::failed(file, Vec::new(), cause);
        }
    }

    pub fn write(&mut self, writes: Vec<LogWrite>) {
        match &mut self.state {
            State::Sound(file) => match file.append(&writes).and_then(|()| file.sync()) {
                Ok(()) => {
                    if let Some(compaction) = &mut self.compaction {
                        compaction.since.extend(writes);
                    }
                }
                Err(cause) => self.state = State::failed(file, writes, cause),
            },
            State::Failed { unsynced, .. } => unsynced.extend(writes),
        }
    }

    /// Tries to put on disk what a failure has held back.
    pub fn retry(&mut self) {
        if self.is_safe() {
            return;
        }
        self.abandon_compaction();
        let State::Failed { synced_bytes, unsynced, cause } = &mut self.state else { return };
        let place = &self.place;
        let rewritten =
            place.redraft(*synced_bytes, unsynced).and_then(|draft| install(place, draft));
        let is_full = |cause: &io::Error| {
            matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        };
        match rewritten {
            Ok(state) => self.state = state,
            // With no room for a second file, the first may still have some in reserve.
            Err(full) if is_full(&full) => match place.resume(*synced_bytes, unsynced) {
                Ok(file) => self.state = State::Sound(file),
                Err(_) => *cause = full,
            },
            Err(other) => *cause = other,
        }
    }

    /// The work that need not come before an acknowledgement.
    pub fn tidy(&mut self) {
        if let Err(cause) = self.compact() {
            tracing::warn!("the catalog's log is compacted later: {cause}");
            self.place.remove_draft();
            self.compact_after = Instant::now() + COMPACTION_PAUSE;
        }
        if let State::Sound(file) = &mut self.state
            && let Err(cause) = file.vouch()
        {
            self.state = State::failed(file, Vec::new(), cause);
        }
    }

    /// An error leaves the log as it was.
    fn compact(&mut self) -> io::Result<()> {
        let State::Sound(file) = &self.state else { return Ok(()) };
        if let Some(compaction) = self.compaction.take_if(|it| it.draft.is_finished()) {
            self.state = install(&self.place, compaction.finish(&self.place)?)?;
        } else if self.compaction.is_none()
            && file.is_bloated()
            && Instant::now() >= self.compact_after
        {
            let rewrite = self.place.compaction(file);
            let draft = thread::Builder::new().name("log-compaction".into()).spawn(rewrite)?;
            self.compaction = Some(Compaction { draft, since: Vec::new() });
        }
        Ok(())
    }

    pub fn abandon_compaction(&mut self) {
        if let Some(compaction) = self.compaction.take() {
            drop(compaction.draft.join());
            self.place.remove_draft();
        }
    }
}

impl State {
    fn failed(file: &LogFile, unsynced: Vec<LogWrite>, cause: io::Error) -> Self {
        Self::Failed { synced_bytes: Some(file.synced_bytes()), unsynced, cause }
    }
}

/// Makes `draft` the log. An error leaves the old one in its place.
fn install(place: &Place, draft: LogFile) -> io::Result<State> {
    Ok(match place.install()?.sync_all() {
        Ok(()) => State::Sound(draft),
        Err(cause) => State::failed(&draft, Vec::new(), cause),
    })
}

impl Compaction {
    fn finish(self, place: &Place) -> io::Result<LogFile> {
        let mut draft =
            self.draft.join().map_err(|_| io::Error::other("compaction panicked"))??;
        draft.raise(place)?;
        draft.append(&self.since)?;
        draft.sync()?;
        Ok(draft)
    }
}
