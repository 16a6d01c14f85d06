//! Which descriptors have rings, and when one is worth asking for.

use core::ffi::c_int;
use core::ops::Range;
use core::ptr::null_mut;
use core::sync::atomic::Ordering::Relaxed;
use core::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU32, AtomicU64};

use super::claims::Claim;
use super::guarded::{Guarded, Lazy};
use super::kernel::{self, Likeness, Part};
use super::{has_one_thread, private, turns};
use crate::Address;
use crate::ring::{Order, Ring};

const SLOTS: usize = 16;
/// Descriptors that are this far apart share their counts, which costs only speed.
const HABITS: usize = 1024;
/// A descriptor is looked at after this many small calls, or two large ones.
const LOOK_AFTER: i32 = 16;
/// How many small calls are let by after a look that led nowhere.
const PAUSE: i32 = 256;
/// How many looks must find the same file before a process asks for its first ring.
const LOOKS_AT_FIRST: u8 = 4;
/// A ring that served fewer calls than this did not repay the asking.
const WORTHWHILE_CALLS: u32 = 4;
/// A reader that leaves the server's order sooner than this is better served by a log.
const ORDERLY_CALLS: u32 = 32;

/// A descriptor, and the direction of a call on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stream {
    pub fd: c_int,
    pub writes: bool,
}

/// Hints only: threads race on them, and they outlive both `close` and `fork`.
struct Habit {
    /// One more than the index of its slot.
    slot: AtomicU8,
    looks: AtomicU8,
    seeks: AtomicBool,
    has_window: AtomicBool,
    /// Reads and writes apart: a program may have read many local files under this number.
    calls: [AtomicI32; 2],
    inode: AtomicU32,
}

/// What a process knows of a descriptor while it has a ring.
#[derive(Default)]
pub struct Cursor {
    pub may_read: bool,
    pub may_write: bool,
    /// The process has opened the file itself.
    pub is_opener: bool,
    /// Its step closes and replaces descriptors only through the C library.
    is_declared: bool,
    /// The stream to which it was private when the ring was lent.
    stream: Option<u64>,
    likeness: Likeness,
    pub inode: u64,
    /// A guess at the descriptor's offset.
    pub offset: u64,
    /// Where its last call ended.
    pub end: u64,
    /// What was last fetched into its log.
    pub loaded: Range<u64>,
}

impl Cursor {
    /// Whether the library hears of every call by which another thread could close or replace the descriptor.
    pub fn hears_closes(&self, fd: c_int) -> bool {
        has_one_thread() || self.is_declared || self.is_private(fd)
    }

    fn is_private(&self, fd: c_int) -> bool {
        self.stream.is_some() && self.stream == private::stream(fd)
    }

    /// Whether the descriptor still means the ring's file. Its number is free before the server hears of a `close`.
    pub fn fits(&self, fd: c_int) -> bool {
        match self.hears_closes(fd) {
            true if self.is_private(fd) => true,
            // The duplicate of another marked file has the mark too.
            true => !turns::is_changing(fd) && kernel::is_marked(fd),
            false => kernel::likeness(fd) == Some(self.likeness),
        }
    }
}

/// A mapped ring, which is kept from one file to the next.
struct Lease {
    fd: c_int,
    base: *mut u8,
    address: Address,
    calls: u32,
    cursor: Cursor,
    /// The sealed copy, if the ring is a window, and a guess at the descriptor's offset.
    copy: Part,
    guess: AtomicU64,
}

// SAFETY: zeros are valid for atomics.
static HABIT: [Habit; HABITS] = unsafe { core::mem::zeroed() };
static TABLE: Lazy<[Guarded<Lease>; SLOTS]> = Lazy::new();

impl Lease {
    fn ring<'a>(&self) -> Option<Ring<'a>> {
        // SAFETY: it is unmapped only by `replace`, which cannot run while the slot is in use.
        (!self.base.is_null()).then(|| unsafe { Ring::at(self.base, self.address.bytes as usize) })
    }

    fn is_in_use(&self) -> bool {
        self.ring().is_some_and(|ring| !ring.header.position().1)
    }

    fn drop_copy(&mut self) {
        let Part { start, len } =
            core::mem::replace(&mut self.copy, Part { start: null_mut(), len: 0 });
        if len > 0 {
            // SAFETY: only this lease knew of the mapping.
            unsafe { kernel::unmap(start, len) };
        }
    }

