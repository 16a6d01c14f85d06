//! Whether a process that closes a file is on its way out with an error.
//!
//! Python closes its files before it exits, and those requests look like any other `close`.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use procfs::process::{MemoryMap, Process, Stat};

use super::sight::Memory;
use super::{executable, interpreter, python, sight, signals, syscall};

/// From `close` up to the interpreter's loop, through a few layers of file objects.
const STACK_BYTES: usize = 16 << 10;
/// From `close` up to the outermost of those.
const FILE_LAYERS_BYTES: usize = 2 << 10;
/// From `close` up to what drops a wrapper around those, and how many of Python's frames lie between.
const WRAPPER_BYTES: usize = 4 << 10;
const WRAPPER_FRAMES: usize = 3;
const JOB_FRAMES: usize = 64;
const MOST_CANDIDATES: usize = 128;
/// No object lies this close to the first thread's stack, or to 0. Other stacks lie among the objects.
const MARGIN_BYTES: u64 = 1 << 20;
/// glibc ends those with the thread's record. In it, an empty list of locks points to itself, and this follows.
const LOCK_OFFSET: i64 = -32;

/// Whose code a function is part of.
#[derive(Clone, Copy)]
enum Owner {
    Python,
    CLibrary,
}

/// These are called only at the end.
const WAYS_OUT: [(Owner, &str); 5] = [
    (Owner::Python, "_Py_Finalize"),
    (Owner::Python, "_Py_HandleSystemExitAndKeyboardInterrupt"),
    (Owner::Python, "Py_FinalizeEx"),
    (Owner::Python, "_Py_HandleSystemExit"),
    (Owner::CLibrary, "exit"),
];

const FINALIZERS: [(Owner, &str); 2] =
    [(Owner::Python, "iobase_finalize"), (Owner::Python, "PyObject_CallFinalizerFromDealloc")];

/// Functions of Python's, each after a part of its file's path. In these a wrapper closes its file.
const WRAPPERS: &[(&str, &str)] = &[("", "close"), ("gzip", "_close"), ("zipfile", "_fpclose")];
/// These run a pool's jobs, and pass all their exceptions on.
const POOLS: &[(&str, &str)] =
    &[("multiprocessing/pool", "worker"), ("", "_process_worker"), ("futures/thread", "_worker")];

const FLOW: [&[u8]; 3] = [b"StopIteration\0", b"GeneratorExit\0", b"SystemExit\0"];

/// Why Python closes a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Closing {
    /// An exception is leaving a `with`.
    ForException(Exception),
    /// A pool's worker drops it with the remains of a job that has raised.
    WithFailedJob,
    /// The program has not asked: it has dropped the file, or the interpreter may be shutting down.
    Unasked,
    /// It is shutting down.
    AtExit,
    Asked,
}

/// An exception object.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exception {
    kind: u64,
    value: u64,
    /// It ends a loop, a generator or the process, and no pool will pass it on.
    pub is_flow: bool,
    ends_a_generator: bool,
}

impl Exception {
    /// Whether its process still has it, as a future does that has yet to be asked for its result.
    pub async fn is_kept_by(self, pid: u32) -> bool {
        Memory::examine(pid, move |memory| type_of(memory, self.value)).await == Some(self.kind)
    }
}

