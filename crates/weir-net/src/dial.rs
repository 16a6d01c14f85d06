//! The address book, and calling a node.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use socket2::SockRef;
use tokio::net::TcpSocket;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use weir_core::{Levels, NodeId};

use crate::greeting::{self, Hello};
use crate::{Cluster, Conn, Lane, Lookup, Settings, Speech, conn, tls};

/// Time for one lost SYN. Past that the kernel backs off, and a new call gets through sooner.
const CONNECT_LIMIT: Duration = Duration::from_millis(1900);
/// Long enough for a server that is paused for a moment, or greeting a whole cluster at once.
pub(crate) const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// The C library gives each of at most three name servers 5 s.
const LOOKUP_LIMIT: Duration = Duration::from_secs(12);
/// For how long a lookup is not made again, though its address fails.
const FRESH_FOR_A_SERVER: Duration = Duration::from_millis(200);
const FRESH_FOR_A_COMMAND: Duration = Duration::from_secs(30);

/// One process's way into the cluster. Clones share the address book.
#[derive(Clone)]
pub struct Net(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub me: Option<NodeId>,
    pub settings: Settings,
    pub acceptor: TlsAcceptor,
    connector: TlsConnector,
    /// The server name in a caller's hello. It comes from the secret, and earns a place in the queue
    /// for handshakes. It is sent in the clear, so it admits nobody.
    pub ticket: String,
    addresses: RwLock<HashMap<NodeId, String>>,
    own_name: u64,
    speech: Speech,
    names: RwLock<HashMap<NodeId, String>>,
}

#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The host is up, and no server is listening there.
    #[error("no server is listening at {0}")]
    Refused(String),
    #[error("the address of node {} is not known", .0.0)]
    Unknown(NodeId),
    /// Another cluster, release or node answered. Calling again will not help.
    #[error("cannot talk to {address}: {cause}")]
    Rejected { address: String, cause: io::Error },
    #[error("cannot reach {address}: {cause}")]
    Failed { address: String, cause: io::Error },
}

impl Net {
    /// `me` is None for a command, which may dial only [`Lane::Admin`].
    pub fn new(cluster: &Cluster, me: Option<NodeId>) -> io::Result<Self> {
        Self::speaking(cluster, me, Levels::SPOKEN)
    }

    pub fn speaking(cluster: &Cluster, me: Option<NodeId>, levels: Levels) -> io::Result<Self> {
        let speech = Speech::new(levels);
        let (connector, acceptor) = tls::endpoints(&cluster.secret).map_err(io::Error::other)?;
        let addresses = cluster.nodes.iter().map(|node| (node.id, node.address.clone())).collect();
        let (settings, addresses) = (cluster.settings.clone(), RwLock::new(addresses));
        let bytes = cluster.secret.derive("weir ticket");
        let ticket = format!("w{:032x}", u128::from_le_bytes(std::array::from_fn(|at| bytes[at])));
        let own = me.and_then(|me| cluster.node(me));
        let (own_name, names) =
            (own.map_or(0, |own| greeting::name_digest(&own.name)), RwLock::default());
        let shared = Shared {
            me,
            settings,
            acceptor,
            connector,
            ticket,
            addresses,
            own_name,
            speech,
            names,
        };
        Ok(Self(Arc::new(shared)))
    }

