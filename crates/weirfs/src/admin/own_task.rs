//! The task that a command runs in. What the command changes is that task's change, and is fenced with it.

use anyhow::{Context, Result, ensure};
use weir_core::NodeId;
use weir_net::{Conn, Lane, NodeSpec, write_frame};
use weir_process::remnants::runs_on;

use super::client::Unanswered;
use super::{Ask, Client};
use crate::data_dir;

impl Client {
    /// The node of the task that this command is in, if its server runs.
    pub fn node_of_task(&self) -> Option<NodeId> {
        let mount = std::env::var_os("WEIR_MOUNT");
        let nodes = || self.cluster.nodes.iter();
        let named = nodes().filter(|node| Some(node.mount.as_os_str()) == mount.as_deref());
        let mut own = nodes().filter(|node| has_tag_of(node)).chain(named);
        own.find(|node| data_dir::is_held(&node.data_dir)).map(|node| node.id)
    }

    /// This process's id as the server of `node` knows it.
    pub async fn own_pid(&self, node: NodeId) -> u32 {
        let pid = self.ask_mount(node, |mount| {
            let mut pid = [0; 4];
            rustix::fs::getxattr(mount, weir_mount::CALLERS_PID, &mut pid).ok()?;
            Some(u32::from_le_bytes(pid))
        });
        pid.await.unwrap_or(std::process::id())
    }

    /// The node that `ask` must go to, if it is a change and this command is in a task.
    pub(super) fn node_for_change(&self, ask: &Ask) -> Result<Option<NodeId>> {
        use Ask::{Accept, Change, Expect, Remove, Restore};
        if !matches!(ask, Accept { .. } | Change(_) | Expect { .. } | Remove { .. } | Restore(_)) {
            return Ok(None);
        }
        let own = self.node_of_task();
        ensure!(
            own.is_some() || !self.cluster.nodes.iter().any(has_tag_of),
            "this command is in a task whose node has been lost, so it can change nothing"
        );
        Ok(own)
    }

    /// A connection on which the next ask is made for this command's task.
    pub(super) async fn dial_as_task(&self, own: NodeId) -> Result<Conn> {
        let pid = self.while_alive(own, async { Ok(self.own_pid(own).await) }).await?;

        let mut conn = self.net.dial(own, Lane::Admin).await?;
        write_frame(&mut conn, &Ask::ForTask { pid }).await.context(Unanswered::HungUp)?;
        Ok(conn)
    }

    /// Runs `call` on a thread of its own, since a paused server never answers.
    async fn ask_mount<T: Send + 'static>(
        &self,
        node: NodeId,
        call: fn(&std::path::Path) -> Option<T>,
    ) -> Option<T> {
        let mount = self.cluster.node(node)?.mount.clone();
        let (tell, told) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || drop(tell.send(call(&mount))));
        told.await.ok()?
    }
}

fn has_tag_of(node: &NodeSpec) -> bool {
    runs_on(std::process::id(), &node.mount)
}
