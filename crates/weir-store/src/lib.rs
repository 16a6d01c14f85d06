//! The bytes that one node holds: a capped memory arena, spill to local disk, and checksums.
//!
//! A [`Store`] maps generations to [`Blob`]s. A blob is a sparse file cut on a grid of pieces, and
//! a piece is a list of checksummed extents that are in memory, on disk or both. Writers take
//! memory through the `budget`, which makes them wait when their class has had its share. The
//! `evictor` thread frees memory ahead of them, by dropping or spilling what will be read last. The
//! `writeback` thread puts copies that are kept on disk, where a restart finds them.

mod arena;
mod blob;
mod budget;
mod crc;
mod defaults;
mod depth;
mod disk;
mod evictor;
mod extents;
mod free_list;
mod held;
mod lifetimes;
mod loan;
mod overhead;
mod process;
mod saved;
mod spill;
mod store;
mod unread;
mod vacancies;
mod victims;
mod workers;
mod writeback;

pub use arena::Slice;
pub use blob::{Blob, Buffer, Slices};
pub use budget::{Shortage, Stall};
pub use crc::{Byte, crc, crc_join};
pub use defaults::{Limits, default_limits, host_memory_bytes};
pub use held::Held;
pub use loan::Loan;
pub use process::keep_heap_tight;
pub use store::{Store, Usage};
pub use weir_transfer::room::{Class, PIECE_BYTES, Ranks, Room};

/// The most that one write takes, or one read returns.
pub const MAX_CALL_BYTES: usize = 4 * PIECE_BYTES;
/// The smallest memory cap that leaves room for writers beside the reserves.
pub const MIN_MEMORY_BYTES: u64 = 16 << 20;
/// What a server may have resident beside its cap.
pub const OVERHEAD_BYTES: u64 = 96 << 20;
/// The version of the files in the spill folder.
pub const SPILL_FORMAT: u32 = 1;

/// The call would have to wait, and changed nothing. See [`Blob::room`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no room in memory")]
pub struct Full;

/// Some of the bytes must first be loaded. See [`Blob::read`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bytes are on disk")]
pub struct OnDisk;

/// Bytes failed their checksum, or the disk would not return them.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(std::sync::Arc<str>);
