//! A server's record of its tasks, files and stalls, from which `weir report` is made.
//!
//! It is JSON lines in two files of bounded size. Nothing waits for it: what its disk cannot take in
//! time is counted and left out.

use std::collections::HashMap;
use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use file_rotate::compression::Compression;
use file_rotate::suffix::AppendCount;
use file_rotate::{ContentLimit, FileRotate};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use weir_mount::{FileEvent, Mount};

use super::vitals::wanted;
use crate::admin::Wanted;
use crate::text;

pub const FORMAT: u32 = 1;
const FILE_BYTES: usize = 32 << 20;
const QUEUED_EVENTS: usize = 1 << 15;
/// While the writer sleeps, an event costs its sender no system call.
const WRITE_EVERY: Duration = Duration::from_millis(50);
const SAMPLE_EVERY: Duration = Duration::from_millis(100);
const TALLY_EVERY: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub struct Line {
    pub format: u32,
    pub at_ns: i64,
    pub event: Event,
}

/// Paths are escaped already. A task's number is unique in the cluster.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Started,
    Stopped {
        discard: bool,
    },
    TaskBegan {
        task: u64,
        step: String,
    },
    /// For its inputs, since the last such event.
    TaskWaited {
        task: u64,
        lasted_ns: i64,
    },
    TaskEnded {
        task: u64,
        failure: Option<String>,
    },
    /// It has just ended.
    Stalled {
        path: String,
        task: u64,
        wanted: Wanted,
        lasted_ns: i64,
    },
    Dropped {
        events: u64,
    },
    /// Of every step.
    Reset,
    #[serde(untagged)]
    File(FileEvent),
}

enum Queued {
    Line(Line),
    Flush(oneshot::Sender<()>),
}

pub(super) struct Record {
    pub path: PathBuf,
    queue: mpsc::Sender<Queued>,
    dropped: Arc<AtomicU64>,
    /// Added to the mount's numbers for tasks, which every server counts from 0.
    first_task: u64,
    /// Each running task's waiting that is not in the record yet.
    waiting: Mutex<HashMap<u64, Duration>>,
    task_began: Notify,
}

impl Record {
    pub fn start(path: PathBuf) -> std::io::Result<Arc<Self>> {
        let mut options = OpenOptions::new();
        options.create(true).read(true).append(true).mode(0o600);
        // A crash may have left half a line.
        drop(options.open(&path)?.write_all(b"\n"));
        let limit = ContentLimit::BytesSurpassed(FILE_BYTES);
        let file =
            FileRotate::new(&path, AppendCount::new(1), limit, Compression::None, Some(options));
        let ((queue, queued), dropped) =
            (mpsc::channel(QUEUED_EVENTS), Arc::<AtomicU64>::default());
        let count = dropped.clone();
        std::thread::Builder::new()
            .name("weir-record".into())
            .spawn(move || write(file, queued, &count))?;
        let (first_task, (waiting, task_began)) = (fastrand::u64(..1 << 52), Default::default());
        let record = Self { path, queue, dropped, first_task, waiting, task_began };
        record.add(Event::Started);
        Ok(Arc::new(record))
    }

    pub fn add(&self, event: Event) {
        if self.queue.try_send(Queued::Line(Line::now(event))).is_err() {
            self.dropped.fetch_add(1, Relaxed);
        }
    }

    pub fn add_file_event(&self, mut event: FileEvent) {
        if let FileEvent::Created { task, .. } | FileEvent::Opened { task, .. } = &mut event {
            *task += self.first_task;
        }
        self.add(Event::File(event));
    }

    pub fn begin_task(&self, key: u64, step: &str) {
        self.add(Event::TaskBegan {
            task: self.first_task + key,
            step: text::safe(step).to_string(),
        });
        self.waiting.lock().insert(key, Duration::ZERO);
        self.task_began.notify_one();
    }

    pub fn end_task(&self, key: u64, failure: Option<String>) {
        self.add_waiting(key, self.waiting.lock().remove(&key).unwrap_or_default());
        self.add(Event::TaskEnded { task: self.first_task + key, failure });
    }

