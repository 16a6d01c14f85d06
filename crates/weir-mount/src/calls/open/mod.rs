//! OPEN, in steps, which are repeated if the file changes meanwhile:
//!
//! 1. [`find`] the entry, or wait for there to be one.
//! 2. [`plan`] what the handle is to see, or wait for a commit.
//! 3. Check that the kernel's [`fuse_ino`] suits that, or have it walk the path again.
//! 4. Make the [`handle`].
//! 5. Give the kernel the bytes of a [`small`] file, unless it was [`gathered`] and has them already.

pub mod find;
pub mod for_shelf;
pub mod fuse_ino;
pub mod gathered;
pub mod handle;
pub mod new_file;
pub mod opening;
pub mod plan;
pub mod small;
pub mod steps;
