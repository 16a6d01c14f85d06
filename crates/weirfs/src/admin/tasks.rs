//! What a server says of a `weir run` that has not exited.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use weir_core::{Name, NodeId};

use super::{Ask, Client, Overview, Wait};

/// The fields are those of [`weir_mount::RunningTask`].
#[derive(Serialize, Deserialize)]
pub struct LiveTask {
    pub number: u64,
    pub step: Arc<str>,
    pub id: Option<Name>,
    pub command: Vec<Name>,
    pub pid: u32,
    pub age: Duration,
    pub counted: Duration,
    pub has_programs: bool,
    pub failure: Option<Arc<str>>,
    pub files: Vec<Name>,
    /// The longest few, longest first.
    pub waits: Vec<Wait>,
}

/// Of each member whose name `is_asked`. The tasks of a lost node have failed.
pub async fn live_tasks(
    client: &Client,
    overview: &Overview,
    is_asked: impl Fn(&str) -> bool,
) -> Vec<(NodeId, Result<Vec<LiveTask>>)> {
    let members = overview.members.iter().filter(|(_, it)| it.is_live() && is_asked(&it.host.name));
    join_all(members.map(async |(&node, member)| {
        client.net.learn(node, &member.host.address);
        let silence = || format!("the tasks on {} are left out", member.host.name);
        (node, client.ask_soon(node, &Ask::Tasks).await.with_context(silence))
    }))
    .await
}
