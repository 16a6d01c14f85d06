//! Whether a process that closes a file is on its way out with an error.
//!
//! Python closes its files before it exits, and those requests look like any other `close`.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use procfs::process::{MMPermissions, Process, Stat};

use super::{executable, sight, signals, syscall};

/// From `close` up to the interpreter's loop, through a few layers of file objects.
const STACK_BYTES: usize = 16 << 10;
/// From `close` up to the outermost of those.
const FILE_LAYERS_BYTES: usize = 2 << 10;
const MOST_CANDIDATES: usize = 128;
/// No object lies this close to the first thread's stack, or to 0. Other stacks lie among the objects.
const MARGIN_BYTES: u64 = 1 << 20;

/// The start of a file's name, and a function in it.
const WAYS_OUT: [(&str, &str); 6] = [
    ("python", "Py_FinalizeEx"),
    ("python", "_Py_HandleSystemExit"),
    ("libpython", "Py_FinalizeEx"),
    ("libpython", "_Py_HandleSystemExit"),
    ("libc.so", "exit"),
    ("libc-", "exit"),
];

/// Why Python closes a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Closing {
    /// An exception is leaving a `with`.
    ForException(Exception),
    /// The program has not asked: it has dropped the file, or the interpreter may be shutting down.
    Unasked,
    Asked,
}

/// An exception object.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exception {
    kind: u64,
    value: u64,
}

impl Exception {
    /// Whether its process still has it, as a future does that has yet to be asked for its result.
    pub async fn is_kept_by(self, pid: u32) -> bool {
        type_of(pid, self.value).await == Some(self.kind)
    }
}

/// What a Python thread that waits in `close` is doing. `None` if it cannot be seen.
pub async fn closing(pid: u32, tid: u32) -> Option<Closing> {
    let interrupt = 1 << (libc::SIGINT - 1);
    let sets = signals::of(tid)?;
    // Python gives up `SIGINT` before it closes what its program left open.
    let is_finalizing = (sets.caught | sets.ignored) & interrupt == 0;
    let Some(stack) = Stack::of(pid, tid).await else {
        return is_finalizing.then_some(Closing::Unasked);
    };
    let drops_file = stack.drops_file().await;
    if let Some(exception) = stack.exception(drops_file.is_some()).await {
        return Some(Closing::ForException(exception));
    }
    // A shell has what it starts with `&` ignore the signal, which then tells nothing.
    let is_unasked = is_finalizing || drops_file == Some(true) || stack.is_on_the_way_out().await;
    Some(if is_unasked { Closing::Unasked } else { Closing::Asked })
}

/// The top of a waiting thread's stack.
struct Stack {
    tid: u32,
    top: u64,
    margin_bytes: u64,
    words: Vec<u64>,
}

impl Stack {
    async fn of(pid: u32, tid: u32) -> Option<Self> {
        let top = syscall::Raw::of(tid).await?.stack;
        let bytes = sight::memory(tid, top, sight::MOST_BYTES).await?;
        let words = bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).collect();
        let margin_bytes = if tid == pid { MARGIN_BYTES } else { STACK_BYTES as u64 };
        Some(Self { tid, top, margin_bytes, words })
    }

    fn may_point(&self, word: u64, alignment: u64) -> bool {
        word.is_multiple_of(alignment)
            && (MARGIN_BYTES..1 << 48).contains(&word)
            && word.abs_diff(self.top) > self.margin_bytes
    }

    /// The arguments of `__exit__` lie side by side: a type, an object of that type, and a traceback.
    ///
    /// They stay there after that call. While it lasts, a method of Python's has its object before them,
    /// and one of `io` has them in a tuple too. Other libraries' may leave neither sign, and nor
    /// does `async with`, whose method runs after its call.
    async fn exception(&self, is_io: bool) -> Option<Exception> {
        let near = &self.words[..self.words.len().min(STACK_BYTES / 8)];
        let candidates = near.array_windows().filter(|&&[_, kind, value, traceback]| {
            self.may_point(kind, 8)
                && self.may_point(value, 16)
                && self.may_point(traceback, 16)
                && value != traceback
        });
        let mut types = HashMap::new();
        for &[before, kind, value, traceback] in candidates.take(MOST_CANDIDATES) {
            let found = match types.entry(value) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(type_of(self.tid, value).await),
            };
            if found == Some(kind)
                && is_a(self.tid, traceback, b"traceback\0").await
                && (!is_io
                    || self.may_point(before, 16) && is_instance(self.tid, before).await
                    || self.has_tuple([kind, value, traceback]).await
                    || self.has_coroutine().await)
            {
                return Some(Exception { kind, value });
            }
        }
        None
    }

    /// Whether it holds an address in a function that is called only at the end, and so is not left over.
    async fn is_on_the_way_out(&self) -> bool {
        let tid = self.tid;
        let maps = sight::aside(move || Process::new(tid as i32).ok()?.maps().ok()).await;
        for map in maps.into_iter().flatten().filter(|it| it.perms.contains(MMPermissions::EXECUTE))
        {
            let Some(file) = executable::mapped(tid, &map) else { continue };
            let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
            // A call that never returns may be its function's last instruction.
            let calls = self.words.iter().map(|word| word.wrapping_sub(1));
            let calls = calls.filter(|call| (map.address.0..map.address.1).contains(call));
            let offsets = Vec::from_iter(calls.map(|call| call - map.address.0 + map.offset));
            for (_, function) in WAYS_OUT.iter().filter(|(start, _)| name.starts_with(start)) {
                let code = executable::function(file.clone(), function).await;
                if code.is_some_and(|code| offsets.iter().any(|at| code.contains(at))) {
                    return true;
                }
            }
        }
        false
    }

    /// A tuple's items follow its length, or its hash.
    async fn has_tuple(&self, items: [u64; 3]) -> bool {
        for object in self.objects(STACK_BYTES) {
            if let Some([_, _, 3, rest @ ..]) = words::<7>(self.tid, object).await
                && rest.array_windows().any(|found| *found == items)
                && is_a(self.tid, object, b"tuple\0").await
            {
                return true;
            }
        }
        false
    }

    async fn has_coroutine(&self) -> bool {
        for object in self.objects(STACK_BYTES) {
            if is_a(self.tid, object, b"coroutine\0").await {
                return true;
            }
        }
        false
    }

    /// The words among the first `bytes` that may point to objects, each once.
    fn objects(&self, bytes: usize) -> Vec<u64> {
        let (words, mut seen) = (self.words.iter().take(bytes / 8).copied(), HashSet::new());
        words.filter(|&word| self.may_point(word, 16) && seen.insert(word)).collect()
    }

    /// Whether a file object closes itself because its last reference has gone. `None` if there is
    /// no file object, as when a C library closes a file.
    async fn drops_file(&self) -> Option<bool> {
        let (mut flags, mut answer) = (HashMap::new(), None);
        for object in self.objects(FILE_LAYERS_BYTES) {
            let Some(kind) = type_of(self.tid, object).await else { continue };
            let offset = match flags.entry(kind) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(finalizing_flag(self.tid, kind).await),
            };
            let Some(offset) = offset else { continue };
            if sight::memory(self.tid, object + offset, 1).await == Some(vec![1]) {
                return Some(true);
            }
            answer = Some(false);
        }
        answer
    }
}

