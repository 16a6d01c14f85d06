//! Keeping the best of a failed generation's remains on as many nodes as a whole file.
//!
//! The catalog counts their holders, but does not know how much each has. So a node that may have more
//! than the others sees to it that enough of them have as much, and again whenever one of those leaves.
//! While a node in another rack is up, they must include such a one.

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

/// The remains here that too few other holders are known to match.
pub fn unmatched(files: &Files) -> Vec<GenId> {
    let (staying, apart) = (files.host.members(), files.host.second_holders());
    let mut matched_by = files.matched_by.lock();
    matched_by.retain(|&id, _| files.host.store.get(id).is_some());
    let alone = matched_by.iter().filter(|(_, by)| {
        !(by.iter().all(|it| staying.contains(it)) && by.iter().any(|it| apart.contains(it)))
    });
    alone.map(|(&id, _)| id).collect()
}

pub async fn run(files: Arc<Files>) {
    loop {
        while files.matched_by.lock().is_empty() {
            files.match_sought.notified().await;
        }
        sleep(EVERY).await;
        let each = async |id| match look(&files, id).await {
            Found::Match(holders) => drop(files.matched_by.lock().insert(id, holders)),
            Found::NothingToKeep => drop(files.matched_by.lock().remove(&id)),
            Found::NoMatchYet => {}
        };
        stream::iter(unmatched(&files)).for_each_concurrent(AT_ONCE, each).await;
    }
}

enum Found {
    Match(Vec<Incarnation>),
    NoMatchYet,
    NothingToKeep,
}

async fn look(files: &Arc<Files>, id: GenId) -> Found {
    let Some(ours) = answer(files, id, 0, 0).await.remains().filter(|it| it.extent_bytes > 0)
    else {
        return Found::NothingToKeep;
    };
    let (mut listed, copies) = match files.host.catalog.locate(id).await {
        Some(found) if matches!(found.state, State::Failed(_)) => {
            (found.holders, found.shape.copies)
        }
        Some(found) if found.state == State::Growing => return Found::NoMatchYet,
        _ => return Found::NothingToKeep,
    };
    let staying = files.host.members();
    listed.retain(|it| files.host.net.me() != Some(it.node()) && staying.contains(it));
    let is_short = !copies.are_met_by(1 + listed.len());
    let apart = files.host.second_holders();
    let (far, near): (Vec<_>, Vec<_>) = listed.into_iter().partition(|it| apart.contains(it));
    let (mut matches, mut behind) = (Vec::new(), Vec::new());
    for holders in [far, near] {
        let replies = join_all(holders.iter().map(|it| ask(files, it.node(), id, 0, 0))).await;
        let is_any_silent = replies.iter().any(|reply| matches!(reply, Reply::Silent));
        for (holder, reply) in holders.into_iter().zip(replies) {
            let is_as_good = reply.remains().is_some_and(|it| it.worth() >= ours.worth());
            if is_as_good { &mut matches } else { &mut behind }.push(holder);
            if copies.are_met_by(1 + matches.len()) {
                return Found::Match(matches);
            }
        }
        // The shard strikes a holder that stays silent.
        if is_any_silent {
            return Found::NoMatchYet;
        } else if matches.is_empty() {
            break;
        }
    }
    // The shard finds another holder for remains that have too few.
    if is_short && behind.is_empty() || pass_on(files, id, &ours, &behind, &matches).await {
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
