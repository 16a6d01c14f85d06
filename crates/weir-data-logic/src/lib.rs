//! The data plane's decisions, with no sockets, disks, threads or clocks.
//!
//! A [`File`] is all that one node knows of one generation. Its owner tells it what has happened,
//! has it [`tend`](File::tend) its parts, and carries out its [`effects`](File::effects). It looks at
//! the time, the members, its links and its bytes through a [`Host`], whose calls never wait. The
//! server's host is `weir-data-io`, and the simulator has another.
//!
//! A module uses only those below it here.
//!
//! | Module | Its job |
//! |---|---|
//! | `file` | Passes each event to the part that it concerns, and keeps the parts in step |
//! | `further_copies` | The home: the second copy, and the third if there is one |
//! | `second` | The home: which node gets the second copy, and when another is raced against it |
//! | `repair` | Both ends of replacing a lost copy |
//! | `waiting_reads`, `fetch_server` | Giving bytes to programs here, and to other nodes that fetch |
//! | `sources` | Whether bytes come from this node's copy or from a fetch |
//! | `copy_sender` → `copy_holder` | Sending a copy, and receiving and keeping it |
//! | `fetch` | Filling a cache from the holders or a relay, and keeping the file open at every holder |
//! | `flow`, `watch` | The ranges owed to one peer, and whether that peer is getting on |
//! | `host` | What a file can look at, and what it can ask for |
//! | `node`, `peers`, `lateness`, `habit`, `turns`, `closed` | What all files on a node share |
//! | `gate` | What others must have shown before a copy goes |
//! | `overflow`, `room`, `eviction` | What leaves the node, who may take memory, and what leaves that first |
//! | `message`, `error`, `ranges` | Plain values |

pub mod admission;
mod closed;
mod copy_holder;
mod copy_sender;
mod error;
pub mod eviction;
mod fetch;
mod fetch_server;
mod file;
mod flow;
mod further_copies;
pub mod gate;
mod habit;
mod host;
mod lateness;
pub mod message;
mod node;
pub mod overflow;
mod peers;
mod ranges;
mod read_ahead;
mod repair;
pub mod room;
mod second;
mod sources;
mod turns;
pub mod unsent;
mod waiting_reads;
mod watch;

pub use copy_holder::Remains;
pub use error::{ReadError, RepairError, WriteError};
pub use fetch::Supply;
pub use file::{File, Gather, Resting};
pub use further_copies::RestingCopies;
pub use host::{Answer, Blob, Context, Effect, Host, Link, Moved, SILENT, Timer};
pub use node::{Node, Settings};
pub use read_ahead::ReadAhead;
pub use second::Favoured;
pub use waiting_reads::Request;
