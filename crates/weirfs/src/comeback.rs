//! Reaching a server that is being started again, by its supervisor or by `weir restart`.

use std::io;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use weir_net::NodeSpec;

use crate::data_dir;
use crate::task::dial_now;

pub const RETRY: Duration = Duration::from_millis(20);
/// Why a worker is sent away that is to ask again.
pub const RESTARTING: &str = "its server is being restarted";

/// The server has hung up, or has sent its worker away for a restart.
#[derive(Debug, thiserror::Error)]
#[error("the server of node {0} has stopped")]
pub struct Gone(pub String);

/// None if there is no server now, and one is to come.
pub fn try_dial(node: &NodeSpec) -> Option<io::Result<UnixStream>> {
    dial_now(node).map(Ok).ok().or_else(|| {
        // The lock goes only once the next server listens.
        (!data_dir::has_keeper(&node.data_dir)).then(|| dial_now(node))
    })
}

pub fn dial(node: &NodeSpec) -> io::Result<UnixStream> {
    loop {
        match try_dial(node) {
            Some(dialled) => return dialled,
            None => std::thread::sleep(RETRY),
        }
    }
}
