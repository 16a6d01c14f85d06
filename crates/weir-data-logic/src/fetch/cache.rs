//! What a fetch has brought, and what is on its way.

use std::ops::Range;
use std::sync::Arc;

use crate::eviction::Awaited;
use crate::host::{Blob, Bytes, Context, Effect, Host};
use crate::message::Purpose;
use crate::ranges::Ranges;
use crate::room::Class;
use crate::turns::Turn;

/// Beside reading a larger file, the round trip to its holders is nothing.
const MAX_LOCKED_BYTES: u64 = 2 << 20;
/// All locked caches together take at most this fraction of what caches can have.
const LOCKED_SHARE: u64 = 32;

pub struct Cache<H: Host> {
    pub blob: Arc<H::Blob>,
    /// What has been asked for, and has not come.
    pub asked: Ranges,
    /// Set while it may have bytes that the home has yet to vouch for. Nobody may read it then.
    pub early: Option<u64>,
    /// It waits for room.
    pub is_stalled: bool,
    /// What the store was last told.
    awaited: Option<Awaited>,
    /// All of the file, which cannot be dropped while this is held.
    lock: Option<Box<(Bytes<H>, Turn)>>,
}

impl<H: Host> Cache<H> {
    pub fn new(cx: &Context<H>) -> Self {
        let (blob, asked) = (cx.host.create(cx.id, Class::Cache), Ranges::default());
        Self { blob, asked, early: None, is_stalled: false, awaited: None, lock: None }
    }

    /// Starts afresh if it has bytes that nobody will now vouch for.
    pub fn drop_early(&mut self, cx: &Context<H>) {
        if self.early.is_some() {
            *self = Self::new(cx);
        }
    }

    pub fn takes(&self, purpose: Purpose) -> bool {
        purpose == Purpose::Cache || Some(purpose) == self.early.map(Purpose::Early)
    }

    /// The parts of `range` that are neither here nor on their way.
    pub fn lacks(&self, range: Range<u64>) -> Vec<Range<u64>> {
        let mut lacking = Ranges::default();
        for gap in self.asked.gaps(&range) {
            lacking.add(gap.clone());
            self.blob.present(gap).into_iter().for_each(|present| lacking.remove(present));
        }
        lacking.iter().collect()
    }

    /// How much is on its way of the bytes before `end`.
    pub fn owed_bytes(&self, end: u64) -> u64 {
        self.asked.iter().map(|range| range.end.min(end).saturating_sub(range.start)).sum()
    }

    /// Whether all of `range` can be read.
    pub fn has(&self, range: Range<u64>) -> bool {
        self.early.is_none() && self.blob.present(range.clone()).first() == Some(&range)
    }

    /// There was no room for a frame. Whoever wants it asks again once there is.
    pub fn missed(&mut self, cx: &mut Context<H>, range: Range<u64>) {
        self.asked.remove(range.clone());
        if !std::mem::replace(&mut self.is_stalled, true) {
            cx.emit(Effect::AwaitRoom { purpose: Purpose::Cache, blob: self.blob.clone(), range });
        }
    }

    pub fn is_locked(&self) -> bool {
        self.lock.is_some()
    }

    /// Locks a small file of `bytes` in memory, if it is all here. Its readers then need no holder.
    pub fn lock(&mut self, cx: &Context<H>, bytes: Option<u64>) {
        let lock = |bytes| {
            let limit = cx.host.room().cache_bytes() / LOCKED_SHARE;
            (bytes <= MAX_LOCKED_BYTES.min(limit) && self.has(0..bytes)).then_some(())?;
            let turn = cx.node.locked.try_take(cx.id, bytes, limit)?;
            let all = self.blob.bytes(0..bytes).filter(|all| H::Blob::count(all) == bytes)?;
            Some(Box::new((all, turn)))
        };
        if bytes.is_none() || self.lock.is_none() {
            self.lock = bytes.and_then(lock);
        }
    }

    pub fn set_awaited(&mut self, awaited: Option<Awaited>) {
        if self.awaited != awaited {
            self.awaited.clone_from(&awaited);
            self.blob.set_awaited(awaited);
        }
    }
}
