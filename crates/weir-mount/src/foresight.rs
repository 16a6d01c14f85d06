//! Guessing what a task that reads ruled directories will want next. A wrong guess costs only bytes.
//!
//! A task that lists `scan02` and then `scan05` is expected at `scan08`, so the second copies of that
//! directory are drawn here before it exists. One that opens members in order has the next fetched.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use weir_core::{DirId, DirView, GenId, Generation, Name};
use weir_node::Node;

/// Writers can be this many of a task's directories ahead of it, and still find its node.
const DIRECTORIES_AHEAD: u64 = 8;
/// The members that are remembered of one listing.
const MAX_MEMBERS: usize = 4096;
const MAX_MEMBERS_AHEAD: usize = 64;
/// A task has at most this fraction of the node's memory fetched ahead.
const MEMORY_SHARE: u64 = 32;
/// How long a member is held open for a task that does not come to it.
const HOLD_LIMIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Foresight(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// The directory that was listed last, and the step that led to it.
    listed: Option<(DirId, Name, Option<Stride>)>,
    /// Those of its members that have not been opened or passed over.
    members: VecDeque<Member>,
    /// How many have been opened with none passed over, in this directory and those before.
    run: usize,
}

struct Member {
    generation: Generation,
    /// Dropping it closes the member.
    held: Option<oneshot::Sender<()>>,
}

/// The committed files that a listing shows, in its order.
pub(crate) fn members(view: &DirView) -> Vec<Generation> {
    let files = view.entries().filter_map(|(_, entry)| Some(entry.file()?.current.clone()));
    files.filter(|file| file.state.sum().is_some()).take(MAX_MEMBERS).collect()
}

impl Foresight {
    pub fn listed(&self, node: &Node, dir: DirId, path: &Name, members: Vec<Generation>) {
        let mut seen = self.0.lock();
        let (stride, last_stride) = match seen.listed.take() {
            Some((_, last, stride)) if last == *path => (stride, stride),
            Some((_, last, stride)) => (Stride::between(&last, path), stride),
            None => (None, None),
        };
        if let Some(stride) = stride.filter(|&now| last_stride.is_none_or(|last| last == now)) {
            let ahead = (1..=DIRECTORIES_AHEAD).filter_map(|times| stride.apply(path, times));
            node.expect(&ahead.collect::<Vec<_>>(), &members);
        }
        if !seen.members.is_empty() {
            seen.run = 0;
        }
        seen.listed = Some((dir, path.clone(), stride));
        seen.members =
            members.into_iter().map(|it| Member { generation: it, held: None }).collect();
        seen.fetch_ahead(node);
    }

    pub fn opened(&self, node: &Node, id: GenId) {
        let mut seen = self.0.lock();
        let mut near = seen.members.iter().take(MAX_MEMBERS_AHEAD);
        let Some(passed) = near.position(|member| member.generation.id == id) else { return };
        seen.run = if passed == 0 { seen.run + 1 } else { 0 };
        seen.members.drain(..=passed);
        seen.fetch_ahead(node);
    }
}

impl Seen {
    fn fetch_ahead(&mut self, node: &Node) {
        let Some((dir, ..)) = self.listed else { return };
        let count = (2 * self.run.saturating_sub(1)).min(MAX_MEMBERS_AHEAD);
        let mut room_bytes = node.net().settings().memory_bytes / MEMORY_SHARE;
        let me = node.incarnation();
        for Member { generation, held } in self.members.iter_mut().take(count) {
            let bytes = generation.state.sum().map_or(0, |sum| sum.bytes).min(room_bytes);
            if bytes == 0 || generation.holders.iter().any(|&holder| Some(holder) == me) {
                continue;
            }
            room_bytes -= bytes;
            if held.is_none()
                && let Ok(reader) = node.open(dir, generation)
            {
                let (hold, released) = oneshot::channel();
                *held = Some(hold);
                node.runtime().spawn(async move {
                    reader.fetch_ahead(bytes).await;
                    let _ = tokio::time::timeout(HOLD_LIMIT, released).await;
                });
            }
        }
    }
}

/// One number in a path has grown, and nothing else has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Stride {
    /// Which of the path's [`parts`].
    part: usize,
    by: u64,
}

fn parts(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit())
}

fn number(part: &[u8]) -> Option<u64> {
    str::from_utf8(part).ok()?.parse().ok()
}

impl Stride {
    fn between(from: &[u8], to: &[u8]) -> Option<Self> {
        let (part, (old, new)) =
            parts(from).zip(parts(to)).enumerate().find(|(_, (a, b))| a != b)?;
        let stride = Self { part, by: number(new)?.checked_sub(number(old)?)? };
        (*stride.apply(from, 1)? == *to).then_some(stride)
    }

    fn apply(self, path: &[u8], times: u64) -> Option<Name> {
        let mut parts: Vec<_> = parts(path).collect();
        let part = parts.get_mut(self.part)?;
        let next = number(part)?.checked_add(self.by.checked_mul(times)?)?;
        let next = format!("{next:0width$}", width = part.len());
        *part = next.as_bytes();
        Some(parts.concat()[..].into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stride_is_one_number_that_grows() {
        let after = |from: &str, to: &str| {
            let next = Stride::between(from.as_bytes(), to.as_bytes())?.apply(to.as_bytes(), 2)?;
            String::from_utf8(next.to_vec()).ok()
        };
        assert_eq!(after("n7/scan002/a", "n7/scan005/a").unwrap(), "n7/scan011/a");
        assert_eq!(after("s9", "s10").unwrap(), "s12");
        let huge = u64::MAX.to_string();
        for (from, to) in [("s5", "s2"), ("a1", "b2"), ("1/1", "2/2"), ("1", "2/x"), ("1", &huge)] {
            assert_eq!(after(from, to), None, "{from} {to}");
        }
    }
}
