//! `stat`, for a program that keeps asking about the same files. See [`crate::board`].

use core::ffi::{CStr, c_char, c_int};
use core::mem::MaybeUninit;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicU32, AtomicU64};

use super::guarded::{Guarded, Lazy};
use super::kernel;
use super::originals::is_last;
use crate::Address;
use crate::board::{Board, Watch, digest};

/// A process that has asked about fewer of the mount's files than this is left alone.
const CALLS_AT_FIRST: u32 = 32;
/// How many calls are let by after the server would not watch a file.
const PAUSE: u32 = 64;
const ANSWERS: usize = 1 << 16;
const BUCKETS: usize = 1 << 16;
const WAYS: usize = 8;
const MAX_CWD_BYTES: usize = 512;

static CALLS: AtomicU32 = AtomicU32::new(0);
/// The length of the mount's path, and its digest.
static MOUNT: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];
static CACHE: Lazy<Guarded<Cache>> = Lazy::new();

/// Where things are in one kind of answer, in words. Both architectures agree on these.
pub struct Layout {
    pub words: usize,
    pub size: usize,
    pub blocks: usize,
    pub device: fn(&[u64]) -> Option<u64>,
}

pub const STAT: Layout = Layout {
    words: if cfg!(target_arch = "x86_64") { 18 } else { 16 },
    size: 6,
    blocks: 8,
    device: |words| words.first().copied(),
};
pub const STATX: Layout = Layout {
    words: 32,
    size: 5,
    blocks: 6,
    device: |words| words.get(17).map(|&both| kernel::device(both as u32, (both >> 32) as u32)),
};

pub struct Question {
    pub dir_fd: c_int,
    pub path: *const c_char,
    /// The call's flags and mask.
    pub options: [u32; 2],
    pub layout: &'static Layout,
    pub answer: *mut u64,
}

/// Its pages are touched only as they are needed.
struct Cache {
    board: *mut u8,
    address: Address,
    used: u32,
    buckets: [[Cell; WAYS]; BUCKETS],
    answers: [Answer; ANSWERS],
}

#[derive(Clone, Copy, Default)]
struct Cell {
    fingerprint: u32,
    /// One more than the index of its answer. A path that has come up only once has none.
    answer: u32,
}

#[derive(Clone, Copy)]
struct Answer {
    key: [u64; 2],
    slot: u64,
    /// 0 if the file is not watched.
    tag: u64,
    pause: u32,
    words: [u64; 32],
}

enum Known {
    Answered,
    /// The mount must answer, and that answer is worth keeping.
    Wanted,
}

pub fn set_mount(path: &[u8]) {
    let [first, second] = digest(&[path]);
    MOUNT.iter().zip([path.len() as u64, first, second]).for_each(|(to, it)| to.store(it, Relaxed));
}

/// What follows the mount's path in `path`.
fn below_mount(path: &[u8]) -> Option<&[u8]> {
    let [len, first, second] = MOUNT.each_ref().map(|word| word.load(Relaxed));
    let (mount, rest) = path.split_at_checked(len as usize)?;
    let rest = if rest.is_empty() { rest } else { rest.strip_prefix(b"/")? };
    (digest(&[mount]) == [first, second]).then_some(rest)
}

/// The digest of a path within the mount, if it leads there, and whether it is relative.
pub fn path_digest(dir_fd: c_int, path: &CStr) -> Option<([u64; 2], bool)> {
    let (path, mut cwd) = (path.to_bytes(), [MaybeUninit::uninit(); MAX_CWD_BYTES]);
    let (dir, rest) = match path.first()? {
        b'/' => (None, below_mount(path)?),
        _ if dir_fd != kernel::AT_FDCWD => return None,
        _ => (Some(below_mount(kernel::cwd(&mut cwd)?)?), path.strip_prefix(b"./").unwrap_or(path)),
    };
    let slash: &[u8] = if dir.is_some_and(|dir| !dir.is_empty()) { b"/" } else { b"" };
    let inside = digest(&[dir.unwrap_or_default(), slash, rest]);
    Some((inside, dir.is_some()))
}

impl Question {
    /// # Safety
    /// The pointers must be valid for the call, which `ask_kernel` makes.
    pub unsafe fn run(&self, ask_kernel: impl Fn() -> c_int) -> c_int {
        let Some(device) = super::device().filter(|_| is_last() && self.answer.is_aligned()) else {
            return ask_kernel();
        };
        let is_polling = CALLS.load(Relaxed) >= CALLS_AT_FIRST;
        if is_polling && !self.path.is_null() && !self.answer.is_null() {
            // SAFETY: passed on to the caller.
            return unsafe { self.poll(CStr::from_ptr(self.path), ask_kernel) };
        }
        let result = ask_kernel();
        // SAFETY: the kernel has just filled it in.
        if result == 0 && (self.layout.device)(unsafe { self.words() }) == Some(device) {
            CALLS.fetch_add(1, Relaxed);
        }
        result
    }

