//! Who calls on the tasks' socket: a task, a rank, a worker or `weir will-read`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::UnixListener;

use super::Server;
use super::tasks::{Socket, check_caller, next_line, send, will_read};
use crate::task::{Begin, FirstLine, WillRead};

pub(super) async fn serve(server: Arc<Server>, listener: UnixListener) {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                let server = server.clone();
                tokio::spawn(async move {
                    if let Err(error) = attend(&server, BufReader::with_capacity(256, socket)).await
                    {
                        tracing::debug!("a `weir run` hung up: {error}");
                    }
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a task: {error}");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

async fn attend(server: &Server, mut socket: Socket) -> io::Result<()> {
    let levels = server.node.net().speech().levels;
    // A worker's runner begins one task after another.
    while !socket.fill_buf().await?.is_empty() {
        let first = match crate::task::opening::read(&next_line(&mut socket).await?, levels) {
            Ok(first) => first,
            Err(refusal) => return send(&mut socket, &Err::<(), _>(refusal)).await,
        };
        match first {
            FirstLine::Begin(begin) => {
                let _running = server.restart.tasks.read().await;
                server.running_tasks.fetch_add(1, Ordering::SeqCst);
                let ended = attend_run(server, &mut socket, begin).await;
                server.running_tasks.fetch_sub(1, Ordering::SeqCst);
                ended?
            }
            FirstLine::Enlist(enlist) => {
                server.takes_workers().await;
                let admitted = check_caller(server, socket.get_ref()).map(drop);
                Box::pin(super::workers::attend(server, socket, enlist, admitted)).await;
                break;
            }
            FirstLine::WillRead(WillRead { patterns, bytes }) => {
                let answer = will_read(server, socket.get_ref(), &patterns, bytes);
                send(&mut socket, &answer).await?
            }
        }
    }
    Ok(())
}

async fn attend_run(server: &Server, socket: &mut Socket, first: Begin) -> io::Result<()> {
    // A task that was given up while the node was not serving must not count as failed later.
    tokio::select! {
        () = server.node.serving() => {}
        _ = socket.fill_buf(), if !first.comes_back => return Ok(()),
    }
    match first.joins {
        Some(name) => Box::pin(super::ranks::attend(server, socket, name, first)).await,
        None => super::tasks::attend(server, socket, first).await,
    }
}