/// What a readable Python's thread that waits in `close` is doing. `None` if it cannot be seen.
pub async fn closing(pid: u32, tid: u32) -> Option<Closing> {
    let interrupt = 1 << (libc::SIGINT - 1);
    let sets = signals::of(tid)?;
    // Python gives up `SIGINT` before it closes what its program left open.
    let is_finalizing = (sets.caught | sets.ignored) & interrupt == 0;
    let alignment = interpreter::alignment(pid).await;
    let look = async {
        let top = syscall::Raw::of(tid).await?.stack;
        let scan = move |memory: &Memory| {
            let stack = Stack::at(memory, top, tid == pid, alignment)?;
            let drops_file = stack.drops_file();
            let any = stack.exception(drops_file.is_some());
            let signed =
                if drops_file.is_some() { any } else { any.and_then(|_| stack.exception(true)) };
            Some(((any, signed), drops_file, top, stack.words))
        };
        Memory::examine(tid, scan).await
    };
    let ((any, signed), drops_file, top, words) = look.await?;
    // The look at Python's frames is slow, so it is taken only where its answer counts.
    let is_in_method = async || python::is_in(tid, WRAPPERS).await;
    // A method that is written in Python leaves a sign of its exception too.
    let needs_sign = drops_file.is_none() && any.is_some() && is_in_method().await;
    if let Some(exception) = if needs_sign { signed } else { any } {
        let is_flow = exception.is_flow
            && (exception.ends_a_generator || !python::is_below(tid, POOLS, JOB_FRAMES).await);
        return Some(Closing::ForException(Exception { is_flow, ..exception }));
    }
    // A shell has what it starts with `&` ignore the signal, which then tells nothing.
    let is_hidden = sets.ignored & interrupt != 0 || drops_file.is_some();
    let code = if is_hidden || is_finalizing { code_of(tid).await } else { Vec::new() };
    // An object such as a `GzipFile` closes its file because its own last reference has gone.
    let near = &words[..words.len().min(WRAPPER_BYTES / 8)];
    let is_wrapped = drops_file == Some(false)
        && is_called_from(tid, &code, near, &FINALIZERS).await
        && is_in_method().await;
    let is_dropped = drops_file == Some(true) || is_wrapped;
    let depth = if is_wrapped { 1 + WRAPPER_FRAMES } else { 1 };
    let drops_traceback = move |memory: &Memory| {
        Some(Stack::at(memory, top, tid == pid, alignment)?.drops_traceback())
    };
    if is_dropped
        && Memory::examine(tid, drops_traceback).await == Some(true)
        && python::is_below(tid, POOLS, depth).await
    {
        return Some(Closing::WithFailedJob);
    }
    if is_called_from(tid, &code, &words, &WAYS_OUT).await {
        return Some(Closing::AtExit);
    }
    Some(if is_finalizing || is_dropped { Closing::Unasked } else { Closing::Asked })
}

async fn code_of(tid: u32) -> Vec<MemoryMap> {
    sight::aside(move || executable::code(tid)).await.unwrap_or_default()
}

