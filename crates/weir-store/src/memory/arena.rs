//! The memory that holds files' bytes. The crate's `unsafe` is here, but for one copying loop.
//!
//! The free list hands each range of the mapping to one [`Block`]. A block is divided among
//! [`Blank`]s and [`Span`]s, which never overlap because neither can be cloned. A blank is being
//! filled and nobody can read it. A span can be read through [`Slice`]s, and changed only while its
//! block has none. The exception is a span that was made from a slice, for a copy of its file: its
//! block then never changes again.

use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, LazyLock};
use std::{fmt, io, slice};

use memmap2::{Advice, MmapOptions, MmapRaw, UncheckedAdvice};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::memory::budget::{Budget, Claim, Shortage};
use crate::memory::free_list::{FreeList, GRAIN_BYTES};
use crate::{PAGE_BYTES, PIECE_BYTES, crc};

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub struct Arena {
    map: MmapRaw,
    /// Where the first huge page starts in the mapping.
    base: usize,
    pub free: Mutex<FreeList>,
    pub budget: Arc<Budget>,
}

impl Arena {
    pub fn new(budget: Arc<Budget>) -> io::Result<Self> {
        let len = budget.memory_bytes.next_multiple_of(HUGE_PAGE_BYTES) + HUGE_PAGE_BYTES;
        let map = MmapRaw::from(MmapOptions::new().len(len).no_reserve_swap().map_anon()?);
        // Only advice: a kernel without huge pages refuses it and is merely slower.
        let _ = map.advise(Advice::HugePage);
        let base = map.as_ptr().align_offset(HUGE_PAGE_BYTES);
        let free = Mutex::new(FreeList::new(budget.memory_bytes / PIECE_BYTES));
        Ok(Self { map, base, free, budget })
    }

    fn at(&self, start: usize) -> *mut u8 {
        self.map.as_mut_ptr().wrapping_add(self.base + start)
    }

    /// Has the kernel back one more huge page if writers will soon need it, and says whether it did.
    ///
    /// It writes to the pages. `MADV_POPULATE_WRITE` would hold the lock on the address space
    /// meanwhile, and stop every thread that maps or unmaps anything for milliseconds.
    pub fn fault_ahead(&self) -> bool {
        let mut free = self.free.lock();
        if !free.wants_faulting() {
            return false;
        }
        let range = free.take_untouched(HUGE_PAGE_BYTES);
        drop(free);
        for at in range.clone().step_by(PAGE_BYTES) {
            // SAFETY: the range is inside the mapping, and the free list has given it to nobody else.
            unsafe { self.at(at).write_volatile(0) };
        }
        let mut free = self.free.lock();
        range.step_by(PIECE_BYTES).for_each(|start| free.give(start, PIECE_BYTES));
        drop(free);
        self.budget.freed();
        true
    }

    /// One blank for each length, none above a piece, or none at all.
    pub fn take(
        self: &Arc<Self>,
        lens: &[usize],
        claim: Claim,
    ) -> Result<SmallVec<[Blank; 4]>, Shortage> {
        let sizes = || lens.iter().map(|len| len.next_multiple_of(GRAIN_BYTES));
        let mut free = self.free.lock();
        self.budget.admit(claim, sizes().sum())?;
        // Busy writers would take each piece as it was freed, and the arena would never shrink.
        let is_writers = claim.is_kept() && claim != Claim::Overhead;
        let owed = if is_writers { free.owed_pieces } else { 0 };
        let mut take = |size| {
            let floor = claim.floor_pieces();
            let floor = free.whole_pieces().clamp(floor, floor + owed);
            free.take(size, floor, claim.pool())
        };
        let starts: SmallVec<[usize; 4]> = sizes().map_while(&mut take).collect();
        if starts.len() < lens.len() {
            starts.into_iter().zip(sizes()).for_each(|(start, size)| free.give(start, size));
            if claim != Claim::Overhead {
                self.budget.evictor.ring();
            }
            return Err(Shortage::Memory);
        }
        self.budget.taken(claim, sizes().sum(), &free);
        drop(free);
        let blanks = starts.into_iter().zip(sizes()).zip(lens).map(|((start, size), &len)| {
            let block = Arc::new(Block {
                arena: self.clone(),
                start,
                size: AtomicU32::new(size as u32),
                slices: AtomicU32::new(0),
                is_shared: AtomicBool::new(false),
                kept: AtomicBool::new(claim.is_kept()),
            });
            Blank(Span { block, skip: 0, len: len as u32 })
        });
        Ok(blanks.collect())
    }
}

