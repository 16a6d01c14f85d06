//! A ring that a program fills: a [`weir_preload::log`] of what it writes, and of what it has read.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use weir_node::{Held, WriteError, wall_ns};
use weir_preload::log::{Leave, RUNS, Run};
use weir_preload::steady_ns;

use crate::fs::Fs;
use crate::growing::file::{GrowingFile, Hold};
use crate::handles::handle::{Content, Handle};
use crate::processes::process::Process;
use crate::shared_memory::flow::{Flow, MAX_OFFSET, Space};
use crate::shared_memory::slot::{Kind, Log};

/// A writer that leaves this much between two looks is fast. A slower one wakes it on every call.
const FAST_BYTES: u64 = 16 << 10;
/// How long a fast writer's last bytes may wait for a batch to fill.
const LINGER: Duration = Duration::from_micros(500);

pub(crate) struct Inlet {
    pub flow: Arc<Flow>,
    process: Arc<Process>,
    handle: Arc<Handle>,
    content: Content,
    /// Nobody reads its bytes as they come.
    is_patient: bool,
    opened_at_ns: u64,
    /// The file is not judged while some of its bytes may be in the ring. A log that only serves
    /// reads has none. It is locked while bytes are moved.
    hold: Mutex<Option<Hold>>,
    backlog: Mutex<Backlog>,
}

/// The server's own record of the writes that are in the ring.
struct Backlog {
    writes: VecDeque<Write>,
    /// How far the log has been looked at: its position, how many runs, and the last of them.
    position: u64,
    runs: u64,
    run: Run,
    /// The end of the furthest write.
    reach: u64,
    is_garbled: bool,
}

#[derive(Clone, Copy)]
struct Write {
    position: u64,
    offset: u64,
    len: u64,
}

impl Inlet {
    /// Whether the file's bytes and size can change only by ways that close a ring.
    pub fn admits(fs: &Fs, handle: &Handle) -> bool {
        let content = handle.file.content();
        let is_steady = match &content {
            Content::Growing(growing) => growing.failure().is_none(),
            // What is read ahead would count towards `until-read`. The file must have committed.
            Content::Reader(reader) => {
                reader.is_direct && reader.coverage.get().is_none() && reader.reach(0)
            }
            Content::Unreadable(_) => false,
        };
        // The kernel's pages and sizes keep in step only with the calls that the mount sees. An
        // append's position follows from the size, and so does where `sendfile` stops.
        let is_alone = match &content {
            Content::Growing(growing) => {
                let trusts_size = |it: &Arc<Handle>| it.appends.load(Relaxed) || !it.may_write;
                handle.file.if_alone(growing.id).is_some()
                    && !(handle.may_write && handle.file.handles().iter().any(trusts_size))
            }
            _ => !handle.file.has_pages(),
        };
        is_steady && is_alone && fs.node.is_serving()
    }

    pub fn open(
        fs: &Arc<Fs>,
        (process, tid): (&Arc<Process>, u32),
        handle: &Arc<Handle>,
        (position, writes): (u64, bool),
        space: Space,
    ) -> Option<Arc<Self>> {
        let content = handle.file.content();
        let slot = content.ring_slot().filter(|slot| !slot.is_attached())?;
        let is_author = |growing: &GrowingFile| writes || growing.has_author(process);
        let hold =
            handle.write_handle.get().filter(|it| is_author(&it.growing)).and_then(|writer| {
                (content.generation() == Some(writer.growing.id)).then_some(())?;
                writer.growing.add_author(process);
                // A write through the kernel logs it.
                writer.growing.unlogged_mark(&process.task).is_none().then_some(())?;
                writer.sign(process, tid);
                writer.growing.hold()
            });
        (hold.is_some() || !writes).then_some(())?;
        let growing = hold.as_ref().map(|hold| hold.growing().clone());
        let run = Run { position, offset: 0, was_read: true };
        let backlog = Backlog {
            writes: VecDeque::new(),
            position,
            runs: 0,
            run,
            reach: 0,
            is_garbled: false,
        };
        let flow = Flow::open(space, position..u64::MAX, false, |_| ());
        flow.ring().header.log.open(Leave::default());
        let inlet = Arc::new(Self {
            flow,
            process: process.clone(),
            handle: handle.clone(),
            content: content.clone(),
            is_patient: growing.as_ref().is_none_or(|growing| !growing.writer.shape().streamed),
            hold: hold.into(),
            backlog: backlog.into(),
            opened_at_ns: steady_ns(),
        });
        handle.attach_ring(slot, &inlet.flow, Kind::Log(inlet.clone()))?;
        // From here on, whatever changes the file closes the ring.
        let mut leave = Leave { size: handle.size(), ..Leave::default() };
        let mut is_sound = Self::admits(fs, handle);
        if let Some(growing) = growing {
            // The write that meets a `bytes` rule is left to the mount.
            leave.end = growing.declared_bytes().min(MAX_OFFSET).saturating_sub(1);
            leave.may_seek =
                !growing.writer.shape().streamed && growing.declared_bytes() == u64::MAX;
            let overstate = |kernel| growing.overstate_size(kernel, handle.file.fuse_ino);
            is_sound &= fs.kernel.get().and_then(overstate).is_some();
        }
        inlet.flow.ring().header.log.open(leave);
        match is_sound {
            true => inlet.flow.extend(|ring| position + ring.capacity()),
            false => _ = inlet.flow.close(),
        }
        Some(inlet)
    }

