//! Creates that return before they are logged, under a lease on their directory.
//!
//! While the log says that this node holds the lease, no other can add a name, and the directory
//! cannot fire, move or go. So this node's view is enough to know that a create will be accepted.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use weir_core::{Answer, DirId, Incarnation, Name, Refusal, Request, ShardOp, Topic};

use crate::Node;

const IDLE_LIMIT: Duration = Duration::from_millis(200);
/// How long a directory that others want is left to them.
const BACK_OFF: Duration = Duration::from_secs(1);
const MAX_UNLOGGED: usize = 1024;

/// Nothing is ever sent: it closes when the create has been answered.
pub(crate) type Logged = watch::Receiver<()>;

#[derive(Default)]
pub(crate) struct Leases(Mutex<FxHashMap<DirId, Lease>>);

#[derive(Default)]
struct Lease {
    holder: Option<Incarnation>,
    is_tended: bool,
    is_used: bool,
    /// All of this node's creates that are on their way, early or not.
    unlogged: FxHashMap<Name, Logged>,
}

/// A name that is being created. Drop it once that is answered.
pub(crate) struct Claim {
    node: Node,
    dir: DirId,
    name: Name,
    pub logged: watch::Sender<()>,
    pub is_certain: bool,
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut leases = self.node.0.leases.0.lock();
        let Some(lease) = leases.get_mut(&self.dir) else { return };
        lease.unlogged.remove(&self.name);
        if !lease.is_tended && lease.unlogged.is_empty() {
            leases.remove(&self.dir);
        }
    }
}

impl Node {
    pub(crate) async fn claim(&self, dir: DirId, name: &Name, me: Incarnation) -> Claim {
        loop {
            self.until_logged(dir, Some(name)).await;
            let mut leases = self.0.leases.0.lock();
            let lease = leases.entry(dir).or_default();
            if lease.unlogged.contains_key(name) {
                continue;
            }
            lease.is_used = true;
            if !std::mem::replace(&mut lease.is_tended, true) {
                self.spawn(self.clone().tend_lease(dir, me));
            }
            let is_certain = lease.holder == Some(me)
                && lease.unlogged.len() < MAX_UNLOGGED
                && self.try_look(dir, |view| view.get(name).is_none()) == Some(true);
            let (logged, waiter) = watch::channel(());
            lease.unlogged.insert(name.clone(), waiter);
            return Claim { node: self.clone(), dir, name: name.clone(), logged, is_certain };
        }
    }

    /// Waits for this node's create of `name`, or for all in `dir`.
    pub async fn until_logged(&self, dir: DirId, name: Option<&Name>) {
        let waits: Vec<Logged> = match (self.0.leases.0.lock().get(&dir), name) {
            (None, _) => return,
            (Some(lease), Some(name)) => lease.unlogged.get(name).cloned().into_iter().collect(),
            (Some(lease), None) => lease.unlogged.values().cloned().collect(),
        };
        for mut logged in waits {
            let _ = logged.changed().await;
        }
    }

    async fn tend_lease(self, dir: DirId, me: Incarnation) {
        let log = |op| self.0.shell.call(Request::Shard(dir.shard(), op));
        let change = |change: &dyn Fn(&mut Lease) -> bool| {
            self.0.leases.0.lock().get_mut(&dir).is_some_and(change)
        };
        let mut is_wanted = log(ShardOp::Lease { dir }).await.is_err();
        if !is_wanted {
            self.sync(Topic::Dir(dir)).await;
            change(&|lease| lease.holder.replace(me).is_some());
            while !is_wanted && change(&|lease| std::mem::take(&mut lease.is_used)) {
                let recalled =
                    self.wait_for(dir, None, |view, _| view.info().recalled.then_some(()));
                is_wanted = tokio::time::timeout(IDLE_LIMIT, recalled).await.is_ok();
            }
            change(&|lease| lease.holder.take().is_some());
            self.until_logged(dir, None).await;
            drop(log(ShardOp::Unlease { dir }).await);
        }
        if is_wanted {
            tokio::time::sleep(BACK_OFF).await;
        }
        let mut leases = self.0.leases.0.lock();
        leases.entry(dir).or_default().is_tended = false;
        leases.retain(|_, lease| lease.is_tended || !lease.unlogged.is_empty());
    }

    /// Repeats a request until no lease is in its way.
    pub(crate) async fn call_past_leases(&self, request: Request) -> Answer {
        loop {
            match self.0.shell.call(request.clone()).await {
                Err(Refusal::Leased(dir)) => {
                    self.sync(Topic::Dir(dir)).await;
                    self.wait_for(dir, None, |view, _| (!view.info().recalled).then_some(())).await;
                }
                answer => return answer,
            }
        }
    }
}