struct Block {
    arena: Arc<Arena>,
    start: usize,
    size: AtomicU32,
    slices: AtomicU32,
    /// Two blobs have spans in it, which may overlap. So none is ever changed again.
    is_shared: AtomicBool,
    /// Whether its bytes are nowhere else on this node, and must stay.
    kept: AtomicBool,
}

impl Block {
    fn at(&self, skip: u32) -> *mut u8 {
        self.arena.at(self.start + skip as usize)
    }

    fn takes_room(&self) -> bool {
        self.kept.load(Relaxed)
    }

    fn recount(&self, change: impl FnOnce(&Self)) {
        let (_free, total) = (self.arena.free.lock(), &self.arena.budget.kept_memory_bytes);
        let counted_bytes = || u64::from(self.size.load(Relaxed)) * u64::from(self.takes_room());
        let before = counted_bytes();
        change(self);
        total.fetch_add(counted_bytes().wrapping_sub(before), Relaxed);
    }

    fn shrink(&self, size: usize) {
        let mut free = self.arena.free.lock();
        let freed = self.size.swap(size as u32, Relaxed) as usize - size;
        free.give(self.start + size, freed);
        if self.takes_room() {
            self.arena.budget.kept_memory_bytes.fetch_sub(freed as u64, Relaxed);
        }
        drop(free);
        self.arena.budget.freed();
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.shrink(0);
    }
}

/// Written bytes, with one owner.
pub struct Span {
    block: Arc<Block>,
    skip: u32,
    len: u32,
}

impl Span {
    /// Keeps the first `len` bytes and returns the rest.
    pub fn split_off(&mut self, len: usize) -> Self {
        assert!(len <= self.len as usize);
        let len = len as u32;
        let rest = Self { block: self.block.clone(), skip: self.skip + len, len: self.len - len };
        self.len = len;
        rest
    }

    /// Takes in `next` if it follows in the same block, and otherwise hands it back.
    pub fn join(&mut self, next: Self) -> Option<Self> {
        if !Arc::ptr_eq(&self.block, &next.block) || self.skip + self.len != next.skip {
            return Some(next);
        }
        self.len += next.len;
        None
    }

    pub fn slice(&self, crc: u32) -> Slice {
        let pin = Some(Pin::new(&self.block));
        Slice { pin, skip: self.skip, len: self.len, crc: Some(crc) }
    }

    pub fn is_being_read(&self) -> bool {
        self.block.slices.load(Acquire) != 0
    }

    /// False if a reader or another blob may be looking at its bytes.
    pub fn can_change(&self) -> bool {
        // In this order, as a block is shared only through a slice.
        !self.is_being_read() && !self.block.is_shared.load(Acquire)
    }

    pub fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        // SAFETY: the range is this span's alone, as its block is not shared. It has no slice, and a new slice of this
        // range could come only from another slice or from `self`, which stays borrowed.
        self.can_change().then(|| unsafe {
            slice::from_raw_parts_mut(self.block.at(self.skip), self.len as usize)
        })
    }

    /// Counts its block among the bytes that cannot be dropped.
    pub fn keep(&self) {
        self.block.recount(|block| block.kept.store(true, Relaxed));
    }

    /// Undoes [`keep`](Self::keep), once all of its block is on disk as well.
    pub fn unkeep(&self) {
        self.block.recount(|block| block.kept.store(false, Relaxed));
    }
}

impl Deref for Span {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range changes only through `&mut self`, and not at all once it is shared.
        unsafe { slice::from_raw_parts(self.block.at(self.skip), self.len as usize) }
    }
}

/// Memory to be filled. It holds whatever was there before.
pub struct Blank(Span);

impl Blank {
    /// Cuts off the first `len` bytes.
    pub fn split_to(&mut self, len: usize) -> Self {
        let rest = self.0.split_off(len);
        Self(std::mem::replace(&mut self.0, rest))
    }

