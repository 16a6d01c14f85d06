//! The sizes that a generation is shown with.

use weir_core::{Generation, State};

use crate::error::Why;

/// Stands for a size that is not known yet. No program can read or allocate that much. It is a
/// whole number of pages, and still huge when cut to 32 bits.
pub const UNKNOWN_SIZE: u64 = 1 << 62 | 0x7fff_f000;

pub fn size_shown(generation: &Generation, safe_bytes: u64) -> u64 {
    let safe_bytes = safe_size(generation, safe_bytes);
    match generation.state {
        State::Committed(_) | State::Freed(_) => safe_bytes,
        // A read of the bytes that it starts with waits until they are copied, or else for the commit.
        State::Growing => {
            generation.shape.declared_bytes.unwrap_or(safe_bytes.max(generation.rare.start_bytes))
        }
        State::Failed(_) => generation.shape.declared_bytes.unwrap_or(safe_bytes),
    }
}

pub fn safe_size(generation: &Generation, safe_bytes: u64) -> u64 {
    match &generation.state {
        State::Committed(sum) | State::Freed(sum) => sum.bytes,
        State::Failed(failure) => failure.safe_bytes.max(safe_bytes),
        State::Growing => safe_bytes,
    }
}

/// The size of a generation that can be read whole, or why it cannot.
pub fn committed_bytes(generation: &Generation) -> std::result::Result<u64, Why> {
    match &generation.state {
        State::Committed(_) if !generation.has_copy() => Err(Why::Lost),
        State::Committed(sum) => Ok(sum.bytes),
        State::Growing => Err(Why::Busy),
        State::Failed(failure) => Err(Why::Failed(failure.cause.as_str().into())),
        State::Freed(_) => Err(Why::Freed),
    }
}
