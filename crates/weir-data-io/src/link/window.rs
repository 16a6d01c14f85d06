//! The most that a connection's peer may have on the way. The socket's buffer is not made smaller.

use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use libc::{IPPROTO_TCP, TCP_INFO, TCP_WINDOW_CLAMP, c_int, socklen_t, tcp_info};
use tokio::net::TcpStream;

/// It is kept beside the socket's reading half, which holds the descriptor open.
pub struct Window {
    pub socket: RawFd,
    is_held: bool,
}

/// What the kernel has seen of the way to the peer.
#[derive(Clone, Copy)]
pub struct Path {
    /// The least lately.
    pub round_trip: Duration,
    pub packet_bytes: u32,
}

impl Window {
    pub fn of(tcp: &TcpStream) -> Self {
        Self { socket: tcp.as_raw_fd(), is_held: false }
    }

    pub fn path(&self) -> Option<Path> {
        let mut len = size_of::<tcp_info>() as socklen_t;
        // SAFETY: it is made of integers, and the kernel writes at most `len` bytes of it.
        let (result, info) = unsafe {
            let mut info: tcp_info = std::mem::zeroed();
            let value = (&raw mut info).cast();
            (libc::getsockopt(self.socket, IPPROTO_TCP, TCP_INFO, value, &mut len), info)
        };
        let round_trip = Duration::from_micros(info.tcpi_min_rtt.into());
        (result == 0).then_some(Path { round_trip, packet_bytes: info.tcpi_advmss })
    }

    /// A limit must be set again and again, because the kernel moves it as it sizes the buffer.
    pub fn hold(&mut self, bytes: Option<u32>) {
        if !std::mem::replace(&mut self.is_held, bytes.is_some()) && bytes.is_none() {
            return;
        }
        // TCP has no larger window.
        let bytes = bytes.unwrap_or(u32::MAX).min(1 << 30) as c_int;
        let (value, len) = ((&raw const bytes).cast(), size_of::<c_int>() as socklen_t);
        // SAFETY: the kernel reads `len` bytes at `value`, which is an integer of that size.
        // If it refuses, the window is left to TCP.
        unsafe { libc::setsockopt(self.socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, value, len) };
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    fn limit(window: &Window) -> c_int {
        let (mut bytes, mut len) = (0, size_of::<c_int>() as socklen_t);
        let value = (&raw mut bytes).cast();
        // SAFETY: the kernel writes at most `len` bytes at `value`, which is an integer of that size.
        unsafe { libc::getsockopt(window.socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, value, &mut len) };
        bytes
    }

    #[tokio::test]
    async fn a_window_is_the_kernels_until_it_is_held_and_is_let_go_again() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut window = Window::of(&tcp);
        let path = window.path().unwrap();
        assert!(path.packet_bytes > 500 && path.round_trip < Duration::from_secs(60));
        let own = limit(&window);
        window.hold(None);
        assert_eq!(limit(&window), own);
        window.hold(Some(20_000));
        assert_eq!(limit(&window), 20_000);
        window.hold(None);
        assert_eq!(limit(&window), 1 << 30);
    }
}
