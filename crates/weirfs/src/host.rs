//! This host's limits and addresses.

use std::net::UdpSocket;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use weir_net::{Lookup, NodeSpec};

/// Raises this process's limit on open files as far as it may go, and returns it.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A lower limit still works, and `weir doctor` reports it.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Has the kernel, when memory runs out, kill this process and its descendants before any server.
/// A task can be run again, but servers that die together take committed files with them.
pub fn die_before_servers() {
    // Anyone may raise it. Where /proc is missing or read-only, size alone decides.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

/// Makes `signal` do nothing to this process and its children.
pub fn ignore(signal: i32) -> std::io::Result<()> {
    // SAFETY: an ignored signal runs no code of ours.
    match unsafe { libc::signal(signal, libc::SIG_IGN) } {
        libc::SIG_ERR => Err(std::io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// Whether `address`, a `host:port`, is one of this host's own.
pub fn owns(address: &str) -> bool {
    is_own(&Lookup::of(address))
}

/// Those of `nodes` whose addresses are this host's. Their names are looked up side by side.
pub fn own_among<'n>(nodes: impl IntoIterator<Item = &'n NodeSpec>) -> Vec<&'n NodeSpec> {
    let lookups = Vec::from_iter(nodes.into_iter().map(|node| (node, Lookup::of(&node.address))));
    lookups.into_iter().filter(|(_, lookup)| is_own(lookup)).map(|(node, _)| node).collect()
}

fn is_own(lookup: &Lookup) -> bool {
    lookup.all().into_iter().flatten().any(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
}
