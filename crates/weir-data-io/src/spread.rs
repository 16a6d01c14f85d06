//! Keeping the best of a failed generation's remains on two nodes.
//!
//! The catalog counts their holders, but does not know how much each has. So a node that may have more
//! than the others sees to it that one of them has as much, and again whenever that one leaves. While a
//! node in another rack is up, only such a one counts.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use weir_core::{GenId, Incarnation, State};
use weir_data_logic::Host;

use crate::files::Files;
use crate::holders::{answer, ask, verify_here};
use crate::remains::pass_on;
use crate::wire::Reply;

const EVERY: Duration = Duration::from_millis(250);
const AT_ONCE: usize = 8;

/// The remains here that no holder which may have a second copy is known to match.
pub fn unmatched(files: &Files) -> Vec<GenId> {
    let (apart, mut matched_by) = (files.host.second_holders(), files.matched_by.lock());
    matched_by.retain(|&id, _| files.host.store.get(id).is_some());
    let alone = matched_by.iter().filter(|(_, by)| by.is_none_or(|by| !apart.contains(&by)));
    alone.map(|(&id, _)| id).collect()
}

pub async fn run(files: Arc<Files>) {
    loop {
        sleep(EVERY).await;
        let each = async |id| match look(&files, id).await {
            Found::Match(holder) => drop(files.matched_by.lock().insert(id, Some(holder))),
            Found::NothingToKeep => drop(files.matched_by.lock().remove(&id)),
            Found::NoMatchYet => {}
        };
        stream::iter(unmatched(&files)).for_each_concurrent(AT_ONCE, each).await;
    }
}

enum Found {
    Match(Incarnation),
    NoMatchYet,
    NothingToKeep,
}

async fn look(files: &Arc<Files>, id: GenId) -> Found {
    let Some(ours) = answer(files, id, 0, 0).await.remains().filter(|it| it.extent_bytes > 0)
    else {
        return Found::NothingToKeep;
    };
    let mut listed = match files.host.catalog.locate(id).await {
        Some(found) if matches!(found.state, State::Failed(_)) => found.holders,
        Some(found) if found.state == State::Growing => return Found::NoMatchYet,
        _ => return Found::NothingToKeep,
    };
    let staying = files.host.members();
    listed.retain(|it| files.host.net.me() != Some(it.node()) && staying.contains(it));
    // The shard finds another holder for remains that have only one.
    if listed.is_empty() {
        return Found::NoMatchYet;
    }
    let apart = files.host.second_holders();
    listed.retain(|it| apart.contains(it));
    let replies = join_all(listed.iter().map(|it| ask(files, it.node(), id, 0, 0))).await;
    let is_as_good = |reply: &Reply| matches!(reply, Reply::Has(it) if it.worth() >= ours.worth());
    if let Some(nth) = replies.iter().position(is_as_good) {
        return Found::Match(listed[nth]);
    }
    // The shard strikes a holder that stays silent.
    if replies.iter().any(|reply| matches!(reply, Reply::Silent)) {
        return Found::NoMatchYet;
    }
    if pass_on(files, id, &ours, &listed, &[]).await {
        return Found::NoMatchYet;
    }
    match verify_here(files, id).await {
        Reply::Has(_) => {
            sleep(EVERY * 4).await;
            Found::NoMatchYet
        }
        _ => Found::NothingToKeep,
    }
}