    fn add_waiting(&self, key: u64, lasted: Duration) {
        if !lasted.is_zero() {
            self.add(Event::TaskWaited {
                task: self.first_task + key,
                lasted_ns: lasted.as_nanos() as i64,
            });
        }
    }

    fn tally(&self) {
        for (key, lasted) in self.waiting.lock().iter_mut() {
            self.add_waiting(*key, std::mem::take(lasted));
        }
    }

    /// Returns once the files hold everything so far, unless their disk hangs.
    pub async fn flush(&self) {
        self.tally();
        let (tell, told) = oneshot::channel();
        let flushed =
            async { self.queue.send(Queued::Flush(tell)).await.is_ok() && told.await.is_ok() };
        drop(timeout(Duration::from_secs(2), flushed).await);
    }

    /// Looks at who is blocked for as long as tasks run, which costs their calls nothing.
    pub async fn sample_waits(&self, mount: &Mount) {
        let (mut stalls, mut tallied, mut cost) = (HashMap::new(), Instant::now(), Duration::ZERO);
        loop {
            if stalls.is_empty() && self.waiting.lock().is_empty() {
                self.task_began.notified().await;
            }
            // Uneven gaps cannot fall into step with a paced program.
            let (start, gap) = (Instant::now(), SAMPLE_EVERY.max(cost * 100));
            sleep(gap.mul_f32(0.5 + fastrand::f32())).await;
            let gap = start.elapsed();
            let (mut readers, mut ongoing) = (Vec::new(), HashMap::new());
            for wait in mount.waits() {
                match wanted(&wait) {
                    Some(wanted) if wanted.is_stall() || wanted == Wanted::Cluster => {
                        ongoing.insert((wait.task, wait.path), (wanted, wait.waited));
                    }
                    Some(_) => readers.push(wait.task),
                    None => {}
                }
            }
            self.note_waiting(readers, gap);
            for (key, (wanted, lasted)) in stalls {
                if ongoing.get(&key).is_none_or(|(_, longer)| *longer < lasted) {
                    let (task, path) = (self.first_task + key.0, key.1.to_string());
                    self.add(Event::Stalled {
                        path,
                        task,
                        wanted,
                        lasted_ns: Duration::as_nanos(&lasted) as i64,
                    });
                }
            }
            (stalls, cost) = (ongoing, (start.elapsed() - gap).min(SAMPLE_EVERY));
            if tallied.elapsed() > TALLY_EVERY {
                self.tally();
                tallied = Instant::now();
            }
        }
    }

    fn note_waiting(&self, mut tasks: Vec<u64>, lasted: Duration) {
        tasks.sort_unstable();
        tasks.dedup();
        let mut waiting = self.waiting.lock();
        for task in tasks {
            waiting.entry(task).and_modify(|total| *total += lasted);
        }
    }
}

impl Line {
    pub fn now(event: Event) -> Self {
        Self { format: FORMAT, at_ns: text::to_ns(SystemTime::now()), event }
    }
}

fn write(mut file: impl Write, mut queue: mpsc::Receiver<Queued>, dropped: &AtomicU64) {
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, QUEUED_EVENTS) > 0 {
        let missed = dropped.swap(0, Relaxed);
        batch.extend(
            (missed > 0).then(|| Queued::Line(Line::now(Event::Dropped { events: missed }))),
        );
        let mut bytes = Vec::new();
        for queued in &batch {
            if let Queued::Line(line) = queued {
                bytes.extend(crate::task::to_line(line).unwrap_or_default());
            }
        }
        if file.write_all(&bytes).is_err() {
            dropped.fetch_add(missed + batch.len() as u64, Relaxed);
        }
        for queued in std::mem::take(&mut batch) {
            if let Queued::Flush(tell) = queued {
                let _ = tell.send(());
            }
        }
        std::thread::sleep(WRITE_EVERY);
    }
}
