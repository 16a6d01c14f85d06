//! weir's protocol, with no I/O, clock or randomness of its own. The server and the simulator both
//! drive a [`Core`]: they give it [`Input`]s and [`Request`]s, and carry out its [`Effect`]s.
//!
//! | Module | Its job |
//! |---|---|
//! | `client` | What every node does: join, hold a lease, find leaders, ask them, audit its copies |
//! | `view` | Local copies of the roster and of directories, and the tree that pushes them |
//! | `group` | What a voter does: apply the log, and as leader serve requests and replace voters |
//! | `root` | The root group's state (members, rules, steps, queues) and its leader's duties |
//! | `shard` | A shard's state (names, commits, holders) and its leader's duties |
//! | `encoding` | How messages and stored values become bytes, and how their types may grow |
//! | `level` | Which version of all that a cluster speaks, while its nodes run two releases |
//! | `entries`, `packed` | How shards and views keep a directory's entries small |
//! | `racks` | Which nodes may fail together, and so where copies and voters may go |
//! | `standby` | Heartbeats and leases while the rest is held up, and noticing a limp |
//! | `lost_majority` | The proof that a group has lost its majority for good |
//! | `bookmark` | How far each group had come, kept apart from the disk that may be old |
//! | `consensus` | The Raft library, around one replica |
//! | `message` | What cores say to each other |
//!
//! An `assert!` states what this code makes true whatever it is sent and whatever is on its disk. All
//! that depends on those is in the `invariants` modules, which run under [`Config::checks_invariants`].

mod bookmark;
mod change;
mod client;
mod consensus;
mod encoding;
mod entries;
mod entry;
mod group;
mod ids;
mod io;
mod keep;
mod level;
mod likeness;
mod lost_majority;
mod made_from;
mod message;
mod night;
mod node;
mod outbox;
mod output;
mod packed;
mod parts;
mod queue;
mod racks;
mod ranks;
mod replica_id;
mod request;
mod root;
mod roster;
mod scan;
mod shard;
mod short;
mod slow;
mod standby;
mod standing;
mod store;
mod task;
mod view;

use std::time::Duration;

pub use bookmark::Bookmarks;
pub(crate) use encoding::added;
pub use encoding::{decode, encode};
pub(crate) use entries::Entries;
pub use entry::*;
pub use group::TURN_LASTS;
pub use ids::*;
pub use io::*;
pub use keep::{Awaited, Dates, without_result};
pub use level::{Level, Levels};
pub use likeness::{Digester, Likeness};
pub use lost_majority::Obstacle;
pub use made_from::MadeFrom;
pub use message::Message;
pub use night::{Lineage, Note, Remake, Work};
pub use node::{Core, Footprint};
pub use parts::*;
pub use queue::*;
pub use racks::Racks;
pub use ranks::{Harvest, Kinship, Milestone, RankOp};
pub use request::*;
pub use roster::*;
pub use scan::*;
pub use shard::{
    Action, Debts, Departure, ERRANDS_SHARD, Errand, ErrandId, Fence, Finding, FolderReview, Gone,
    LeftoverOp, LeftoverPage, LeftoverQuery, NewFolder, OverflowAnswer, OverflowOp, OverflowQuery,
    OwedFile, Rank, Replacement, SavingOp, SavingQuery, Site, Taken, TrailOp, Transfer, Unsaved,
    finish_move, mend_trails, take_number,
};
pub use short::{Mark, Quorum, Shortfall};
pub use slow::{Effort, Slowness};
pub use standby::{Standby, StandbyEffect};
pub use standing::{Commit, GenStanding};
pub use store::*;
pub use task::*;
pub use view::{DirView, Lacks};
pub use weir_rules::Copies;

/// See [`Membership::Join`]. From 1 on, resets reach the roster, a task from before one counts for
/// nothing, and a repeat is known by the files' signatures too. Edition 2 begins by telling those
/// parts what edition 0 had left. From 3 on, a task is known by its name alone, and an id's start
/// fences its earlier attempt.
const ROOT_EDITION: u32 = 3;

/// How many steps that no rule names and that have no task running are remembered.
pub const MAX_IDLE_STEPS: usize = 10_000;

/// How often a home reports the sizes of its growing files, and a leader passes them on.
pub const PROGRESS_EVERY: Duration = Duration::from_millis(200);

/// The beat of Raft's clock and of every periodic duty.
const TICK: Duration = Duration::from_millis(100);

/// A lease lasts for this share of the timeout. `root::leases` says why that is safe.
const LEASE_SHARE: f64 = 0.6;

/// The most voters that a group has.
const MAX_VOTERS: usize = 5;

/// The fewest nodes that can keep two copies and a quorum through the loss of one.
pub const MIN_NODES: usize = 3;
