//! What the two ends say first, inside TLS: the caller's [`Terms`] and [`Hello`], and then the
//! server's verdict and terms.
//!
//! All keep their form in every release, so that any two can tell each other why they cannot talk.
//! Before level 10, a caller sent only the first number of its terms, and a server only the verdict.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use weir_core::{Level, Levels, NodeId};

use crate::frame::{read_body, undecodable};
use crate::speech::Terms;
use crate::{Conn, Lane, Net, Settings, Speech, encode_frame, read_frame};

const LIMIT_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// None for a command.
    pub from: Option<NodeId>,
    pub to: NodeId,
    pub lane: Lane,
    /// Whether to go on without TLS.
    pub plain: bool,
    /// Leases are safe only if all nodes have the same.
    pub timeout_ms: u64,
    /// The caller's [`name_digest`]. Two copies of the cluster's folder may give one number twice.
    pub name: u64,
}

pub(crate) fn name_digest(name: &str) -> u64 {
    weir_core::digest(0, [name.as_bytes()])
}

/// In postcard.
type Verdict = Result<(), String>;

/// The dialler's side.
pub(crate) async fn offer(
    mut tls: TlsStream<BufReader<TcpStream>>,
    speech: &Speech,
    hello: Hello,
) -> io::Result<Conn> {
    let Terms { levels: Levels { oldest, newest }, reached } = speech.terms();
    let mut opening = [newest, oldest, reached].map(|level| level.0.to_le_bytes()).concat();
    encode_frame(&mut opening, &hello)?;
    tls.write_all(&opening).await?;
    tls.flush().await?;
    let body = read_body(&mut tls, LIMIT_BYTES).await?;
    let (verdict, terms): (Verdict, _) = postcard::take_from_bytes(&body).map_err(undecodable)?;
    if !terms.is_empty() {
        let terms: Terms = postcard::from_bytes(terms).map_err(undecodable)?;
        speech.hear(hello.to, terms);
        // An earlier release cannot know what to advise.
        if verdict.is_err() && terms.levels.newest < oldest {
            Terms::check(speech.terms(), terms, hello.from.is_some()).map_err(refusal)?;
        }
    }
    verdict.map_err(|cause| refusal(cause.escape_debug().to_string()))?;
    let mut conn = unwrap_if(hello.plain, tls);
    if hello.plain {
        // Until this byte the other end is silent, so TLS cannot have read ahead into plain bytes.
        conn.write_u8(0).await?;
    }
    Ok(conn)
}

/// The listener's side.
pub(crate) async fn answer(
    mut tls: TlsStream<BufReader<TcpStream>>,
    me: NodeId,
    net: &Net,
) -> io::Result<(Hello, Conn)> {
    let speech = net.speech();
    let hello = match Level(tls.read_u32_le().await?) {
        newest if newest >= Level::FIRST => {
            let levels = Levels { oldest: Level(tls.read_u32_le().await?), newest };
            let caller = Terms { levels, reached: Level(tls.read_u32_le().await?) };
            let hello: Hello = read_frame(&mut tls, LIMIT_BYTES).await?;
            hello.from.into_iter().for_each(|node| speech.hear(node, caller));
            Terms::check(caller, speech.terms(), hello.from.is_some())
                .and_then(|()| judge(hello, me, net.settings(), |node| net.name(node)))
        }
        Level(version) => Err(format!(
            "the caller speaks protocol version {version} and the server {}; run one release of \
             weir everywhere",
            speech.levels
        )),
    };
    let verdict: Verdict = hello.clone().map(drop);
    let body = postcard::to_stdvec(&(verdict, speech.terms())).map_err(io::Error::other)?;
    tls.write_all(&[&(body.len() as u32).to_le_bytes(), &body[..]].concat()).await?;
    tls.flush().await?;
    let hello = hello.map_err(refusal)?;
    let mut conn = unwrap_if(hello.plain, tls);
    if hello.plain {
        conn.read_u8().await?;
    }
    Ok((hello, conn))
}

pub(crate) fn is_plain(lane: Lane, encryption: bool) -> bool {
    lane == Lane::Data && !encryption
}

fn judge(
    hello: Hello,
    me: NodeId,
    settings: &Settings,
    name_of: impl FnOnce(NodeId) -> Option<String>,
) -> Result<Hello, String> {
    let member = hello.from.and_then(name_of);
    if let Some(member) = member.filter(|name| name_digest(name) != hello.name) {
        Err(format!(
            "the caller has the same number as {member}; add it again, from a copy of the cluster's \
             folder that has {member}"
        ))
    } else if hello.to != me {
        Err(format!("the caller wants node {} and the server is node {}", hello.to.0, me.0))
    } else if hello.plain != is_plain(hello.lane, settings.encryption) {
        Err("the two cluster folders disagree about encryption".into())
    } else if hello.from.is_some() && hello.timeout_ms != settings.timeout_ms {
        Err(format!(
            "the two cluster folders disagree about the timeout: {} ms at the caller and {} ms at \
             the server; give every host the same, and restart its node",
            hello.timeout_ms, settings.timeout_ms
        ))
    } else if hello.from.is_none() && hello.lane != Lane::Admin {
        Err(format!("only nodes may use the {:?} lane", hello.lane))
    } else {
        Ok(hello)
    }
}

fn refusal(cause: String) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, cause)
}

fn unwrap_if(plain: bool, tls: TlsStream<BufReader<TcpStream>>) -> Conn {
    match tls {
        TlsStream::Client(tls) if plain => Conn::Plain(tls.into_inner().0.into_inner()),
        TlsStream::Server(tls) if plain => Conn::Plain(tls.into_inner().0.into_inner()),
        tls => Conn::encrypted(tls),
    }
}
