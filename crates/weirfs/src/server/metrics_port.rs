//! The port for metrics. Its callers need no secret, so all of them together cost a bounded amount.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use weir_net::{Cluster, NodeSpec};

use super::{Server, metrics};
use crate::folder;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// One more caller takes the place of the oldest.
const MOST_CALLERS: usize = 64;
const MOST_REQUEST_BYTES: usize = 16 << 10;
const CALL_LIMIT: Duration = Duration::from_secs(30);

/// In a cluster that is all on one host, each node takes the next port.
pub async fn bind(
    mut address: SocketAddr,
    cluster: &Cluster,
    me: &NodeSpec,
) -> Result<TcpListener> {
    let offset = if folder::is_local(cluster) { me.id.0 } else { 0 };
    address.set_port(
        address.port().checked_add(offset).context("--metrics leaves no port for this node")?,
    );
    TcpListener::bind(address).await.with_context(|| format!("cannot serve metrics on {address}"))
}

pub(super) async fn serve(server: Arc<Server>, listener: TcpListener) {
    let (mut callers, turn) = (VecDeque::<JoinHandle<_>>::new(), Arc::new(Mutex::new(())));
    loop {
        let Ok((caller, _)) = listener.accept().await else {
            sleep(Duration::from_millis(200)).await;
            continue;
        };
        callers.retain(|call| !call.is_finished());
        if callers.len() >= MOST_CALLERS
            && let Some(oldest) = callers.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let call = attend(server.clone(), caller, turn.clone());
        callers.push_back(tokio::spawn(timeout(CALL_LIMIT, call)));
    }
}

/// Callers take a `turn`, since an answer may ask every shard.
async fn attend(server: Arc<Server>, caller: TcpStream, turn: Arc<Mutex<()>>) {
    let answer = |request: Request<_>| {
        let (server, turn) = (server.clone(), turn.clone());
        async move {
            let mut response = Response::new("see /metrics\n".to_owned());
            if request.uri().path() == "/metrics" {
                let _turn = turn.lock().await;
                *response.body_mut() = metrics::render(&server).await;
                response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(OPEN_METRICS));
            } else {
                *response.status_mut() = StatusCode::NOT_FOUND;
            }
            Ok::<_, Infallible>(response)
        }
    };
    let mut http = http1::Builder::new();
    http.keep_alive(false).half_close(true).max_buf_size(MOST_REQUEST_BYTES);
    // A scraper that has hung up will ask again.
    let _ = http.serve_connection(TokioIo::new(caller), service_fn(answer)).await;
}
