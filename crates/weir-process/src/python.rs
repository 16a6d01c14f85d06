//! Which function a waiting Python thread is in. Its calls alone do not tell `import` from `os.listdir`,
//! nor `tarfile` from `os.path.realpath`.
//!
//! The interpreter keeps pointers to its thread's state on the stack. That leads to the current frame,
//! and the frame to its code.

use std::collections::BTreeMap;

use super::sight::Glances;
use super::syscall;

const STACK_BYTES: usize = 8 << 10;
/// The thread's state is among the words that its stack holds most often.
const MOST_CANDIDATES: usize = 48;
/// The C library keeps a thread's id within this much of the start of its record.
const THREAD_BYTES: usize = 1024;
const LOWEST_ADDRESS: u64 = 1 << 20;
const STRING_BYTES: usize = 512;

/// Places in CPython's structures, in words.
struct Layout {
    /// Of the C library's thread, in the thread's state.
    thread: usize,
    /// The pointers that lead from there to the current frame.
    to_frame: &'static [usize],
    /// Of the code, and of the caller's frame, in a frame.
    code: usize,
    caller: usize,
    /// Of the code's file name. The function's follows it.
    file: usize,
    /// Of the first letter in a string.
    text: usize,
}

const LAYOUTS: [Layout; 7] = [
    // 3.15, 3.13 and 3.14, 3.12, 3.11
    Layout { thread: 22, to_frame: &[9], code: 0, caller: 1, file: 14, text: 5 },
    Layout { thread: 19, to_frame: &[9], code: 0, caller: 1, file: 14, text: 5 },
    Layout { thread: 17, to_frame: &[7, 0], code: 0, caller: 1, file: 14, text: 5 },
    Layout { thread: 19, to_frame: &[7, 1], code: 4, caller: 6, file: 14, text: 6 },
    // 3.8 to 3.10, 3.7, 3.6
    Layout { thread: 22, to_frame: &[3], code: 4, caller: 3, file: 13, text: 6 },
    Layout { thread: 22, to_frame: &[3], code: 4, caller: 3, file: 12, text: 6 },
    Layout { thread: 19, to_frame: &[3], code: 4, caller: 3, file: 12, text: 6 },
];

struct Function {
    file: String,
    name: String,
}

/// Whether the thread, which is a [readable](super::interpreter::Python) Python's, is in one of these functions. Each is
/// a part of its file's path and its whole name.
pub async fn is_in(tid: u32, known: &[(&str, &str)]) -> bool {
    is_below(tid, known, 1).await
}

/// As [`is_in`], for any of its innermost `depth` frames.
pub async fn is_below(tid: u32, known: &[(&str, &str)], depth: usize) -> bool {
    let is_known = |Function { file, name }: &Function| {
        known.iter().any(|known| file.contains(known.0) && name == known.1)
    };
    Box::pin(functions(tid, depth)).await.iter().flatten().any(is_known)
}

/// `None` if the thread cannot be seen, or is of a build that is laid out otherwise.
async fn functions(tid: u32, depth: usize) -> Option<Vec<Function>> {
    let (top, own_tid) = (syscall::Raw::of(tid).await?.stack, super::own_id(tid)?.to_ne_bytes());
    Glances::take(tid, async move |memory| search(&memory, top, own_tid, depth).await).await
}

async fn search(
    memory: &Glances,
    top: u64,
    own_tid: [u8; 4],
    depth: usize,
) -> Option<Vec<Function>> {
    let mut counts = BTreeMap::<u64, usize>::new();
    for word in words(memory, top, STACK_BYTES / 8).await? {
        if may_point(word) && word.abs_diff(top) > 8 * STACK_BYTES as u64 {
            *counts.entry(word).or_default() += 1;
        }
    }
    let mut candidates = Vec::from_iter(counts);
    candidates.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    for &(state, _) in candidates.iter().take(MOST_CANDIDATES) {
        let fields = words(memory, state, 24).await.unwrap_or_default();
        for layout in &LAYOUTS {
            let has = |at: usize| fields.get(at).copied().filter(|&word| may_point(word));
            if let (Some(thread), Some(_)) = (has(layout.thread), has(layout.to_frame[0]))
                && let Some(record) = memory.read(thread, THREAD_BYTES).await
                && record.as_chunks().0.contains(&own_tid)
                && let Some(functions) = layout.functions(memory, state, depth).await
            {
                return Some(functions);
            }
        }
    }
    None
}

impl Layout {
    async fn functions(&self, memory: &Glances, state: u64, depth: usize) -> Option<Vec<Function>> {
        let mut frame = state;
        for &at in self.to_frame {
            frame = field(memory, frame, at).await?;
        }
        let mut all = vec![self.function(memory, frame).await?];
        for _ in 1..depth {
            let Some(caller) = field(memory, frame, self.caller).await else { break };
            frame = caller;
            all.extend(self.function(memory, frame).await);
        }
        Some(all)
    }

    async fn function(&self, memory: &Glances, frame: u64) -> Option<Function> {
        // Newer versions keep a tag in a pointer's lowest bits.
        let code = field(memory, frame, self.code).await? & !3;
        has_type(memory, code, b"code\0").await?;
        let file = self.string(memory, field(memory, code, self.file).await?).await?;
        Some(Function {
            file,
            name: self.string(memory, field(memory, code, self.file + 1).await?).await?,
        })
    }

    /// One that is not ASCII starts a little later, and so is given with some bytes ahead of it.
    async fn string(&self, memory: &Glances, object: u64) -> Option<String> {
        has_type(memory, object, b"str\0").await?;
        let [_, _, len, _, state] = *words(memory, object, 5).await?.first_chunk()?;
        let ahead = if state & 1 << 6 == 0 { 24 } else { 0 };
        let len = STRING_BYTES.min((len as usize).saturating_add(ahead));
        let text = memory.read(object + 8 * self.text as u64, len).await?;
        Some(String::from_utf8_lossy(&text).into())
    }
}

fn may_point(word: u64) -> bool {
    word.is_multiple_of(8) && (LOWEST_ADDRESS..1 << 48).contains(&word)
}

async fn words(memory: &Glances, address: u64, count: usize) -> Option<Vec<u64>> {
    let bytes = memory.read(address, 8 * count).await?;
    Some(bytes.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word)).collect())
}

async fn field(memory: &Glances, object: u64, at: usize) -> Option<u64> {
    may_point(object).then_some(())?;
    words(memory, object + 8 * at as u64, 1).await?.first().copied()
}

/// An object's second word points to its type, and a type's fourth to its name.
async fn has_type(memory: &Glances, object: u64, name: &[u8]) -> Option<()> {
    let found = field(memory, field(memory, object, 1).await?, 3).await?;
    (memory.read(found, name.len()).await? == name).then_some(())
}
