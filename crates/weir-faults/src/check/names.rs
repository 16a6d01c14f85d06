//! What each name may hold at any time, as files are created, renamed and deleted.

use nix::libc::ENOENT;

use super::history::{Call, Handle, History, Task};
use crate::record::{Op, Outcome};

/// A rename or a delete. One that never returned, or gave an error, may have happened.
#[derive(Clone, Copy)]
pub struct Move<'a> {
    pub source: &'a Handle,
    /// `None` for a delete.
    pub target: Option<&'a str>,
    pub call: &'a Call,
    task: &'a Task,
}

impl<'a> Move<'a> {
    /// Every one in the record, in the order in which they began.
    pub fn all(history: &'a History) -> Vec<Move<'a>> {
        let of = |source: &'a Handle| {
            let call = source.calls.first()?;
            let target = match call.op {
                Op::Rename { to } => Some(history.handles.get(&to)?.path.as_str()),
                Op::Delete => None,
                _ => return None,
            };
            Some(Move { source, target, call, task: history.task_of(source) })
        };
        let mut moves: Vec<_> = history.handles.values().filter_map(of).collect();
        moves.sort_by_key(|moved| moved.call.began_ns);
        moves
    }

    /// Whether this call on `handle` has to know of it.
    pub fn is_known_to(&self, history: &History, handle: &Handle, call: &Call) -> bool {
        match (&self.call.outcome, self.task.exit) {
            (Some(Outcome::Done), Some((exited_ns, 0))) => {
                history.surely_precedes(exited_ns, history.task_of(handle).launched_ns)
            }
            // It is atomic, so a task that has found the old name gone must find the new one.
            _ => (history.handles.values())
                .filter(|other| other.task == handle.task && other.path == self.source.path)
                .flat_map(|other| &other.calls)
                .filter(|look| history.surely_precedes(self.call.began_ns, look.began_ns))
                .any(|look| look.errno() == Some(ENOENT) && look.ended_ns <= call.began_ns),
        }
    }
}

/// One change to what a name holds.
#[derive(Clone, Copy)]
pub enum Change<'a> {
    /// The attempt with this id was begun under the name.
    Created(u64),
    /// The attempt with this id may be what a rename brought.
    Arrived(u64, Move<'a>),
    /// The name was renamed away, or deleted.
    Left(Move<'a>),
}

impl Change<'_> {
    pub fn attempt(&self) -> Option<u64> {
        match *self {
            Change::Created(id) | Change::Arrived(id, _) => Some(id),
            Change::Left(_) => None,
        }
    }
}
