//! The kernel's FUSE inodes.
//!
//! The kernel keeps one size, one page cache and one lock for each FUSE inode, whoever the caller is.
//! So a name has a different id for each generation, and more for callers that must not share.
//!
//! | State of a file's id | Who has it | Its size in the kernel | Becomes |
//! |---|---|---|---|
//! | `Placeholder` | A listed reader of a missing name, or a create that is left to its OPEN | 0, or a stand-in | `Private`, if it is not shared and its file comes |
//! | `Role::Growing` | `stat`, those who wait, and readers of a declared size | Declared, or a stand-in | Forgotten: a commit has another id |
//! | `Role::Committed` | Every reader of one committed generation | Final, and its pages never change | Forgotten |
//! | `Role::Private`, unused | One caller, between its LOOKUP and its OPEN | A stand-in, or what a writer sees | Open, on whichever file has the name by then |
//! | `Role::Private`, open | A file's writers, or one reader of an unknown size | The same, until `fstat` has the real one | Unused, at its last close |
//!
//! A private id lets `fstat` be told from `stat`, and keeps `O_TRUNC` away from readers. LOOKUP
//! cannot tell what the caller will do, so it gives a shared id, and an OPEN that needs another asks
//! for a `SecondWalk`. An id ends when the kernel has forgotten each of its lookups.

pub mod crowd;
pub mod inode;
pub mod table;
