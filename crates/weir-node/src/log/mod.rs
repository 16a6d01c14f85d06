//! The Raft groups' records on disk: one file, one thread, and one sync for all that is waiting.

mod bookmarks;
mod file;
mod format;
mod records;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;
use weir_core::{Level, LogWrite};

pub(crate) use self::bookmarks::BookmarkFile;
pub use self::bookmarks::discard_bookmarks;
use self::file::Place;
pub(crate) use self::format::Owner;
use self::format::Unreadable;
pub(crate) use self::records::Records;
use self::writer::LogWriter;

const RETRY_EVERY: Duration = Duration::from_secs(1);

/// How many of the last syncs a disk is judged by.
const TIMED_SYNCS: usize = 9;

pub(crate) struct Log(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    queued: Condvar,
    problem: Mutex<Option<String>>,
    sync_times: Mutex<VecDeque<Duration>>,
}

#[derive(Default)]
struct Queue {
    level: Option<Level>,
    writes: Vec<LogWrite>,
    last_batch: Option<u64>,
    /// Dropped once all that was queued before them has been written.
    flushes: Vec<oneshot::Sender<()>>,
    stopping: bool,
}

impl Log {
    /// Refuses a log in `dir` that is not `owner`'s to read or to discard.
    pub fn check_owner(dir: &Path, owner: Owner) -> io::Result<()> {
        match Place::new(dir, owner).read(Some(format::HEADER_BYTES)) {
            Err(Unreadable::Foreign(cause)) => {
                Err(io::Error::other(format!("cannot use {}: {cause}", file::NAME)))
            }
            _ => Ok(()),
        }
    }

    /// The level to which the log in `dir` has been raised, if its header can be read.
    pub fn level(dir: &Path, owner: Owner) -> Option<Level> {
        let file = std::fs::File::open(dir.join(file::NAME)).ok()?;
        format::read(file, owner, Some(format::HEADER_BYTES), |_| Ok(())).ok().map(|it| it.level)
    }

    /// Reads the log in `dir`. A damaged one is set aside and counts as none. Another's is an error.
    pub fn recover(dir: &Path, owner: Owner) -> io::Result<Records> {
        Self::check_owner(dir, owner)?;
        let (name, place) = (file::NAME, Place::new(dir, owner));
        match place.read(None) {
            Ok(records) => Ok(records),
            // Only a bad medium is a reason to give up data. The rest can be put right.
            Err(Unreadable::Io(cause))
                if cause.raw_os_error() != Some(rustix::io::Errno::IO.raw_os_error()) =>
            {
                Err(io::Error::new(cause.kind(), format!("cannot read {name}: {cause}")))
            }
            Err(cause) => {
                place.set_aside().map_err(|refusal| {
                    io::Error::other(format!("cannot use {name}: {cause}; nor move it: {refusal}"))
                })?;
                tracing::error!(
                    "{:?} is kept as {}, and this node catches up from the others: {cause}",
                    weir_store::shown(&dir.join(name)),
                    file::DAMAGED_NAME
                );
                Ok(Records::default())
            }
        }
    }

    /// Goes on from what was [recovered](Self::recover) at `level`. `persisted` is told the last batch that each sync covered.
    pub fn start(
        dir: &Path,
        owner: Owner,
        level: Level,
        persisted: impl Fn(u64) + Send + 'static,
    ) -> io::Result<Self> {
        let shared = Arc::<Shared>::default();
        let (place, log) = (Place::new(dir, owner), Self(shared.clone()));
        let run = move || shared.run(LogWriter::new(place, level), persisted);
        std::thread::Builder::new().name("log".into()).spawn(run)?;
        Ok(log)
    }

    /// The core takes on no more entries while much is unacknowledged, which bounds the queue.
    pub fn push(&self, batch: u64, writes: Vec<LogWrite>) {
        let mut queue = self.0.queue.lock();
        queue.writes.extend(writes);
        queue.last_batch = Some(batch);
        drop(queue);
        self.0.queued.notify_one();
    }

    /// Keeps a release that does not speak `level` from reading what is pushed after this.
    pub fn raise(&self, level: Level) {
        self.0.queue.lock().level = Some(level);
        self.0.queued.notify_one();
    }

    /// Returns once all that was pushed is on disk, or says why it is not.
    pub async fn flush(&self) -> io::Result<()> {
        self.drain(false).await;
        self.problem().map_or(Ok(()), |problem| Err(io::Error::other(problem)))
    }

    pub async fn stop(&self) {
        self.drain(true).await;
    }

    pub fn problem(&self) -> Option<String> {
        self.0.problem.lock().clone()
    }

    pub fn sync_time(&self) -> Option<Duration> {
        let mut times = Vec::from(self.0.sync_times.lock().clone());
        times.sort();
        (times.len() == TIMED_SYNCS).then(|| times[TIMED_SYNCS / 2])
    }

    async fn drain(&self, then_stop: bool) {
        let (flush, flushed) = oneshot::channel();
        {
            let mut queue = self.0.queue.lock();
            if queue.stopping {
                return;
            }
            queue.stopping = then_stop;
            queue.flushes.push(flush);
        }
        self.0.queued.notify_one();
        let _ = flushed.await;
    }
}

impl Shared {
    fn run(&self, mut writer: LogWriter, persisted: impl Fn(u64)) {
        crate::tasks::go_first();
        let mut retry_at = Instant::now() + RETRY_EVERY;
        let mut unacknowledged = None;
        loop {
            let is_troubled = self.report(writer.problem());
            let work = self.take(is_troubled.then_some(retry_at));
            work.level.into_iter().for_each(|level| writer.raise(level));
            if !work.writes.is_empty() {
                let began = Instant::now();
                writer.write(work.writes);
                let mut times = self.sync_times.lock();
                times.truncate(TIMED_SYNCS - 1);
                times.push_front(began.elapsed());
            }
            if is_troubled && (Instant::now() >= retry_at || !work.flushes.is_empty()) {
                writer.retry();
                retry_at = Instant::now() + RETRY_EVERY;
            }
            unacknowledged = work.last_batch.or(unacknowledged);
            if let Some(batch) = unacknowledged.take_if(|_| writer.is_safe()) {
                persisted(batch);
            }
            writer.tidy();
            self.report(writer.problem());
            if work.stopping {
                return writer.abandon_compaction();
            }
        }
    }

    /// Waits for work, or until `deadline`.
    fn take(&self, deadline: Option<Instant>) -> Queue {
        let mut queue = self.queue.lock();
        let is_idle = |queue: &mut Queue| {
            queue.last_batch.is_none() && queue.level.is_none() && queue.flushes.is_empty()
        };
        match deadline {
            Some(deadline) => drop(self.queued.wait_while_until(&mut queue, is_idle, deadline)),
            None => self.queued.wait_while(&mut queue, is_idle),
        }
        let next = Queue { stopping: queue.stopping, ..Queue::default() };
        std::mem::replace(&mut queue, next)
    }

    /// Returns whether there is a problem.
    fn report(&self, problem: Option<String>) -> bool {
        let mut known = self.problem.lock();
        match &problem {
            _ if problem == *known => {}
            Some(problem) => tracing::error!("{problem}"),
            None => tracing::info!("the catalog's log is on disk again"),
        }
        *known = problem;
        known.is_some()
    }
}
