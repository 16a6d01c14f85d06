//! A worker outlasts a server that comes back.

use std::os::unix::net::UnixStream;
use std::process::ExitCode;

use anyhow::Result;
use futures_util::future::select_all;
use tokio::signal::unix::{SignalKind, signal};

use super::Worker;
use crate::comeback::{self, Gone};
use crate::task::supervise::{TERMINATING, is_ignored};

impl Worker<'_> {
    pub(super) async fn serve_each_server(mut self, mut socket: UnixStream) -> Result<ExitCode> {
        let heeded = Vec::from_iter(TERMINATING.into_iter().filter(|&it| !is_ignored(it)));
        let signals = heeded.iter().map(|&it| signal(SignalKind::from_raw(it)));
        let mut signals = signals.collect::<std::io::Result<Vec<_>>>()?;
        loop {
            let gone = match self.serve(socket).await {
                Err(error) if error.is::<Gone>() => error,
                ended => return ended,
            };
            self.runners.kill();
            socket = loop {
                let signalled =
                    async { select_all(signals.iter_mut().map(|it| Box::pin(it.recv()))).await.1 };
                tokio::select! {
                    nth = signalled, if !heeded.is_empty() => return Ok(ExitCode::from(128 + heeded[nth] as u8)),
                    () = tokio::time::sleep(comeback::RETRY) => {}
                }
                match comeback::try_dial(self.node) {
                    Some(Ok(socket)) => break socket,
                    Some(Err(_)) => return Err(gone),
                    None => {}
                }
            };
        }
    }
}
