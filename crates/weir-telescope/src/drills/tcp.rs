//! The stream drill over plain loopback TCP: the limit for anything that moves bytes by socket.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::net::{AddressFamily, SocketType};

use super::streams::{Args, Inlet, Outlet, read_from, write_to};

/// The reader leaves its address here before it reports that it has started.
fn address_path(args: &Args) -> PathBuf {
    args.task.logs.join(format!("address-{}", args.task.task))
}

/// Connects with the congestion control that is fastest on loopback.
pub fn connect(address: SocketAddr) -> std::io::Result<TcpStream> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket(family, SocketType::STREAM, None)?;
    // Before the handshake: pacing that another algorithm has turned on stays on.
    rustix::net::sockopt::set_tcp_congestion(&socket, "cubic")?;
    rustix::net::connect(&socket, &address)?;
    Ok(socket.into())
}

/// Sends each file on a connection of its own.
pub(crate) fn write(args: &Args) -> Result<()> {
    write_to(args, &mut Dialer(address_path(args)))
}

pub(crate) fn read(args: &Args) -> Result<()> {
    let mut listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    fs::create_dir_all(&args.task.logs)?;
    fs::write(address_path(args), listener.local_addr()?.to_string())?;
    read_from(args, 1, &mut listener)
}

struct Dialer(PathBuf);

impl Outlet for Dialer {
    type Open = TcpStream;

    fn open(&mut self, _file: u32) -> Result<TcpStream> {
        let address = fs::read_to_string(&self.0).context("its reader has not started")?;
        Ok(connect(address.parse()?)?)
    }

    fn close(&mut self, _open: TcpStream) -> Result<()> {
        Ok(())
    }
}

impl Inlet for TcpListener {
    type Open = TcpStream;

    fn open(&mut self, _file: u32, _size_bytes: u64) -> Result<TcpStream> {
        Ok(self.accept()?.0)
    }
}
