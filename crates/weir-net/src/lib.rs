//! The cluster's folder, and authenticated connections between those who hold its secret.

mod cluster;
mod conn;
mod dial;
mod frame;
mod greeting;
mod listen;
mod mounts;
mod names;
mod secret;
mod speech;
mod tls;
pub mod trust;

pub use cluster::{Cluster, ClusterError, NodeSpec, Settings};
pub use conn::{Conn, Lane};
pub use dial::{DialError, Net};
pub use frame::{encode_frame, read_frame, write_frame};
pub use listen::Listener;
pub use names::Lookup;
pub use speech::Speech;
