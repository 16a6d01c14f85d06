//! Looking hosts' names up, once for the whole process.
//!
//! A name server that is down costs each lookup seconds. So every lookup has a thread of its own, outlasts
//! a caller that gives up, and leaves its answer for the next one.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

static HOSTS: Mutex<BTreeMap<String, Host>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Host {
    /// The last lookup that found an address, and when it ended.
    known: Option<(Lookup, Instant)>,
    pending: Option<Lookup>,
}

type Found = Result<Vec<SocketAddr>, (ErrorKind, String)>;

/// A lookup that has begun.
#[derive(Clone, Default)]
pub struct Lookup(Arc<(OnceLock<Found>, SetOnce<()>)>);

impl Lookup {
    /// Of `address`, a `host:port`. Any earlier answer will do.
    pub fn of(address: &str) -> Self {
        Self::no_older_than(Duration::MAX, address)
    }

    pub(crate) fn no_older_than(age: Duration, address: &str) -> Self {
        let lookup = Self::default();
        if let Ok(literal) = address.parse() {
            lookup.end(Ok(vec![literal]));
            return lookup;
        }
        let mut hosts = HOSTS.lock();
        let host = hosts.entry(address.into()).or_default();
        let known = host.known.as_ref().filter(|(_, at)| at.elapsed() <= age);
        if let Some(earlier) = known.map(|it| &it.0).or(host.pending.as_ref()) {
            return earlier.clone();
        }
        let (own, address) = (lookup.clone(), address.to_owned());
        let thread = std::thread::Builder::new().name("weir-lookup".into());
        match thread.spawn(move || own.carry_out(address)) {
            Ok(_) => host.pending = Some(lookup.clone()),
            Err(error) => lookup.end(Err(error)),
        }
        lookup
    }

    fn carry_out(self, address: String) {
        let found = address.to_socket_addrs().map(Vec::from_iter);
        let mut hosts = HOSTS.lock();
        let host = hosts.entry(address).or_default();
        host.pending = None;
        if found.is_ok() {
            host.known = Some((self.clone(), Instant::now()));
        }
        self.end(found);
    }

    fn end(&self, found: io::Result<Vec<SocketAddr>>) {
        let (answer, ended) = &*self.0;
        _ = answer.set(found.map_err(|error| (error.kind(), error.to_string())));
        _ = ended.set(());
    }

    /// Blocks until it has ended.
    pub fn all(&self) -> io::Result<&[SocketAddr]> {
        self.0.0.wait().as_deref().map_err(|(kind, cause)| io::Error::new(*kind, cause.as_str()))
    }

    /// Both ends prefer IPv4, so that a refusal comes from the address that the server would be on.
    pub async fn best(&self) -> io::Result<SocketAddr> {
        self.0.1.wait().await;
        let best = self.all()?.iter().copied().min_by_key(SocketAddr::is_ipv6);
        best.ok_or_else(|| io::Error::new(ErrorKind::NotFound, "the host has no address"))
    }
}
