//! The bytes that one node holds: a capped memory arena, spill to local disk, and checksums.
//!
//! A [`Store`] maps generations to [`Blob`]s. A blob is a sparse file cut on a grid of pieces, and
//! a piece is a list of checksummed extents that are in memory, on disk or both. Writers take
//! memory through the `budget`, which makes them wait when their class has had its share. The
//! `evictor` thread frees memory ahead of them, by dropping or spilling what will be read last. The
//! `writeback` thread puts copies that are kept on disk, where a restart finds them.
//!
//! A module uses only those below it here.
//!
//! | Module | Its job |
//! |---|---|
//! | `store`, `defaults` | All the blobs, and the limits that a node gets |
//! | `overflow` | Files on the shared disk |
//! | `spill` | The threads that take bytes to disk, and saving and restoring copies |
//! | `held`, `loan`, `overhead` | Memory outside the arena, which counts against the same cap |
//! | `blob` | One copy's bytes, and what all blobs share |
//! | `disk` | The spill folder's segments and index, and calls to the shared disk |
//! | `memory` | The arena, and who may take from it |
//! | `crc`, `workers` | Checksums and threads |

mod blob;
mod crc;
mod defaults;
mod disk;
mod held;
mod loan;
mod memory;
mod overflow;
mod overhead;
mod spill;
mod store;
mod workers;

pub use blob::{Blob, Buffer, Slices};
pub use crc::{Byte, crc, crc_join};
pub use defaults::{Limits, default_limits, host_memory_bytes};
pub use disk::index::Vouched;
pub use disk::{PRIVATE_MODE, private, shown};
pub use held::Held;
pub use loan::Loan;
pub use memory::arena::Slice;
pub use memory::budget::{Shortage, Stall};
pub use memory::process::keep_heap_tight;
pub use overflow::{Draft, Overflow, Stored};
pub use spill::saved::count_remains;
pub use store::{Store, Usage};
pub use weir_data_logic::admission;
pub use weir_data_logic::overflow as overflow_rules;
pub use weir_data_logic::room::{Class, PIECE_BYTES, Ranks, Reserve, Room};

/// The most that one write takes, or one read returns.
pub const MAX_CALL_BYTES: usize = 4 * PIECE_BYTES;
/// The smallest memory cap that leaves room for writers beside the reserves.
pub const MIN_MEMORY_BYTES: u64 = 16 << 20;
/// What a server may have resident beside its cap.
pub const OVERHEAD_BYTES: u64 = 96 << 20;
/// What direct I/O is aligned to.
const PAGE_BYTES: usize = 4096;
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
