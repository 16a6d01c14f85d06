//! One use of a ring, from the offset at which it was lent until it is closed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use weir_node::Node;
use weir_preload::ring::{Header, Ring};
use weir_preload::{Memory, steady_ns};

/// How long a program may go on using a ring after its server has last been seen to work.
const VALID_FOR: Duration = Duration::from_millis(100);
const RENEW_EVERY: Duration = Duration::from_millis(40);
/// A ring that has not moved for this long is taken back.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_millis(500);
/// One of the store's pieces. Each batch costs a wake-up or two.
const MAX_BATCH_BYTES: u64 = 512 << 10;
/// Far below where arithmetic on offsets could overflow.
pub(crate) const MAX_OFFSET: u64 = 1 << 60;

/// The part of a ring's memory that one flow uses.
pub(crate) struct Space {
    pub memory: Arc<Memory>,
    pub capacity: u64,
}

impl Space {
    pub fn ring(&self) -> Ring<'_> {
        self.memory.ring().narrowed(self.capacity)
    }
}

pub(crate) struct Flow {
    space: Space,
    state: Mutex<State>,
    /// Told the program's final position, before whatever closed the ring goes on.
    on_close: Box<dyn Fn(u64) + Send + Sync>,
    /// Set once it is closed and everything in it has been dealt with.
    pub finished: SetOnce<()>,
}

/// The server's own record. What the program can write to is only checked against it.
struct State {
    /// From the program's last known position to the bound.
    window: Range<u64>,
    is_closed: bool,
    is_garbled: bool,
    moved_ns: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub offset: u64,
    pub is_final: bool,
    /// The program has claimed a position that it cannot have reached.
    pub is_garbled: bool,
}

impl Flow {
    /// The ring will serve `range` at most.
    pub fn open(
        space: Space,
        range: Range<u64>,
        short_reads: bool,
        on_close: impl Fn(u64) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (header, now_ns) = (space.ring().header, steady_ns());
        header.valid_until_ns.store(now_ns + VALID_FOR.as_nanos() as u64, Relaxed);
        space.ring().open(range.clone(), short_reads);
        let window = range.start..range.start;
        let state = State { window, is_closed: false, is_garbled: false, moved_ns: now_ns }.into();
        Arc::new(Self { space, state, on_close: Box::new(on_close), finished: SetOnce::new() })
    }

    pub fn ring(&self) -> Ring<'_> {
        self.space.ring()
    }

    /// An `exec` ends this, and with it every call that was under way.
    pub fn is_mapped(&self) -> bool {
        self.space.memory.is_mapped()
    }

    /// What the server moves at once, and what a fast program moves before it wakes the server.
    pub fn batch_bytes(&self) -> u64 {
        MAX_BATCH_BYTES.min(self.ring().capacity() / 2)
    }

    pub fn position(&self) -> Position {
        self.observe(false)
    }

    pub fn tell_committed(&self) {
        self.tell(|header| header.is_committed.store(1, Relaxed));
    }

    /// Once this use is closed, the ring may be another file's.
    pub fn tell(&self, change: impl FnOnce(&Header)) {
        let state = self.state.lock();
        if !state.is_closed {
            change(self.ring().header);
        }
    }

    pub fn close(&self) -> Position {
        self.observe(true)
    }

    fn observe(&self, closes: bool) -> Position {
        let (header, mut state) = (self.ring().header, self.state.lock());
        if !state.is_closed {
            let (offset, is_closed) =
                if closes { (header.close(), true) } else { header.position() };
            state.is_garbled = !(state.window.start..=state.window.end).contains(&offset);
            if state.is_garbled {
                header.close();
            } else if offset > state.window.start {
                (state.window.start, state.moved_ns) = (offset, steady_ns());
            }
            state.is_closed = is_closed || state.is_garbled;
            if state.is_closed {
                (self.on_close)(state.window.start);
            }
        }
        let State { ref window, is_closed, is_garbled, .. } = *state;
        Position { offset: window.start, is_final: is_closed, is_garbled }
    }

    /// Changes the ring and lets the program go on to the offset that `change` returns. It does
    /// nothing once the flow is closed, because the ring may then be in use for another file.
    pub fn extend(&self, change: impl FnOnce(Ring<'_>) -> u64) {
        let mut state = self.state.lock();
        if !state.is_closed {
            // The program may have gone by the earlier bound already.
            state.window.end = change(self.ring()).max(state.window.end);
            self.ring().header.raise_bound(state.window.end);
        }
    }

    /// Keeps the ring valid, or closes it if it is idle or the node may not answer.
    pub fn renew(&self, node: &Node) {
        let (now_ns, moved_ns) = (steady_ns(), self.state.lock().moved_ns);
        if node.is_serving() && now_ns < moved_ns + IDLE_LIMIT.as_nanos() as u64 {
            self.ring().header.valid_until_ns.store(now_ns + VALID_FOR.as_nanos() as u64, Relaxed);
        } else {
            self.close();
        }
    }

    /// Sleeps until the program has reached `offset`, the flow is closed or `has_work`, but wakes
    /// in time to renew it.
    pub fn sleep(&self, offset: u64, limit: Option<Duration>, has_work: impl FnOnce() -> bool) {
        let until_ns = steady_ns() + limit.unwrap_or(RENEW_EVERY).as_nanos() as u64;
        let waited = self.ring().header.server_bell.wait(offset, until_ns, || {
            let position = self.position();
            position.offset >= offset || position.is_final || has_work()
        });
        if waited.is_err_and(|errno| ![libc::ETIMEDOUT, libc::EINTR].contains(&errno)) {
            self.close();
        }
    }
}

/// While it lives, a program believes that it holds a lock without asking the mount.
pub(crate) struct Voucher(pub Arc<Flow>);

impl Drop for Voucher {
    fn drop(&mut self) {
        self.0.tell(|header| header.log.lock.clear());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_that_a_program_has_seen_is_not_taken_back() {
        let memory = Arc::new(Memory::for_ring(1 << 16).unwrap());
        let flow = Flow::open(Space { memory, capacity: 1 << 16 }, 0..MAX_OFFSET, false, |_| ());
        flow.extend(|_| 100);
        flow.extend(|_| 50);
        assert!(flow.ring().header.advance(0, 80));
        let position = flow.position();
        assert_eq!((position.offset, position.is_garbled), (80, false));
    }
}