    /// Whether nothing has been cut from its block.
    pub fn is_unused(&self) -> bool {
        self.0.skip == 0
    }

    pub fn filled(self) -> Span {
        self.0
    }

    /// Returns the pages of a whole piece to the kernel.
    pub fn release_pages(&mut self) {
        let Block { arena, start, .. } = &*self.0.block;
        let start = arena.base + start;
        if self.len() == PIECE_BYTES {
            // Without the first, the kernel would fill the gap again to make a huge page.
            let _ = arena.map.advise_range(Advice::NoHugePage, start, PIECE_BYTES);
            let advice = UncheckedAdvice::DontNeed;
            // SAFETY: this only zeroes the piece, which is this blank's alone.
            let _ = unsafe { arena.map.unchecked_advise_range(advice, start, PIECE_BYTES) };
        }
    }

    /// Undoes what [`release_pages`](Self::release_pages) did to the piece's later pages.
    pub fn allow_huge_pages(&self) {
        let Block { arena, start, .. } = &*self.0.block;
        let _ = arena.map.advise_range(Advice::HugePage, arena.base + start, self.len());
    }

    /// Frees it now if it ends its block, where dropping it would wait for the rest of the block.
    pub fn give_back(self) {
        let Span { block, skip, len } = self.0;
        let end = ((skip + len) as usize).next_multiple_of(GRAIN_BYTES);
        if len as usize >= GRAIN_BYTES && end == block.size.load(Relaxed) as usize {
            block.shrink((skip as usize).next_multiple_of(GRAIN_BYTES));
        }
    }
}

impl Deref for Blank {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl DerefMut for Blank {
    fn deref_mut(&mut self) -> &mut [u8] {
        let Span { block, skip, len } = &self.0;
        // SAFETY: the range is this blank's alone, and no slice of it has ever been made.
        unsafe { slice::from_raw_parts_mut(block.at(*skip), *len as usize) }
    }
}

struct Pin(Arc<Block>);

impl Pin {
    fn new(block: &Arc<Block>) -> Self {
        block.slices.fetch_add(1, AcqRel);
        Self(block.clone())
    }
}

impl Clone for Pin {
    fn clone(&self) -> Self {
        Self::new(&self.0)
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.0.slices.fetch_sub(1, Release);
    }
}

/// Bytes of a blob. They stay as they are, and in memory, for as long as the slice lives.
#[derive(Clone)]
pub struct Slice {
    /// None for a hole.
    pin: Option<Pin>,
    skip: u32,
    len: u32,
    crc: Option<u32>,
}

impl Slice {
    pub(crate) fn zeros(len: usize) -> Self {
        Self { pin: None, skip: 0, len: len as u32, crc: None }
    }

    /// The same memory, for another blob to keep. `None` for a hole.
    pub(crate) fn share(&self) -> Option<Span> {
        let Pin(block) = self.pin.as_ref()?;
        block.is_shared.store(true, Release);
        Some(Span { block: block.clone(), skip: self.skip, len: self.len })
    }

    /// Narrows it to `range`, which must lie inside it.
    pub fn part(mut self, range: Range<usize>) -> Self {
        assert!(range.start <= range.end && range.end <= self.len as usize);
        self.crc = self.crc.filter(|_| range.len() == self.len as usize);
        self.skip += range.start as u32;
        self.len = range.len() as u32;
        self
    }

    /// Its checksum: the one made when it was written if there is one, else a new one.
    pub fn crc(&self) -> u32 {
        self.crc.unwrap_or_else(|| crc(self))
    }
}

impl Deref for Slice {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        static ZEROS: LazyLock<Vec<u8>> = LazyLock::new(|| vec![0; PIECE_BYTES]);
        let Some(Pin(block)) = &self.pin else { return &ZEROS[..self.len as usize] };
        // SAFETY: the range came from a span, and the pin keeps the block both allocated and
        // unchanged. A block shrinks only by a blank's range.
        unsafe { slice::from_raw_parts(block.at(self.skip), self.len as usize) }
    }
}

impl AsRef<[u8]> for Slice {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for Slice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Slice({} bytes)", self.len)
    }
}
