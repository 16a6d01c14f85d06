//! Writes the log on a thread of its own, so that a disk that hangs holds up nothing else.
//!
//! A line is waited for briefly, and so is in the file before what it announces happens. Once one
//! is late, nobody waits until the disk is back, and lines that the queue cannot hold are dropped.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_millis(250);
const QUEUED_LINES: usize = 4096;

pub struct Scribe {
    /// Each line has a sender that is dropped once it is written.
    lines: SyncSender<(Vec<u8>, SyncSender<()>)>,
    state: Arc<State>,
}

#[derive(Default)]
struct State {
    is_late: AtomicBool,
    dropped: AtomicU64,
}

impl Scribe {
    pub fn start(to: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let ((lines, queue), state) = (sync_channel(QUEUED_LINES), Arc::<State>::default());
        let shared = state.clone();
        std::thread::Builder::new().name("scribe".into()).spawn(move || shared.run(queue, to))?;
        Ok(Arc::new(Self { lines, state }))
    }
}

impl State {
    fn run(&self, queue: Receiver<(Vec<u8>, SyncSender<()>)>, mut to: impl Write) {
        while let Ok(first) = queue.recv() {
            for (line, _written) in [first].into_iter().chain(queue.try_iter()) {
                // There is nowhere to report a failure.
                let _ = to.write_all(&line);
            }
            // Its own line must not be waited for.
            if let dropped @ 1.. = self.dropped.swap(0, Ordering::Relaxed) {
                self.is_late.store(true, Ordering::Relaxed);
                tracing::warn!("{dropped} lines of this log were dropped while its disk hung");
            }
            self.is_late.store(false, Ordering::Relaxed);
        }
    }
}

impl Write for &Scribe {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (State { is_late, dropped }, (written, is_written)) = (&*self.state, sync_channel(0));
        if self.lines.try_send((line.to_vec(), written)).is_err() {
            dropped.fetch_add(1, Ordering::Relaxed);
        } else if !is_late.load(Ordering::Relaxed)
            && is_written.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout)
        {
            is_late.store(true, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
