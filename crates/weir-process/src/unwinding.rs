//! Whether a process that closes a file is on its way out with an error.
//!
//! Python closes its files before it exits, and those requests look like any other `close`.

use std::time::Duration;

use procfs::process::{Process, Stat};

use super::{sight, signals, syscall};

/// From `close` up to the interpreter's loop, through a few layers of file objects.
const STACK_BYTES: usize = 8 << 10;
const MOST_CANDIDATES: usize = 32;
/// No object lies this close to the first thread's stack, or to 0. Other stacks lie among the objects.
const MARGIN_BYTES: u64 = 1 << 20;

/// Whether Python may be closing what its program left open. It gives up `SIGINT` before that.
pub fn may_be_finalizing(tid: u32) -> bool {
    let interrupt = 1 << (libc::SIGINT - 1);
    signals::of(tid).is_some_and(|sets| (sets.caught | sets.ignored) & interrupt == 0)
}

/// Whether a waiting Python thread is leaving a `with` for an exception. `None` if it cannot be seen.
///
/// The interpreter then has the arguments of `__exit__` side by side on its stack: a type, an object
/// of that type, and a traceback.
pub async fn has_exception(pid: u32, tid: u32) -> Option<bool> {
    let top = syscall::Raw::of(tid).await?.stack;
    let stack = sight::memory(tid, top, STACK_BYTES).await?;
    let words = Vec::from_iter(stack.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)));
    let margin_bytes = if tid == pid { MARGIN_BYTES } else { STACK_BYTES as u64 };
    let may_point = |word: u64, alignment| {
        word.is_multiple_of(alignment)
            && (MARGIN_BYTES..1 << 48).contains(&word)
            && word.abs_diff(top) > margin_bytes
    };
    let candidates = words.array_windows().filter(|&&[kind, value, traceback]| {
        may_point(kind, 8) && may_point(value, 16) && may_point(traceback, 16) && value != traceback
    });
    for &[kind, value, traceback] in candidates.take(MOST_CANDIDATES) {
        if type_of(tid, value).await == Some(kind) && is_traceback(tid, traceback).await.is_some() {
            return Some(true);
        }
    }
    Some(false)
}

/// The process to which a worker of `multiprocessing` passes its exceptions on.
pub fn pool_owner(pid: u32) -> Option<u32> {
    let command = |pid: u32| Process::new(pid as i32).and_then(|it| it.cmdline()).ok();
    let (own, (_, parent)) = (command(pid)?, super::family(pid).ok()?);
    let is_spawned = own.last().is_some_and(|word| word == "--multiprocessing-fork");
    (is_spawned || command(parent)? == own).then_some(parent)
}

async fn words<const N: usize>(tid: u32, address: u64) -> Option<[u64; N]> {
    let bytes = sight::memory(tid, address, 8 * N).await?;
    Some(bytes.as_chunks().0.first_chunk()?.map(u64::from_ne_bytes))
}

/// An object starts with its count of references and its type. One that was freed has no count.
async fn type_of(tid: u32, object: u64) -> Option<u64> {
    let [references, kind] = words(tid, object).await?;
    (1..MARGIN_BYTES).contains(&references).then_some(kind)
}

/// A type's fourth word points to its name.
async fn is_traceback(tid: u32, object: u64) -> Option<()> {
    const NAME: &[u8] = b"traceback\0";
    let [.., name] = words::<4>(tid, type_of(tid, object).await?).await?;
    (sight::memory(tid, name, NAME.len()).await? == NAME).then_some(())
}

/// What a thread has done so far.
#[derive(Clone, Copy, PartialEq)]
pub struct Activity {
    pub worked: Duration,
    /// If it is asleep, how often it has gone to sleep.
    pub sleep: Option<u64>,
}

pub async fn activity(tid: u32) -> Option<Activity> {
    sight::aside(move || {
        let stat: Stat = super::parsed(&format!("/proc/{tid}/task/{tid}/stat")).ok()?;
        let worked_ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        let sleep = super::status(tid).ok()?.voluntary_ctxt_switches.filter(|_| stat.state == 'S');
        Some(Activity { worked: Duration::from_millis(worked_ms), sleep })
    })
    .await
}
