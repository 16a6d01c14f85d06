//! Open files and directories.

pub mod appends;
pub mod claims;
mod gaps;
pub mod guards;
pub mod handle;
pub mod handovers;
pub mod listing;
pub mod mappers;
pub mod pages;
pub mod passing;
pub mod redirection;
pub mod sent;
pub mod sharing;
pub mod table;
pub mod unlisted;
