//! Ports for the nodes of a cluster on one host.
//!
//! They are taken in whole blocks, and a block is free only if none of its ports is in use. So a
//! node that is down keeps its port for as long as a neighbour runs.

use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::{Context, Result};

/// These end below the ports that Linux gives to outgoing connections.
pub const RANGE: std::ops::Range<u16> = 10_000..32_768;
const BLOCKS: std::ops::Range<u16> = RANGE.start / BLOCK_PORTS..RANGE.end / BLOCK_PORTS;
const BLOCK_PORTS: u16 = 8;

/// Blocks that no other `weir` command will choose until this is dropped.
#[derive(Default)]
pub struct Ports {
    claims: Vec<UnixDatagram>,
    unused: Vec<String>,
}

impl Ports {
    /// A loopback address on which nothing listens, and which is not among `taken`.
    pub fn next(&mut self, taken: &[String]) -> Result<String> {
        let start = fastrand::u16(BLOCKS);
        let mut blocks = (start..BLOCKS.end).chain(BLOCKS.start..start);
        loop {
            if let Some(address) = self.unused.pop() {
                return Ok(address);
            }
            let block = blocks
                .next()
                .context("there is no free port on 127.0.0.1; is the loopback interface up?")?;
            let name = SocketAddr::from_abstract_name(format!("weir-ports-{block}"))?;
            let Ok(claim) = UnixDatagram::bind_addr(&name) else { continue };
            let ports = (0..BLOCK_PORTS).rev().map(|offset| block * BLOCK_PORTS + offset);
            let addresses: Vec<String> = ports.map(|port| format!("127.0.0.1:{port}")).collect();
            if addresses.iter().all(|address| !taken.contains(address) && is_free(address)) {
                self.claims.push(claim);
                self.unused = addresses;
            }
        }
    }
}

pub fn is_free(address: &str) -> bool {
    TcpListener::bind(address).is_ok()
}
