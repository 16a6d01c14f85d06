//! The rings that a node has lent. Each belongs to one process, and has a thread while it lasts.
//!
//! A process keeps its ring from one file to the next, because touching new pages is slow. No ring
//! ever passes to another process, so the first cannot reach a later one's bytes.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::Mutex;
use weir_node::Loan;
use weir_preload::Memory;
use weir_preload::ring::Order;

use crate::calls::call::Call;
use crate::calls::read::bookkeeping::ReadRequest;
use crate::fs::Fs;
use crate::handles::handle::Handle;
use crate::ids::inode::Inode;
use crate::library::inlet::Inlet;
use crate::library::outlet::Outlet;
use crate::library::sealed;
use crate::library::window::Window;
use crate::processes::process::Process;
use crate::shared_memory::flow::{Flow, IDLE_LIMIT, MAX_OFFSET, Space};

/// Rings take at most this fraction of a node's memory.
const MEMORY_SHARE: u64 = 16;
const MAX_RINGS: usize = 64;
const MIN_RING_BYTES: usize = 512 << 10;
const LEAST_USED_BYTES: usize = 1 << 20;
/// Room for two calls of 1 MiB. Larger ones are cheap through the mount.
const MAX_RING_BYTES: usize = 2 << 20;
/// A ring serves a smaller call at least twice as fast as the mount.
const SMALL_CALL_BYTES: u64 = 64 << 10;
/// From this size, what it costs to start a ring is lost in the reading.
const LARGE_BYTES: u64 = 16 << 20;

/// By the inode of their memory.
#[derive(Default)]
pub(crate) struct Rings(Mutex<HashMap<u64, Lent>>);

impl Rings {
    /// The keys of the tasks with a call that waits in a ring, for bytes or for room.
    pub fn waiting_tasks(&self) -> Vec<u64> {
        let rings = self.0.lock();
        let waits = |flow: Arc<Flow>| flow.ring().header.program_bell.has_sleeper();
        let waiting = rings.values().filter(|lent| lent.last_flow().is_some_and(waits));
        waiting.map(|lent| lent.process.task.key).collect()
    }
}

struct Lent {
    process: Arc<Process>,
    memory: Arc<Memory>,
    /// Its latest use.
    flow: Option<Arc<Flow>>,
    /// For its thread to take up.
    job: Option<Job>,
    thread: Thread,
}

enum Job {
    In(Arc<Inlet>),
    Out(Arc<Outlet>),
    Window(Window),
}

/// Answers [`weir_preload::ring::LEND`]. A refusal only leaves the program on the mount.
pub(crate) async fn lend_ring(
    call: &Call,
    all: &Arc<Rings>,
    handle: &Arc<Handle>,
    order: Order,
) -> Option<Order> {
    let (fs, process, tid, uid) = (&call.fs, call.process(), call.tid, call.uid);
    let is_opener = Arc::ptr_eq(&handle.opener, process);
    (is_opener || order.kind & Order::NEEDS_OPENER == 0).then_some(())?;
    let is_declared = !fs.policy(&process.task).raw_closes;
    if !is_declared && order.kind & Order::NEEDS_DECLARATION != 0 {
        suggest_declaration(process, order.call_bytes);
        return None;
    }
    let takes_window = order.kind & Order::TAKES_WINDOW != 0;
    let order = Order { kind: order.bare_kind(), ..order };
    match order.kind {
        Order::POSITION => {
            return Some(Order { offset: handle.position.correct(order.offset), ..order });
        }
        Order::MAP => return Box::pin(sealed::lend(call, handle, order)).await,
        _ => {}
    }
    if order.kind == Order::OUTPUT {
        let is_empty = handle.write_handle.get().is_some_and(|it| it.growing.len() == 0);
        let path = handle.file.named.path();
        let is_log = weir_process::descriptors::is_standard_error(process.pid, &path);
        handle.redirection.begin(process, is_empty, is_log);
        return Some(order);
    }
    let (ring_bytes, most_rings) = limits(fs);
    let (offset, len) = (order.offset, order.call_bytes as usize);
    // Only a FLUSH keeps a ring from serving the next file that gets the descriptor's number.
    let is_fit = handle.flushes.load(Relaxed) && offset < MAX_OFFSET && !handle.uring.is_doubted();
    if uid != fs.owner.0 || !is_fit || !handle.mappings_ahead().is_empty() {
        return None;
    }
    let is_mine = |lent: &&Lent| Arc::ptr_eq(&lent.process, process);
    let last = all.0.lock().get(&order.ring.inode).filter(is_mine).map(Lent::last_flow);
    if let Some(flow) = last.flatten() {
        flow.close();
        tokio::time::timeout(IDLE_LIMIT, flow.finished.wait()).await.ok()?;
    }
    let read = ReadRequest { offset, len, for_cache: false, is_probe: false };
    let is_log = Inlet::admits(fs, handle);
    let reader =
        Outlet::admit(fs, handle, process.task.key).filter(|_| order.kind != Order::WRITES);
    let copy = match reader.as_ref().filter(|_| takes_window) {
        Some(reader) => Box::pin(Window::find_copy(call, handle, reader, order.kind)).await,
        None => None,
    };
    let reader = reader.filter(|_| copy.is_some() || order.kind == Order::READS || !is_log);
    (copy.is_some() || len <= ring_bytes / 2 && (reader.is_some() || is_log)).then_some(())?;
    let start = (offset, order.kind == Order::WRITES);
    let mut rings = all.0.lock();
    let inode = match rings.get(&order.ring.inode).filter(is_mine) {
        Some(lent) if lent.last_flow().is_none() => order.ring.inode,
        None if rings.len() < most_rings => {
            let lent = Lent::new(fs, all, process, ring_bytes)?;
            *rings.entry(lent.memory.address().inode).insert_entry(lent).key()
        }
        _ => return None,
    };
    let lent = rings.get_mut(&inode)?;
    let capacity = (4 * len.min(ring_bytes)).next_power_of_two().max(LEAST_USED_BYTES) as u64;
    let space = Space { memory: lent.memory.clone(), capacity };
    let job = match (reader, copy) {
        (Some(reader), Some(copy)) => Job::Window(Window::open(handle, reader, copy, space)?),
        (Some(reader), None) => Job::Out(Outlet::open(handle, reader, read, space)?),
        (None, _) => Job::In(Inlet::open(fs, (process, tid), handle, start, space)?),
    };
    lent.flow = Some(match &job {
        Job::In(inlet) => inlet.flow.clone(),
        Job::Out(outlet) => outlet.flow.clone(),
        Job::Window(window) => window.flow.clone(),
    });
    lent.job = Some(job);
    keep_direct(fs, handle);
    lent.thread.unpark();
    let kind = order.kind | if is_opener { Order::IS_OPENER } else { 0 };
    let kind = kind | if copy.is_some() { Order::IS_WINDOW } else { 0 };
    let kind = kind | if is_declared { Order::IS_DECLARED } else { 0 };
    Some(Order { kind, call_bytes: handle.file.fuse_ino, ring: lent.memory.address(), ..order })
}