    /// Brings the backlog up to the program's position.
    fn look(&self) -> parking_lot::MutexGuard<'_, Backlog> {
        let mut backlog = self.backlog.lock();
        let position = self.flow.position().offset;
        if backlog.position < position && !backlog.is_garbled {
            let log = &self.flow.ring().header.log;
            let count = log.count.load(SeqCst);
            let mut runs = (backlog.runs..count).map(|number| log.run(number));
            let is_sane = count.wrapping_sub(backlog.runs) <= RUNS
                && (runs.by_ref().take_while(|run| run.position < position))
                    .all(|run| backlog.begin(run));
            backlog.is_garbled = !is_sane;
            match is_sane {
                true => backlog.extend_to(position),
                false => _ = self.flow.close(),
            }
        }
        backlog
    }

    /// With `in_batches`, it may leave the beginning of a batch for later.
    fn absorb(&self, in_batches: bool) -> bool {
        let (hold, ring, batch_bytes) =
            (self.hold.lock(), self.flow.ring(), self.flow.batch_bytes());
        let Backlog { position: goal, runs, .. } = *self.look();
        let mut has_written = false;
        while let Some(growing) = hold.as_ref().map(Hold::growing).filter(|it| !it.is_decided())
            && let Some(write) = self.next_write().filter(|write| write.position < goal)
        {
            // Batches end on the store's grid, so that each becomes one extent and one frame.
            let room = batch_bytes - write.offset % batch_bytes;
            if in_batches && has_written && write.len < room && write.position + write.len >= goal {
                break;
            }
            let bytes = ring.peek(write.position, write.len.min(room) as usize);
            match growing.writer.try_write(write.offset, bytes) {
                Ok(()) => self.note_write(growing, bytes.len()),
                Err(WriteError::Full) => return false,
                Err(error) => drop(growing.refuse(error.into())),
            }
            self.backlog.lock().consume(bytes.len() as u64);
            self.flow.extend(|ring| write.position + bytes.len() as u64 + ring.capacity());
            has_written = true;
        }
        let done = self.next_write().map_or(goal, |write| write.position.min(goal));
        self.flow.extend(|ring| {
            ring.header.log.taken.store(runs, SeqCst);
            done + ring.capacity()
        });
        true
    }

    /// The file's time is that of the program's last write, unless the ring tells one that cannot be.
    fn note_write(&self, growing: &GrowingFile, len: usize) {
        self.handle.note_write(growing, len);
        let written_at_ns = self.flow.ring().header.written_at_ns();
        let (wall_ns, now_ns) = (wall_ns(), steady_ns());
        if (self.opened_at_ns..=now_ns).contains(&written_at_ns) {
            growing.mtime_ns.store(wall_ns - (now_ns - written_at_ns) as i64, Relaxed);
        }
    }

    fn next_write(&self) -> Option<Write> {
        self.backlog.lock().writes.front().copied()
    }

    /// Moves bytes to the file until the ring is closed and empty, or memory is full. In that case,
    /// the rest is returned for [`Inlet::write_rest`].
    pub fn run(&self, fs: &Fs) -> Vec<(u64, Held)> {
        let (batch_bytes, mut woke_at) = (self.flow.batch_bytes(), self.flow.position().offset);
        loop {
            self.flow.renew(&fs.node);
            let position = self.flow.position();
            if !self.absorb(!position.is_final) {
                return self.take_rest(fs);
            } else if position.is_final {
                return Vec::new();
            }
            let is_fast = position.offset - woke_at >= FAST_BYTES;
            woke_at = position.offset;
            let done = self.next_write().map_or(position.offset, |write| write.position);
            let batch_end = (done + 1).next_multiple_of(batch_bytes);
            match (self.is_patient, is_fast) {
                (true, _) => self.flow.sleep(batch_end, None, || self.has_many_runs()),
                (_, true) => self.flow.sleep(batch_end, Some(LINGER), || false),
                _ => self.flow.sleep(done + 1, None, || false),
            }
        }
    }

    fn has_many_runs(&self) -> bool {
        let log = &self.flow.ring().header.log;
        self.flow.position().offset > self.backlog.lock().position
            && log.count.load(SeqCst).wrapping_sub(log.taken.load(SeqCst)) >= RUNS / 4
    }

    fn take_rest(&self, fs: &Fs) -> Vec<(u64, Held)> {
        let (_hold, ring) = (self.hold.lock(), self.flow.ring());
        self.flow.close();
        let copy = |Write { position, offset, len }| {
            let first = ring.peek(position, len as usize);
            let second = ring.peek(position + first.len() as u64, len as usize - first.len());
            let bytes = Vec::from_iter(first.iter().chain(second).map(|byte| byte.load(Relaxed)));
            (offset, fs.node.hold(&bytes))
        };
        let writes = std::mem::take(&mut self.look().writes);
        writes.into_iter().map(copy).collect()
    }

    pub async fn write_rest(&self, rest: &[(u64, Held)]) {
        let Content::Growing(growing) = &self.content else { return };
        for (offset, bytes) in rest {
            match growing.writer.write_held(*offset, bytes).await {
                Ok(()) => self.note_write(growing, bytes.len()),
                Err(error) => return drop(growing.refuse(error.into())),
            }
        }
    }

    /// Lets the file go on without the ring.
    pub fn finish(&self) {
        let is_garbled = self.flow.close().is_garbled | self.look().is_garbled;
        self.handle.claims.note(
            &self.flow,
            &self.process,
            self.handle.file.seen.own_changes.load(Relaxed),
        );
        let hold = self.hold.lock().take();
        if let Some(hold) = hold.filter(|_| is_garbled) {
            hold.growing().fail("its writer has overwritten the memory that it shares with weir");
        }
        self.content.ring_slot().inspect(|slot| slot.detach());
    }
}

