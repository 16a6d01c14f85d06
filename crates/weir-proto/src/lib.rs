//! weir's ids, entries and messages, and how they are encoded.
//!
//! | Module | Its job |
//! |---|---|
//! | `encoding` | How messages and stored values become bytes, and how their types may grow |
//! | `level` | Which version of all that a cluster speaks, while its nodes run two releases |
//! | `entries`, `packed` | How shards and views keep a directory's entries small |
//! | `shared` | How an entry is encoded once, for its block and for all who are sent it |
//! | `racks` | Which nodes may fail together, and so where copies and voters may go |
//! | `bookmark` | How far each group had come, kept apart from the disk that may be old |
//! | `message` | What cores say to each other |

pub mod bookmark;
pub mod change;
pub mod encoding;
pub mod entries;
pub mod entry;
pub mod ids;
pub mod io;
pub mod keep;
pub mod level;
pub mod likeness;
pub mod made_from;
pub mod message;
pub mod night;
pub mod outbox;
pub mod output;
pub mod packed;
pub mod parts;
pub mod queue;
pub mod racks;
pub mod ranks;
pub mod replica_id;
pub mod request;
pub mod roster;
pub mod scan;
pub mod shard_types;
pub mod shared;
pub mod short;
pub mod slow;
pub mod standing;
pub mod store;
pub mod task;

pub use bookmark::Bookmarks;
pub use encoding::added;
pub use encoding::{decode, encode};
pub use entries::Entries;
pub use entry::*;
pub use ids::*;
pub use io::*;
pub use keep::{Awaited, Dates, without_result};
pub use level::{Level, Levels};
pub use likeness::{Digester, Likeness};
pub use made_from::MadeFrom;
pub use message::Message;
pub use night::{Lineage, Note, Remake, Work};
pub use parts::*;
pub use queue::*;
pub use racks::Racks;
pub use ranks::{Harvest, Kinship, Milestone, RankOp};
pub use request::*;
pub use roster::*;
pub use scan::*;
pub use shard_types::{
    Action, Debts, Departure, Errand, ErrandId, Fence, Finding, FolderReview, Gone, LeftoverOp,
    LeftoverPage, LeftoverQuery, NewFolder, OverflowAnswer, OverflowOp, OverflowQuery, OwedFile,
    Rank, Replacement, SavingOp, SavingQuery, Site, Taken, TrailOp, Transfer, Unsaved,
};
pub use shared::Shared;
pub use short::{Mark, Quorum, Shortfall};
pub use slow::{Effort, Slowness};
pub use standing::{Commit, GenStanding};
pub use store::*;
pub use task::*;
pub use weir_rules::Copies;

/// See [`Membership::Join`]. From 1 on, resets reach the roster, a task from before one counts for
/// nothing, and a repeat is known by the files' signatures too. Edition 2 begins by telling those
/// parts what edition 0 had left. From 3 on, a task is known by its name alone, and an id's start
/// fences its earlier attempt.
pub const ROOT_EDITION: u32 = 3;

/// How many steps that no rule names and that have no task running are remembered.
pub const MAX_IDLE_STEPS: usize = 10_000;

/// How often a home reports the sizes of its growing files, and a leader passes them on.
pub const PROGRESS_EVERY: std::time::Duration = std::time::Duration::from_millis(200);

/// The beat of Raft's clock and of every periodic duty.
pub const TICK: std::time::Duration = std::time::Duration::from_millis(100);

/// A lease lasts for this share of the timeout. `root::leases` says why that is safe.
pub const LEASE_SHARE: f64 = 0.6;

/// The most voters that a group has.
pub const MAX_VOTERS: usize = 5;

/// The fewest nodes that can keep two copies and a quorum through the loss of one.
pub const MIN_NODES: usize = 3;
