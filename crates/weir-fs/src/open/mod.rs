//! What an `open` asks for.

mod access;

pub use access::Access;