impl Log for Inlet {
    fn flow(&self) -> &Arc<Flow> {
        &self.flow
    }

    fn process(&self) -> &Arc<Process> {
        &self.process
    }

    fn reach(&self) -> u64 {
        self.look().reach
    }

    fn catch_up(&self) -> bool {
        self.absorb(false)
    }
}

impl Backlog {
    /// False if no program that keeps the rules could have logged it.
    fn begin(&mut self, run: Run) -> bool {
        let is_sane = run.position >= self.position && run.offset < MAX_OFFSET;
        if is_sane {
            self.extend_to(run.position);
            (self.run, self.runs) = (run, self.runs + 1);
        }
        is_sane
    }

    /// Takes what is before `end` to belong to the last run.
    fn extend_to(&mut self, end: u64) {
        let (position, len) = (self.position, end - self.position);
        self.position = end;
        if self.run.was_read || len == 0 {
            return;
        }
        let offset = self.run.offset + (position - self.run.position);
        self.reach = self.reach.max(offset + len);
        match self.writes.back_mut() {
            Some(last)
                if (last.position + last.len, last.offset + last.len) == (position, offset) =>
            {
                last.len += len;
            }
            _ => self.writes.push_back(Write { position, offset, len }),
        }
    }

    fn consume(&mut self, bytes: u64) {
        if let Some(Write { position, offset, len }) = self.writes.front_mut() {
            (*position, *offset, *len) = (*position + bytes, *offset + bytes, *len - bytes);
        }
        self.writes.pop_front_if(|write| write.len == 0);
    }
}
