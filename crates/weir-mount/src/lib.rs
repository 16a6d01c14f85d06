//! weir's mount: kernel requests in, replies out.
//!
//! Each module uses only those below it:
//!
//! | Module | Its job |
//! |---|---|
//! | `commands` | What the server and weir's own commands ask of the mount |
//! | `fuse` | The kernel's protocol |
//! | `library` | Serving the preloaded library |
//! | `calls` | What each file call does, for whom, and when it waits |
//! | `fs` | Holds all that follows, from one request to the next |
//! | `ids` | FUSE inodes |
//! | `handles` | Open files and directories |
//! | `growing` | Files that grow here, until they commit or fail |
//! | `shared_memory` | The library's rings and board |
//! | `processes`, `tasks` | Who is calling |
//! | `files` | A file through its renames, with its locks |
//! | `waits` | The requests that are waiting |
//! | `kept` | What outlives a server, for the next one on the same mount |
//! | `error`, `eager`, `weak_collections` | Small things that stand alone |

mod calls;
mod commands;
mod eager;
mod error;
mod files;
mod fs;
mod fuse;
mod growing;
mod handles;
mod ids;
mod kept;
mod library;
mod processes;
mod shared_memory;
mod tasks;
mod waits;
mod weak_collections;

pub use calls::xattr::CALLERS_PID;
pub use commands::branch::{Branch, Rank};
pub use commands::mount::{Mount, StepTotals};
pub use commands::parts::TaskEnd;
pub use commands::run::Task;
pub use commands::running::{Attempting, HeldBy, RunningTask, Streaming};
pub use error::{Error, Logged};
pub use fuse::session::Options;
pub use growing::night_record::FileEvent;
pub use kept::Kept;
pub use library::shelf::holder::{HOLD_FILES, hold_files};
pub use tasks::task::TaskReport;
pub use waits::waiters::{Awaited, Wait};
