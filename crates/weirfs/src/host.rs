//! This host's limits and addresses.

use std::net::{ToSocketAddrs, UdpSocket};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises this process's limit on open files as far as it may go, and returns it.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A lower limit still works, and `weir doctor` reports it.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Whether `address`, a `host:port`, is one of this host's own.
pub fn owns(address: &str) -> bool {
    address
        .to_socket_addrs()
        .into_iter()
        .flatten()
        .any(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
}
