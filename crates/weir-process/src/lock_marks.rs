//! A mark on each process that holds a lock in a mount, which says in which incarnation of the node.
//!
//! It is a soft resource limit, so it outlasts the server, children inherit it, and reading it needs no
//! descriptor. A mark is too large to limit anything.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::io;

use crate::tag::{self, Resource};

/// Marks lie between 2^61 and 2^62, below the tags. No real limit is as large.
const LEAST_MARK: u64 = 1 << 61;
/// The low bits tell the incarnation, and the others the mount.
const ORDINAL_BITS: u32 = 24;

/// What the holders of one mount's locks carry during one incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockMark(u64);

impl LockMark {
    pub fn new(mount: impl Hash, ordinal: u64) -> Self {
        let mount = BuildHasherDefault::<DefaultHasher>::new().hash_one(mount) >> 3 | LEAST_MARK;
        Self(mount >> ORDINAL_BITS << ORDINAL_BITS | (ordinal % (1 << ORDINAL_BITS)))
    }

    /// False if the process has it already. Real limits are left alone, and so are other marks and
    /// the place of a [tag].
    pub fn set(self, pid: u32) -> io::Result<bool> {
        let places = tag::places(pid).collect::<io::Result<Vec<_>>>()?;
        if places.iter().any(|place| place.1 == self.0) {
            return Ok(false);
        }
        let free = places.iter().skip(1).find(|place| place.1 == libc::RLIM_INFINITY);
        let no_room = || io::Error::other("too few of `ulimit -x`, `-R` and `-m` are unlimited");
        tag::set_soft_limit(pid, free.ok_or_else(no_room)?.0, self.0).map(|()| true)
    }

    pub fn clear(self, pid: u32) {
        if let Some(resource) = find(pid, |mark| mark == self.0) {
            drop(tag::set_soft_limit(pid, resource, libc::RLIM_INFINITY));
        }
    }

    /// Whether a process has the same mount's mark from another incarnation.
    pub fn is_outdated_on(self, pid: u32) -> bool {
        find(pid, |mark| mark != self.0 && mark >> ORDINAL_BITS == self.0 >> ORDINAL_BITS).is_some()
    }
}

/// A process whose limits cannot be read is gone, or is another user's and so could not be marked.
fn find(pid: u32, suits: impl Fn(u64) -> bool) -> Option<Resource> {
    Some(tag::places(pid).flatten().find(|place| suits(place.1))?.0)
}
