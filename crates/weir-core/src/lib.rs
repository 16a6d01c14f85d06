//! weir's protocol, with no I/O, clock or randomness of its own. The server and the simulator both
//! drive a [`Core`]: they give it [`Input`]s and [`Request`]s, and carry out its [`Effect`]s.
//!
//! | Module | Its job |
//! |---|---|
//! | `group` | What a voter does: apply the log, and as leader serve requests and replace voters |
//! | `standby` | Heartbeats and leases while the rest is held up, and noticing a limp |
//! | `lost_majority` | The proof that a group has lost its majority for good |
//! | `consensus` | The Raft library, around one replica |
//!
//! An `assert!` states what this code makes true whatever it is sent and whatever is on its disk. All
//! that depends on those is in the `invariants` modules, which run under [`Config::checks_invariants`].

mod consensus;
mod group;
mod lost_majority;
mod node;
mod standby;

pub use group::TURN_LASTS;
pub use lost_majority::Obstacle;
pub use node::{Core, Footprint};
pub use standby::{Standby, StandbyEffect};
pub use weir_catalog::shard::{ERRANDS_SHARD, finish_move, mend_trails, take_number};
pub use weir_catalog::view::{DirView, Lacks};
pub use weir_proto::*;
