//! Keeping tests that run side by side off each other's ports.
//!
//! `weir up` takes ports in blocks, and passes over a block whose abstract socket is bound.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};

const BLOCK_PORTS: u16 = 8;

/// A loopback address that no `weir up` will choose until this is dropped.
pub struct Reserved {
    pub address: SocketAddr,
    _claim: UnixDatagram,
}

impl Reserved {
    /// One that nothing listens on, below the ports that Linux gives to outgoing connections.
    pub fn unused() -> Self {
        let addresses = (10_000..32_768).map(|port| (Ipv4Addr::LOCALHOST, port).into());
        let is_unused = |reserved: &Self| TcpListener::bind(reserved.address).is_ok();
        addresses.filter_map(Self::new).find(is_unused).expect("an unused port")
    }

    /// `None` if its block is reserved already.
    pub(crate) fn new(address: SocketAddr) -> Option<Self> {
        let name = format!("weir-ports-{}", address.port() / BLOCK_PORTS);
        let name = net::SocketAddr::from_abstract_name(name).expect("a short name");
        Some(Self { address, _claim: UnixDatagram::bind_addr(&name).ok()? })
    }
}