/// Once for each step on a node.
fn suggest_declaration(process: &Process, call_bytes: u64) {
    if let Some(step) = process.task.step.as_ref().filter(|_| call_bytes < SMALL_CALL_BYTES)
        && !process.task.totals.was_advised.swap(true, Relaxed)
    {
        tracing::info!(
            "step {step} makes small calls beside threads, which `raw_closes = false` would speed up; see docs/preload.md"
        );
    }
}

/// The size of a ring on this node, and how many there may be.
fn limits(fs: &Fs) -> (usize, usize) {
    let share_bytes = (fs.node.net().settings().memory_bytes / MEMORY_SHARE) as usize;
    let ring_bytes = 1 << (share_bytes / 4).clamp(MIN_RING_BYTES, MAX_RING_BYTES).ilog2();
    (ring_bytes, MAX_RINGS.min(share_bytes / ring_bytes))
}

impl Lent {
    fn new(
        fs: &Arc<Fs>,
        all: &Arc<Rings>,
        process: &Arc<Process>,
        ring_bytes: usize,
    ) -> Option<Self> {
        let loan = fs.node.lend(ring_bytes)?;
        let memory = Arc::new(Memory::for_ring(ring_bytes).ok()?);
        let (fs, all, served) = (fs.clone(), all.clone(), memory.clone());
        let thread = thread::Builder::new().name("weir-ring".into());
        let thread = thread.spawn(move || serve(&fs, &all, &served, loan)).ok()?.thread().clone();
        Some(Self { process: process.clone(), memory, flow: None, job: None, thread })
    }

    fn last_flow(&self) -> Option<Arc<Flow>> {
        self.flow.clone().filter(|flow| !flow.finished.initialized())
    }
}

/// A ring's thread. It ends, and frees the ring, when no use has followed the last for a while.
fn serve(fs: &Fs, all: &Rings, memory: &Memory, loan: Loan) {
    let _runtime = fs.runtime.enter();
    let (inode, mut idle_since) = (memory.address().inode, Instant::now());
    let stalled = loop {
        let mut rings = all.0.lock();
        let job = rings.get_mut(&inode).and_then(|lent| lent.job.take());
        if job.is_none() && idle_since.elapsed() >= IDLE_LIMIT {
            rings.remove(&inode);
            break None;
        }
        drop(rings);
        match job {
            Some(Job::Out(outlet)) => memory.tend(|| outlet.run(fs)),
            Some(Job::Window(window)) => memory.tend(|| window.run(fs)),
            Some(Job::In(inlet)) => match memory.tend(|| inlet.run(fs)) {
                rest if rest.is_empty() => inlet.finish(),
                rest => break Some((inlet, rest)),
            },
            None => {
                thread::park_timeout(IDLE_LIMIT);
                continue;
            }
        }
        idle_since = Instant::now();
    };
    memory.release_pages();
    // The loan may be the very room that a stalled file lacks.
    drop(loan);
    if let Some((inlet, rest)) = stalled {
        fs.runtime.block_on(inlet.write_rest(&rest));
        all.0.lock().remove(&inode);
        inlet.finish();
    }
}

/// Notes that a handle has a ring. A large file is read faster so than from the page cache, and
/// without a second copy in memory, so its next opens count as its first again.
pub(crate) fn keep_direct(fs: &Fs, handle: &Handle) {
    if let Ok(Inode::File(node)) = fs.inodes.get(handle.file.fuse_ino).as_deref()
        && node.final_size.is_some_and(|size| size >= LARGE_BYTES)
    {
        node.opens.store(0, Relaxed);
    }
}
