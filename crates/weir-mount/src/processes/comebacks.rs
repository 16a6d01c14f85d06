//! The tasks that go on when their node has been lost and is back.
//!
//! Such a task fails with its node like any other. Its `weir run` then begins it again, around the programs
//! that still run, and their calls wait for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::sync::watch;
use weir_core::TaskId;
use weir_node::Node;

use crate::kept::Ticket;

/// How long a serving node waits for a `weir run` to come back. It may have been killed.
const AWAITED_FOR: Duration = Duration::from_secs(30);

enum Standing {
    Running(TaskId),
    Awaited(Arc<Ticket>),
}

#[derive(Default)]
pub(crate) struct Comebacks {
    /// Spares all calls the look until there is such a task.
    is_used: AtomicBool,
    /// By the process id of its `weir run`.
    tasks: watch::Sender<BTreeMap<u32, Standing>>,
}

impl Comebacks {
    pub fn is_used(&self) -> bool {
        self.is_used.load(SeqCst)
    }

    pub fn includes(&self, run: u32) -> bool {
        self.tasks.borrow().contains_key(&run)
    }

    fn set(&self, run: u32, standing: Standing) {
        self.is_used.store(true, SeqCst);
        self.tasks.send_modify(|tasks| drop(tasks.insert(run, standing)));
    }

    fn remove_if(&self, run: u32, is_it: impl Fn(&Standing) -> bool) {
        self.tasks
            .send_if_modified(|tasks| tasks.extract_if(run..=run, |_, it| is_it(it)).count() > 0);
    }

    pub fn runs(&self, run: u32, task: TaskId) {
        self.set(run, Standing::Running(task));
    }

    /// It is over, or will not come back.
    pub fn forget(&self, run: u32, task: TaskId) {
        self.remove_if(run, |it| matches!(it, Standing::Running(id) if *id == task));
    }

    pub fn expect(self: &Arc<Self>, node: &Node, run: u32, ticket: Arc<Ticket>) {
        let (comebacks, node, attempt) = (self.clone(), node.clone(), ticket.attempt);
        self.set(run, Standing::Awaited(ticket));
        tokio::spawn(async move {
            node.serving().await;
            tokio::time::sleep(AWAITED_FOR).await;
            comebacks.give_up(run, attempt);
        });
    }

    /// The attempt that this `weir run` may go on with.
    pub fn expected(&self, run: u32) -> Option<u64> {
        match self.tasks.borrow().get(&run)? {
            Standing::Awaited(ticket) => Some(ticket.attempt),
            Standing::Running(_) => None,
        }
    }

    pub fn give_up(&self, run: u32, attempt: u64) {
        self.remove_if(
            run,
            |it| matches!(it, Standing::Awaited(ticket) if ticket.attempt == attempt),
        );
    }

    /// Returns once the task runs under the node's present incarnation, or never will.
    pub async fn settled(&self, node: &Node, run: u32) {
        let is_settled = |tasks: &BTreeMap<u32, Standing>| match tasks.get(&run) {
            Some(Standing::Running(task)) => node.incarnation() == Some(task.node),
            Some(Standing::Awaited(_)) => false,
            None => true,
        };
        drop(self.tasks.subscribe().wait_for(is_settled).await);
    }
}