/// The process to which a worker of `multiprocessing` passes its exceptions on.
pub fn pool_owner(pid: u32) -> Option<u32> {
    let command = |pid: u32| Process::new(pid as i32).and_then(|it| it.cmdline()).ok();
    let (own, (_, parent)) = (command(pid)?, super::family(pid).ok()?);
    let is_spawned = own.last().is_some_and(|word| word == "--multiprocessing-fork");
    if own.iter().any(|word| word.starts_with("from multiprocessing.forkserver import")) {
        return super::family(parent).ok().map(|(_, servers_parent)| servers_parent);
    }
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

async fn is_a(tid: u32, object: u64, name: &[u8]) -> bool {
    let Some(kind) = type_of(tid, object).await else { return false };
    has_name(tid, kind, name).await
}

/// Whether it is an object of a class that was written in Python. A type's 22nd word has its flags.
async fn is_instance(tid: u32, object: u64) -> bool {
    const HEAP_TYPE: u64 = 1 << 9;
    let Some(kind) = type_of(tid, object).await else { return false };
    words::<22>(tid, kind).await.is_some_and(|[.., flags]| flags & HEAP_TYPE != 0)
}

/// A type's fourth word points to its name.
async fn has_name(tid: u32, kind: u64, start: &[u8]) -> bool {
    let Some([.., name]) = words::<4>(tid, kind).await else { return false };
    sight::memory(tid, name, start.len()).await.is_some_and(|name| name == start)
}

/// Where the objects of a type of `io` keep `_finalizing`, their only member that is a writable `bool`.
/// A type's 31st word points to its members, each a name, a type, an offset, flags and a description.
async fn finalizing_flag(tid: u32, kind: u64) -> Option<u64> {
    const BOOL: u32 = 14;
    has_name(tid, kind, b"_io.").await.then_some(())?;
    let [.., members] = words::<31>(tid, kind).await?;
    let members = words::<40>(tid, members).await?;
    let named = members.as_chunks::<5>().0.iter().take_while(|[name, ..]| *name != 0);
    let mut flags =
        named.filter(|[_, kind, _, flags, _]| (*kind as u32, *flags as u32) == (BOOL, 0));
    flags.next().map(|[_, _, offset, ..]| *offset)
}

const NAPS: &[libc::c_long] = &[
    libc::SYS_nanosleep,
    libc::SYS_clock_nanosleep,
    libc::SYS_pselect6,
    libc::SYS_ppoll,
    libc::SYS_epoll_pwait,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_select,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_poll,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_epoll_wait,
];

/// What a thread has done so far.
#[derive(Clone, Copy, PartialEq)]
pub struct Activity {
    pub worked: Duration,
    /// If it is asleep, how often it has gone to sleep.
    pub sleep: Option<u64>,
    /// It waits for a timer or in `poll`, however briefly.
    pub is_napping: bool,
}

pub async fn activity(tid: u32) -> Option<Activity> {
    let call = sight::call(tid).await.and_then(|line| line.split(' ').next()?.parse().ok());
    let is_napping = call.is_some_and(|call| NAPS.contains(&call));
    sight::aside(move || {
        let stat: Stat = super::parsed(&format!("/proc/{tid}/task/{tid}/stat")).ok()?;
        let worked_ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        let sleep = super::status(tid).ok()?.voluntary_ctxt_switches.filter(|_| stat.state == 'S');
        Some(Activity { worked: Duration::from_millis(worked_ms), sleep, is_napping })
    })
    .await
}