    fn replace(&mut self, address: Address) -> Option<()> {
        if !self.base.is_null() {
            // SAFETY: only this lease knows of the mapping, and forgets it below.
            unsafe { kernel::unmap(self.base, self.address.bytes as usize) };
        }
        self.base = kernel::map_shared(address, true).unwrap_or_default();
        self.address = address;
        self.ring().map(|ring| ring.header.is_locked.store(1, Relaxed))
    }
}

fn habit(fd: c_int) -> &'static Habit {
    &HABIT[fd as usize % HABITS]
}

fn slot(fd: c_int) -> Option<&'static Guarded<Lease>> {
    TABLE.get()?.get(usize::from(habit(fd).slot.load(Relaxed)).checked_sub(1)?)
}

/// As [`with_ring`], for a window. That is left as it is if `work` does not answer.
pub fn with_window<R>(
    fd: c_int,
    work: impl FnOnce(Ring<'_>, (Part, &AtomicU64), &Cursor) -> Option<R>,
) -> Option<R> {
    slot(fd).filter(|_| habit(fd).has_window.load(Relaxed))?.share(|lease| {
        let ring =
            lease.ring().filter(|_| lease.fd == fd && lease.copy.len > 0 && lease.is_in_use())?;
        let ring = super::device().map(|_| ring.narrowed(ring.header.capacity.load(Relaxed)))?;
        work(ring, (lease.copy, &lease.guess), &lease.cursor)
    })
}

/// Runs `work` on the descriptor's ring, if it has one that is no window. Unless that answers the call, the ring is
/// closed, since the call is about to move the offset past it.
pub fn with_ring<R>(fd: c_int, work: impl FnOnce(Ring<'_>, &mut Cursor) -> Option<R>) -> Option<R> {
    let habit = habit(fd);
    slot(fd)?.with(|lease| {
        let ring = lease.ring().filter(|_| lease.fd == fd)?;
        let ring = ring.narrowed(ring.header.capacity.load(Relaxed));
        if lease.copy.len > 0 {
            lease.calls = lease.calls.max(ORDERLY_CALLS * u32::from(ring.header.position().0 > 0));
        }
        let was_open = !ring.header.position().1 && lease.copy.len == 0;
        let answer =
            super::device().filter(|_| was_open).and_then(|_| work(ring, &mut lease.cursor));
        if answer.is_some() {
            lease.calls = lease.calls.saturating_add(1);
            return answer;
        }
        let has_strayed = was_open && !ring.is_log() && lease.calls < ORDERLY_CALLS;
        let is_news = has_strayed && !habit.seeks.swap(true, Relaxed);
        ring.header.close();
        lease.drop_copy();
        habit.slot.store(0, Relaxed);
        let was_wasted = lease.calls < WORTHWHILE_CALLS && !is_news;
        habit.calls.iter().for_each(|it| it.store(if was_wasted { -PAUSE } else { 0 }, Relaxed));
        None
    })
}

impl Stream {
    /// Counts a call that the kernel has answered with `bytes`, which ended at `end` if it named
    /// an offset.
    pub fn count(self, bytes: usize, end: Option<u64>) {
        let count = &habit(self.fd).calls[usize::from(self.writes)];
        let calls = count.load(Relaxed) + (bytes / 8192).clamp(1, 8) as i32;
        let is_due = calls >= LOOK_AFTER;
        count.store(if is_due { 0 } else { calls }, Relaxed);
        if is_due && self.look(bytes as u64, end).is_none() {
            count.store(-PAUSE, Relaxed);
        }
    }

    /// Asks for a ring once the stream has shown that its file is not small.
    fn look(self, call_bytes: u64, end: Option<u64>) -> Option<()> {
        (super::is_mounts(self.fd) && super::originals::is_last()).then_some(())?;
        // The ring must be that of the file which the descriptor still means when this is over.
        let (habit, mut claim) = (habit(self.fd), Claim::default());
        (has_one_thread() || claim.take_turn(self.fd).is_some()).then_some(())?;
        let file =
            kernel::identify(self.fd, c"").filter(|it| Some(it.device()) == super::device())?;
        let is_same = habit.inode.swap(file.inode as u32, Relaxed) == file.inode as u32;
        let looks = if is_same { habit.looks.load(Relaxed).saturating_add(1) } else { 1 };
        habit.looks.store(looks, Relaxed);
        let seeks = habit.seeks.fetch_and(is_same, Relaxed) && is_same;
        let offset = end.or_else(|| kernel::move_offset(self.fd, 0))?;
        let is_likely_large = TABLE.get().is_some() && offset > call_bytes.max(32 << 10);
        if looks < LOOKS_AT_FIRST && !is_likely_large {
            return Some(());
        }
        let likeness = claim.has_turn().then(|| kernel::likeness(self.fd)).flatten();
        let (may_read, may_write) = kernel::plain_access(self.fd, likeness)?;
        ((may_write || !self.writes) && kernel::mark(self.fd)).then_some(())?;
        let kind = match (self.writes, seeks) {
            (true, _) => Order::WRITES,
            (_, true) => Order::SEEKS,
            _ => Order::READS,
        };
        let stream = private::stream(self.fd);
        let will_claim = end.is_none() && claim.has_turn();
        let is_exact = !claim.has_turn() || stream.is_some() || !will_claim && likeness.is_some();
        let kind = kind | if kernel::has_addresses_to_spare() { Order::TAKES_WINDOW } else { 0 };
        let kind = kind | if will_claim && self.writes { Order::NEEDS_OPENER } else { 0 };
        let kind = kind | if is_exact { 0 } else { Order::NEEDS_DECLARATION };
        let order = Order { kind, offset, call_bytes, ..Order::default() };
        let mut slots = (1..).zip(TABLE.get_or_make()?);
        slots.find_map(|(number, slot)| {
            slot.with(|lease| {
                (!lease.is_in_use()).then(|| {
                    let Order { kind, call_bytes: fuse_ino, .. } = self.borrow(lease, order)?;
                    habit.has_window.store(lease.copy.len > 0, Relaxed);
                    lease.cursor = Cursor {
                        may_read,
                        may_write,
                        is_opener: kind & Order::IS_OPENER != 0,
                        is_declared: kind & Order::IS_DECLARED != 0,
                        stream,
                        // A raw call may have replaced the descriptor during the question.
                        likeness: likeness
                            .filter(|it| it.fuse_ino() == fuse_ino)
                            .unwrap_or_default(),
                        inode: file.inode,
                        offset,
                        end: offset,
                        loaded: 0..0,
                    };
                    habit.slot.store(number, Relaxed);
                    Some(())
                })
            })
        })?
    }

    fn borrow(self, lease: &mut Lease, order: Order) -> Option<Order> {
        lease.drop_copy();
        // Its last descriptor must not take the ring for its own, if the answer is lost.
        lease.fd = -1;
        let answer = kernel::order_ring(self.fd, Order { ring: lease.address, ..order })?;
        (lease.fd, lease.calls) = (self.fd, 0);
        if answer.ring != lease.address && lease.replace(answer.ring).is_none() {
            super::turn_off();
        }
        let ring = lease.ring()?;
        if answer.kind & Order::IS_WINDOW != 0 {
            let copy = kernel::map_copy(ring.copy());
            lease.copy = copy.or_else(|| {
                ring.header.close();
                None
            })?;
            lease.guess.store(order.offset, Relaxed);
        }
        Some(answer)
    }
}

/// For after a seek. The next call would find out by itself, but only once it had claimed its range.
pub fn has_moved(fd: c_int, offset: u64) {
    if with_window(fd, |_, (_, guess), _| Some(guess.swap(offset, Relaxed))).is_some() {
        return;
    }
    with_ring(fd, |ring, cursor| {
        cursor.offset = offset;
        (ring.is_log() || ring.header.position().0 == offset).then_some(())
    });
}

pub fn close_ring(fd: c_int) {
    with_ring(fd, |_, _| None::<()>);
}

/// Makes a `close`. A window goes first, so that its server need not keep the copy.
pub fn close(fd: c_int, ask_kernel: impl FnOnce() -> c_int) -> c_int {
    private::replace(fd, || {
        if habit(fd).has_window.load(Relaxed) {
            close_ring(fd);
        }
        ask_kernel()
    })
}

/// A hint.
pub fn has_ring(fd: c_int) -> bool {
    habit(fd).slot.load(Relaxed) != 0
}