/// Whether a stack holds an address in one of these functions. It may be left over from an earlier call.
async fn is_called_from(
    tid: u32,
    code: &[MemoryMap],
    words: &[u64],
    functions: &[(Owner, &'static str)],
) -> bool {
    for map in code {
        let Some(file) = executable::mapped(tid, map) else { continue };
        let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
        // A call that never returns may be its function's last instruction.
        let calls = words.iter().map(|word| word.wrapping_sub(1));
        let calls = calls.filter(|call| (map.address.0..map.address.1).contains(call));
        let offsets = Vec::from_iter(calls.map(|call| call - map.address.0 + map.offset));
        if offsets.is_empty() {
            continue;
        }
        let is_python = interpreter::in_file(file.clone()).await.is_some();
        let owned = functions.iter().filter(|(owner, _)| match owner {
            Owner::Python => is_python,
            Owner::CLibrary => name.starts_with("libc.so") || name.starts_with("libc-"),
        });
        let names = Vec::from_iter(owned.map(|it| it.1));
        if !names.is_empty() {
            let found = executable::functions(file, names).await;
            if found.iter().any(|code| offsets.iter().any(|at| code.contains(at))) {
                return true;
            }
        }
    }
    false
}

/// The top of a waiting thread's stack.
struct Stack<'m> {
    memory: &'m Memory,
    /// No object lies here.
    span: RangeInclusive<u64>,
    words: Vec<u64>,
    /// Of objects. Types may have less.
    alignment: u64,
}

impl<'m> Stack<'m> {
    fn at(memory: &'m Memory, top: u64, is_first_thread: bool, alignment: u64) -> Option<Self> {
        let bytes = memory.read(top, sight::MOST_BYTES)?;
        let mut words =
            Vec::from_iter(bytes.as_chunks().0.iter().map(|it| u64::from_ne_bytes(*it)));
        let margin_bytes = if is_first_thread { MARGIN_BYTES } else { STACK_BYTES as u64 };
        let mut end = top.saturating_add(margin_bytes);
        let is_record = |&(&pair, at): &(&[u64; 2], u64)| pair == [at, LOCK_OFFSET.cast_unsigned()];
        if let Some((_, at)) = words.array_windows().zip((top..end).step_by(8)).find(is_record) {
            words.truncate((at - top) as usize / 8);
            end = at;
        }
        Some(Self { memory, span: top.saturating_sub(margin_bytes)..=end, words, alignment })
    }

    fn may_point(&self, word: u64, alignment: u64) -> bool {
        word.is_multiple_of(alignment)
            && (MARGIN_BYTES..1 << 48).contains(&word)
            && !self.span.contains(&word)
    }

    /// The arguments of `__exit__` lie side by side: a type, an object of that type, and a traceback.
    ///
    /// They stay there after that call. While it lasts, a method of Python's has its object before them,
    /// and one of `io` has them in a tuple too. Other libraries' may leave neither sign, and nor
    /// does `async with`, whose method runs after its call.
    fn exception(&self, needs_sign: bool) -> Option<Exception> {
        let near = &self.words[..self.words.len().min(STACK_BYTES / 8)];
        let candidates = near.array_windows().filter(|&&[_, kind, value, traceback]| {
            self.may_point(kind, 8)
                && self.may_point(value, self.alignment)
                && self.may_point(traceback, self.alignment)
                && value != traceback
        });
        let mut types = HashMap::new();
        for &[before, kind, value, traceback] in candidates.take(MOST_CANDIDATES) {
            let found = match types.entry(value) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(type_of(self.memory, value)),
            };
            if found == Some(kind)
                && is_a(self.memory, traceback, b"traceback\0")
                && (!needs_sign
                    || self.may_point(before, self.alignment) && is_instance(self.memory, before)
                    || self.has_tuple([kind, value, traceback])
                    || self.has_coroutine())
            {
                let is_flow = FLOW.iter().any(|name| has_name(self.memory, kind, name));
                let ends_a_generator = has_name(self.memory, kind, b"GeneratorExit\0");
                return Some(Exception { kind, value, is_flow, ends_a_generator });
            }
        }
        None
    }

    /// A tuple's items follow its length, or its hash.
    fn has_tuple(&self, items: [u64; 3]) -> bool {
        for object in self.objects(STACK_BYTES) {
            if let Some([_, _, 3, rest @ ..]) = words::<7>(self.memory, object)
                && rest.array_windows().any(|found| *found == items)
                && is_a(self.memory, object, b"tuple\0")
            {
                return true;
            }
        }
        false
    }

    fn has_coroutine(&self) -> bool {
        self.objects(STACK_BYTES).into_iter().any(|it| is_a(self.memory, it, b"coroutine\0"))
    }

    /// The words among the first `bytes` that may point to objects, each once.
    fn objects(&self, bytes: usize) -> Vec<u64> {
        let (words, mut seen) = (self.words.iter().take(bytes / 8).copied(), HashSet::new());
        words.filter(|&word| self.may_point(word, self.alignment) && seen.insert(word)).collect()
    }

    /// Whether a traceback is being freed. It has no references, and the collector's link before it is cleared.
    fn drops_traceback(&self) -> bool {
        self.objects(WRAPPER_BYTES).into_iter().any(|object| {
            matches!(words(self.memory, object - 16), Some([0, _, 0, kind])
                if has_name(self.memory, kind, b"traceback\0"))
        })
    }

    /// Whether a file object closes itself because its last reference has gone. `None` if there is
    /// no file object, as when a C library closes a file.
    fn drops_file(&self) -> Option<bool> {
        let (mut flags, mut answer) = (HashMap::new(), None);
        for object in self.objects(FILE_LAYERS_BYTES) {
            let Some(kind) = type_of(self.memory, object) else { continue };
            let offset = match flags.entry(kind) {
                Entry::Occupied(known) => *known.get(),
                Entry::Vacant(new) => *new.insert(finalizing_flag(self.memory, kind)),
            };
            let Some(offset) = offset else { continue };
            if self.memory.read(object + offset, 1) == Some(vec![1]) {
                return Some(true);
            }
            answer = Some(false);
        }
        answer
    }
}

