//! What each file call does, for whom, and when it waits. Nothing here knows the kernel's protocol.
//!
//! Each module uses only those below it:
//!
//! | Module | Its calls |
//! |---|---|
//! | [`xattr`] | `getxattr` |
//! | [`create`], [`lock`] | `open` of a new name; `flock` and `fcntl` |
//! | [`open`] | `open` |
//! | [`names`] | `mkdir`, `rename`, `unlink`, `link`, listings |
//! | [`lookup`] | From a name to a FUSE inode |
//! | [`stat`] | `stat`, `chmod`, extended attributes |
//! | [`write`] | `write`, `truncate`, `fsync`, `close` |
//! | [`read`] | `read` |
//! | [`caller`] | What this caller sees, which all of them ask |
//! | [`give_error`], [`signals`] | How an error reaches a program; how a signal ends a wait |
//! | [`call`] | The request itself |

pub mod call;
pub mod caller;
pub mod create;
pub mod directory_locks;
pub mod give_error;
pub mod killed;
pub mod lock;
mod lock_files;
pub mod lookup;
pub mod names;
pub mod older_handles;
pub mod open;
pub mod pages;
pub mod read;
pub mod renewal;
pub mod signals;
pub mod stat;
pub mod write;
pub mod xattr;