    pub fn me(&self) -> Option<NodeId> {
        self.0.me
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub fn speech(&self) -> &Speech {
        &self.0.speech
    }

    pub fn address(&self, node: NodeId) -> Option<String> {
        self.0.addresses.read().get(&node).cloned()
    }

    /// Records where a node listens, which the cluster's folder may be too old to say.
    pub fn learn(&self, node: NodeId, address: &str) {
        if self.0.addresses.read().get(&node).is_none_or(|known| known != address) {
            self.0.addresses.write().insert(node, address.into());
        }
    }

    /// Turns away whoever calls with one of these numbers under another name.
    pub fn set_names(&self, names: HashMap<NodeId, String>) {
        *self.0.names.write() = names;
    }

    pub(crate) fn name(&self, node: NodeId) -> Option<String> {
        self.0.names.read().get(&node).cloned()
    }

    /// Finds where a node is, unless that is known. A caller with a time limit of its own does this first.
    pub async fn look_up(&self, node: NodeId) -> Result<(), DialError> {
        let address = self.address(node).ok_or(DialError::Unknown(node))?;
        found(Lookup::of(&address), &address).await.map(drop)
    }

    /// Connects and authenticates, or fails within seven seconds and the time that lookups take. A name is
    /// looked up again only when its address fails.
    pub async fn dial(&self, node: NodeId, lane: Lane) -> Result<Conn, DialError> {
        let address = self.address(node).ok_or(DialError::Unknown(node))?;
        let known = found(Lookup::of(&address), &address).await?;
        let error = match self.dial_at(known, address.clone(), node, lane).await {
            Ok(conn) => return Ok(conn),
            Err(error) => error,
        };
        let age = if self.me().is_some() { FRESH_FOR_A_SERVER } else { FRESH_FOR_A_COMMAND };
        let again = Lookup::no_older_than(age, &address);
        if let DialError::Failed { .. } = error {
            return Err(error);
        }
        // A refusal is taken for the server's death, so it must come from where the name leads now.
        match found(again, &address).await? {
            moved if moved != known => self.dial_at(moved, address, node, lane).await,
            _ => Err(error),
        }
    }

    async fn dial_at(
        &self,
        place: SocketAddr,
        address: String,
        node: NodeId,
        lane: Lane,
    ) -> Result<Conn, DialError> {
        let connect = async { socket_for(place)?.connect(place).await };
        let tcp = match within(CONNECT_LIMIT, connect).await {
            Ok(tcp) => tcp,
            Err(cause) if cause.kind() == ErrorKind::ConnectionRefused => {
                return Err(DialError::Refused(address));
            }
            Err(cause) => return Err(DialError::Failed { address, cause }),
        };
        let Shared { me, settings, connector, ticket, own_name, .. } = &*self.0;
        let plain = greeting::is_plain(lane, settings.encryption);
        let hello = Hello {
            from: *me,
            to: node,
            lane,
            plain,
            timeout_ms: settings.timeout_ms,
            name: *own_name,
        };
        let greet = async {
            let name = ticket.clone().try_into().map_err(io::Error::other)?;
            let tls = connector.connect(name, conn::buffered(tcp)).await?;
            let conn = greeting::offer(tls.into(), self.speech(), hello).await?;
            conn.tune(lane, settings.timeout())?;
            Ok(conn)
        };
        within(HANDSHAKE_LIMIT, greet).await.map_err(|cause| match tls::explain(cause) {
            cause if cause.kind() == ErrorKind::PermissionDenied => {
                DialError::Rejected { address, cause }
            }
            cause => DialError::Failed { address, cause },
        })
    }
}

pub(crate) async fn within<T>(
    limit: Duration,
    work: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let late = |_| io::Error::new(ErrorKind::TimedOut, format!("no answer within {limit:?}"));
    timeout(limit, work).await.map_err(late)?
}

async fn found(lookup: Lookup, address: &str) -> Result<SocketAddr, DialError> {
    within(LOOKUP_LIMIT, lookup.best()).await.map_err(|cause| DialError::Failed {
        address: address.into(),
        cause: io::Error::new(cause.kind(), format!("its name was not found: {cause}")),
    })
}

pub(crate) fn socket_for(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    conn::prepare(SockRef::from(&socket))?;
    // Also on diallers, whose ports would otherwise keep a server from binding the same number.
    socket.set_reuseaddr(true)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_version_is_told_both_versions() {
        let dir = tempfile::tempdir().unwrap();
        let settings = Settings {
            memory_bytes: 0,
            spill_bytes: 0,
            encryption: true,
            timeout_ms: 1000,
            shards: 1,
            prefault: false,
            map_memory: false,
        };
        let cluster = Cluster::create(dir.path(), settings, Vec::new(), String::new()).unwrap();
        let net = Net::new(&cluster, Some(NodeId(0))).unwrap();
        net.learn(NodeId(0), "127.0.0.1:0");
        let listener = net.listen().await.unwrap();
        net.learn(NodeId(0), &listener.address().unwrap().to_string());
        tokio::spawn(listener.serve(|_, _, _| panic!("it was let in")));

        for level in [9, 9999].map(weir_core::Level) {
            let levels = Levels { oldest: level, newest: level };
            let caller = Net::speaking(&cluster, Some(NodeId(1)), levels).unwrap();
            caller.learn(NodeId(0), &net.address(NodeId(0)).unwrap());
            let error = caller.dial(NodeId(0), Lane::Catalog).await.unwrap_err();
            let wanted = format!(" {} and the server {}", level.0, Levels::SPOKEN);
            assert!(matches!(error, DialError::Rejected { .. }), "{error}");
            assert!(error.to_string().contains(&wanted), "{error}");
        }
    }
}