/// Whether a readable Python's thread that waits in `read` is refilling a file object's buffer. `None` if it cannot be seen.
pub async fn refills_buffer(tid: u32) -> Option<bool> {
    let syscall::Raw { stack, arguments: [_, address, ..], .. } = syscall::Raw::of(tid).await?;
    let alignment = interpreter::alignment(tid).await;
    let scan = move |memory: &Memory| {
        let has_buffer = |object: u64| {
            words::<16>(memory, object).is_some_and(|fields| fields.contains(&address))
                && is_buffered(memory, object)
        };
        Some(
            Stack::at(memory, stack, false, alignment)?
                .objects(FILE_LAYERS_BYTES)
                .into_iter()
                .any(has_buffer),
        )
    };
    Memory::examine(tid, scan).await
}

/// The processes that a process's first thread has started.
pub fn children(pid: u32) -> Vec<u32> {
    let all = super::proc_file(pid, "children").unwrap_or_default();
    all.split_whitespace().flat_map(str::parse).collect()
}

/// Whether a process's first thread is asleep, and not on a lock, as it is for a pool's result.
pub fn may_await_a_child(pid: u32) -> bool {
    super::proc_file(pid, "wchan").is_some_and(|place| place != "0" && !place.contains("futex"))
}

/// The process to which a worker of `multiprocessing` passes its exceptions on.
pub fn pool_owner(pid: u32) -> Option<u32> {
    let command = |pid: u32| Process::new(pid as i32).and_then(|it| it.cmdline()).ok();
    let (own, (_, parent)) = (command(pid)?, super::family(pid).ok()?);
    let is_spawned = own.last().is_some_and(|word| word == "--multiprocessing-fork");
    if own.iter().any(|word| word.contains("from multiprocessing.forkserver import")) {
        return super::family(parent).ok().map(|(_, servers_parent)| servers_parent);
    }
    (is_spawned || command(parent)? == own).then_some(parent)
}

fn words<const N: usize>(memory: &Memory, address: u64) -> Option<[u64; N]> {
    let bytes = memory.read(address, 8 * N)?;
    Some(bytes.as_chunks().0.first_chunk()?.map(u64::from_ne_bytes))
}

/// An object starts with its count of references and its type. One that was freed has no count.
fn type_of(memory: &Memory, object: u64) -> Option<u64> {
    let [references, kind] = words(memory, object)?;
    (1..MARGIN_BYTES).contains(&references).then_some(kind)
}

fn is_a(memory: &Memory, object: u64, name: &[u8]) -> bool {
    let Some(kind) = type_of(memory, object) else { return false };
    has_name(memory, kind, name)
}

/// Whether its type is one of `io`'s buffered ones, or is made from one. A type's 33rd word has its base.
fn is_buffered(memory: &Memory, object: u64) -> bool {
    let base = |&kind: &u64| words::<33>(memory, kind).map(|[.., base]| base);
    let mut kinds = std::iter::successors(type_of(memory, object), base).take(8);
    kinds.any(|kind| has_name(memory, kind, b"_io.Buffered"))
}

/// Whether it is an object of a class that was written in Python. A type's 22nd word has its flags.
fn is_instance(memory: &Memory, object: u64) -> bool {
    const HEAP_TYPE: u64 = 1 << 9;
    let Some(kind) = type_of(memory, object) else { return false };
    words::<22>(memory, kind).is_some_and(|[.., flags]| flags & HEAP_TYPE != 0)
}

/// A type's fourth word points to its name.
fn has_name(memory: &Memory, kind: u64, start: &[u8]) -> bool {
    let Some([.., name]) = words::<4>(memory, kind) else { return false };
    memory.read(name, start.len()).is_some_and(|name| name == start)
}

/// Where the objects of a type of `io` keep `_finalizing`, their only member that is a writable `bool`.
/// A type's 31st word points to its members, each a name, a type, an offset, flags and a description.
fn finalizing_flag(memory: &Memory, kind: u64) -> Option<u64> {
    const BOOL: u32 = 14;
    has_name(memory, kind, b"_io.").then_some(())?;
    let [.., members] = words::<31>(memory, kind)?;
    let members = words::<40>(memory, members)?;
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
