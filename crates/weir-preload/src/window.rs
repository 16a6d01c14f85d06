//! Asking where a committed file's pieces lie in the server's memory, so as to map them from there.

use crate::Address;

/// What the store calls the `memfd` that holds its memory.
pub const MEMORY_NAME: &str = "weir-arena";
pub const PIECE_BYTES: u64 = 512 << 10;
pub const MOST_PIECES: usize = 256;
/// The place of a piece that is to come through the mount.
pub const ABSENT: u64 = u64::MAX;
/// The `ioctl` that takes a [`View`] and fills it in. A new layout takes a new number.
pub const SHOW: u32 = 3 << 30 | (size_of::<View>() as u32) << 16 | (b'w' as u32) << 8 | 0xd0;

/// The first call has no `window`, and gets one and the `memory`. The program then opens that, and takes a
/// shared `F_OFD_SETLK` on the byte at offset `window`. What later calls show stays while that lock does.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct View {
    pub memory: Address,
    pub window: u64,
    pub first_piece: u64,
    pub pieces: u64,
    pub places: [u64; MOST_PIECES],
}

// SAFETY: it is made of whole words.
unsafe impl crate::Words for View {}
