//! weir's catalog: what each entry of its log does, its leaders' duties, and how a node asks and watches it.
//!
//! | Module | Its job |
//! |---|---|
//! | `client` | What every node does: join, hold a lease, find leaders, ask them, audit its copies |
//! | `view` | Local copies of the roster and of directories, and the tree that pushes them |
//! | `root` | The root group's state (members, rules, steps, queues) and its leader's duties |
//! | `shard` | A shard's state (names, commits, holders) and its leader's duties |

pub mod client;
pub mod root;
pub mod shard;
pub mod view;

pub use shard::{ERRANDS_SHARD, finish_move, mend_trails, take_number};
pub use view::{DirView, Lacks};
use weir_proto::*;
