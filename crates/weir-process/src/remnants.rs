//! Processes that are left of a task that failed, or that ran under an earlier server.
//!
//! They have no `weir run` above them that this server knows. Taken for processes outside any task,
//! they would not wait for their inputs, and could commit what they made of a part.
//!
//! So each task's processes carry a tag, in a resource limit that Linux no longer enforces. Unlike
//! the environment, it is always inherited, and reading it never waits for the process.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::ops::Range;
use std::path::Path;

use parking_lot::Mutex;

use crate::tag;

/// The low bits of a tag tell a mount's tasks apart, and the others tell the mount.
const SERIAL_BITS: u32 = 40;
const UNFINISHED_REMEMBERED: usize = 1 << 16;

pub struct Remnants(Mutex<Tags>);

struct Tags {
    /// Those that this server has given out. Each server starts somewhere else.
    given: Range<u64>,
    /// Those whose tasks have not succeeded.
    unfinished: BTreeSet<u64>,
}

impl Remnants {
    pub fn new(mountpoint: &Path) -> Self {
        let mount = BuildHasherDefault::<DefaultHasher>::new().hash_one(mountpoint);
        // Between 2^62 and 2^63, which no real limit is.
        let mount = (mount >> 2 | 1 << 62) >> SERIAL_BITS << SERIAL_BITS;
        let first = mount + RandomState::new().hash_one(()) % (1 << (SERIAL_BITS - 1));
        Self(Mutex::new(Tags { given: first..first, unfinished: BTreeSet::new() }))
    }

    /// Tags a `weir run` that has yet to start its command.
    pub fn tag(&self, pid: u32) -> u64 {
        let mut tags = self.0.lock();
        let new = tags.given.end;
        tags.given.end += 1;
        tags.unfinished.insert(new);
        if tags.unfinished.len() > UNFINISHED_REMEMBERED {
            tags.unfinished.pop_first();
        }
        drop(tags);
        if let Err(error) = tag::set(pid, new) {
            tracing::warn!("cannot tag the task of process {pid} with `ulimit -x`: {error}");
        }
        new
    }

    /// What this task leaves running is like any other process from now on.
    pub fn succeeded(&self, tag: u64) {
        self.0.lock().unfinished.remove(&tag);
    }

    /// For a process that is in no running task.
    pub fn contains(&self, pid: u32) -> bool {
        tag::get(pid).is_ok_and(|tag| {
            let Tags { given, unfinished } = &*self.0.lock();
            tag >> SERIAL_BITS == given.start >> SERIAL_BITS
                && (!given.contains(&tag) || unfinished.contains(&tag))
        })
    }
}