    unsafe fn words<'a>(&self) -> &'a mut [u64] {
        // SAFETY: the caller knows the answer to be valid.
        unsafe { core::slice::from_raw_parts_mut(self.answer, self.layout.words) }
    }

    unsafe fn poll(&self, path: &CStr, ask_kernel: impl Fn() -> c_int) -> c_int {
        let (Some((key, path_digest)), Some(cache)) = (self.keys(path), CACHE.get_or_make()) else {
            return ask_kernel();
        };
        // SAFETY: passed on to the caller.
        match cache.with(|cache| cache.recall(key, self.layout, unsafe { self.words() })) {
            Some(Known::Answered) => return 0,
            Some(Known::Wanted) => {}
            None => return ask_kernel(),
        }
        // In this order, a change that the answer has missed, or has waited for, ends the watch.
        let watch = kernel::watch(path).filter(|watch| watch.path_digest == path_digest);
        let result = ask_kernel();
        // SAFETY: passed on to the caller.
        cache.with(|cache| cache.keep(key, watch.filter(|_| result == 0), unsafe { self.words() }));
        result
    }

    /// The digests of the whole question and of the path within the mount, if it leads there.
    fn keys(&self, path: &CStr) -> Option<([u64; 2], [u64; 2])> {
        let (inside, is_relative) = path_digest(self.dir_fd, path)?;
        let [flags, mask] = self.options.map(u64::from);
        let kind = (self.layout.words as u64) << 1 | u64::from(is_relative);
        Some(([inside[0] ^ kind, inside[1] ^ (flags << 32 | mask)], inside))
    }
}

impl Cache {
    fn board<'a>(&self) -> Option<Board<'a>> {
        // SAFETY: only `keep` unmaps it, and no board outlives the call that got it.
        (!self.board.is_null())
            .then(|| unsafe { Board::at(self.board, self.address.bytes as usize) })
    }

    /// The key's cell, and whether it had one.
    fn cell(&mut self, key: [u64; 2]) -> (&mut Cell, bool) {
        let (bucket, fingerprint) =
            (&mut self.buckets[key[0] as usize % BUCKETS], key[1] as u32 | 1);
        let find = |wanted| bucket.iter().position(|cell| cell.fingerprint == wanted);
        let found = find(fingerprint);
        let cell = &mut bucket[found.or(find(0)).unwrap_or((key[1] >> 32) as usize) % WAYS];
        if found.is_none() {
            *cell = Cell { fingerprint, answer: 0 };
        }
        (cell, found.is_some())
    }

    fn recall(&mut self, key: [u64; 2], layout: &Layout, words: &mut [u64]) -> Option<Known> {
        let (board, (&mut cell, is_repeat)) = (self.board(), self.cell(key));
        let answer = self.answers.get_mut((cell.answer as usize).wrapping_sub(1));
        let Some(answer) = answer.filter(|answer| answer.key == key) else {
            return is_repeat.then_some(Known::Wanted);
        };
        if answer.pause > 0 {
            answer.pause -= 1;
            return None;
        }
        let Some(board) = board.filter(|_| answer.tag != 0) else { return Some(Known::Wanted) };
        let is_current = board.is_current();
        let Some(size) = board.size(answer.slot, answer.tag) else { return Some(Known::Wanted) };
        is_current.then_some(())?;
        words.iter_mut().zip(answer.words).for_each(|(to, word)| *to = word);
        *words.get_mut(layout.size)? = size;
        *words.get_mut(layout.blocks)? = size.div_ceil(512);
        Some(Known::Answered)
    }

    fn keep(&mut self, key: [u64; 2], watch: Option<Watch>, words: &[u64]) -> Option<()> {
        if let Some(watch) = watch.filter(|watch| watch.board != self.address) {
            if !self.board.is_null() {
                // SAFETY: only the cache knows of the mapping, and forgets it below.
                unsafe { kernel::unmap(self.board, self.address.bytes as usize) };
            }
            self.board = kernel::map_shared(watch.board, false).unwrap_or_default();
            self.address = watch.board;
        }
        let own = (self.cell(key).0.answer as usize).wrapping_sub(1);
        let is_own = self.answers.get(own).is_some_and(|answer| answer.key == key);
        // Once all are used, the oldest makes way.
        let index = if is_own { own } else { self.used as usize % ANSWERS };
        self.used = self.used.wrapping_add((!is_own).into());
        self.cell(key).0.answer = index as u32 + 1;
        let Watch { slot, tag, .. } = watch.filter(|_| !self.board.is_null()).unwrap_or_default();
        let answer = self.answers.get_mut(index)?;
        *answer =
            Answer { key, slot, tag, pause: if tag == 0 { PAUSE } else { 0 }, words: [0; 32] };
        answer.words.iter_mut().zip(words).for_each(|(to, word)| *to = *word);
        Some(())
    }
}
