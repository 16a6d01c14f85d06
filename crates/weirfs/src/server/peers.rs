//! One server's question to another. A node stays a member though a link to it is cut, so others pass it on.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::select_ok;
use serde::de::DeserializeOwned;
use weir_core::NodeId;
use weir_net::{Conn, Lane, write_frame};
use weir_node::Node;

use crate::admin::{Ask, next_frame};

const RELAY_AFTER: Duration = Duration::from_millis(500);
const RELAYS: usize = 2;

pub(super) async fn open(node: &Node, to: NodeId, ask: &Ask) -> Result<Conn> {
    let mut conn = node.net().dial(to, Lane::Admin).await?;
    write_frame(&mut conn, ask).await?;
    Ok(conn)
}

/// Gives the first answer, so `ask` must do no harm if it is made several times.
pub(super) async fn ask<T: DeserializeOwned>(
    node: &Node,
    to: NodeId,
    ask: impl Fn() -> Ask,
) -> Option<T> {
    let relays = node.roster(|roster| {
        let live = roster.members.iter().filter(|(_, it)| it.is_live());
        let others = live.map(|(&id, _)| id).filter(|&id| id != to && id != node.spec().id);
        fastrand::choose_multiple(others, RELAYS)
    });
    let relayed = relays.into_iter().map(|relay| (relay, Ask::Relay(to, Box::new(ask()))));
    let ways = Vec::from_iter([(to, ask())].into_iter().chain(relayed));
    let take = |(first, ask): (NodeId, Ask)| {
        Box::pin(async move {
            if first != to {
                tokio::time::sleep(RELAY_AFTER).await;
            }
            next_frame(&mut open(node, first, &ask).await?).await
        })
    };
    select_ok(ways.into_iter().map(take)).await.ok().map(|(answer, _)| answer)
}
