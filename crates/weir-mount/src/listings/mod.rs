//! What a listing gives: its items, and their stream from a directory that has not fired.

pub mod in_place;
pub mod item;
pub mod stream;
