//! Getting a whole copy of a committed generation, by having one of its holders push it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_core::{GenId, Incarnation, Sum};

use crate::ReadError;
use crate::engine::Engine;
use crate::file::{File, State};
use crate::link::{Binding, Link};
use crate::push::{Check, Push};
use crate::wire::{Keep, Message, ToFetcher, ToServer};

/// A repair takes a permit for each MiB, up to half of them. So two large files move at a
/// time each way, which leaves writers most of the network, or enough small ones to hide the round trips.
pub const PERMITS: u32 = 16;
/// A repair that gets nowhere for this long, such as for want of room, is given up.
const STALL_LIMIT: Duration = Duration::from_secs(10);

pub struct Repair {
    link: Binding,
    sum: Sum,
    outcome: Option<Result<(), ReadError>>,
}

impl State {
    pub fn expects_repair(&self, link: &Link) -> bool {
        self.repair.as_ref().is_some_and(|repair| repair.link.is(link))
    }

    pub fn repair_refused(&mut self, link: &Link, damaged: bool) {
        if let Some(repair) = self.repair.as_mut().filter(|repair| repair.link.is(link)) {
            let error = if damaged { ReadError::Damaged } else { ReadError::Lost };
            repair.outcome.get_or_insert(Err(error));
        }
    }

    /// Success is noted at once, as the copy may be discarded before the repair's task next runs.
    pub fn tend_repair(&mut self) {
        let kept = self.kept_sum();
        if let Some(repair) = self.repair.as_mut().filter(|repair| kept == Some(repair.sum)) {
            repair.outcome = Some(Ok(()));
        }
    }
}

fn weight(sum: Sum) -> u32 {
    (sum.bytes >> 20).clamp(1, u64::from(PERMITS / 2)) as u32
}

/// The holder's end. It has its own limit, since many nodes may want copies from one writer's node.
pub fn send_copy(file: &Arc<File>, link: &Arc<Link>, to: Incarnation, sum: Sum) {
    let (engine, id, link) = (file.engine.clone(), file.id, link.clone());
    file.engine.spawn(async move {
        let permits = engine.repairs_out.clone().acquire_many_owned(weight(sum)).await.ok();
        engine.update(id, |state, file| {
            let Some(copy) = state.copy.as_ref().filter(|copy| copy.sum() == Some(sum)) else {
                return link.send(&Message::ToFetcher(id, ToFetcher::Absent { damaged: false }));
            };
            let expected_bytes = copy.blob.prefix();
            let keep = Keep { to, rank: None, streamed: true, expected_bytes, resumes: None };
            let mut push = Push::start(file, &link, copy.blob.clone(), keep);
            push.want(Check { version: 0, len: sum.bytes, sum: Some(sum) });
            push.permits = permits;
            state.pushes.push(push);
        });
    });
}

pub async fn fetch_copy(
    engine: &Arc<Engine>,
    id: GenId,
    sum: Sum,
    mut from: Vec<Incarnation>,
) -> Result<(), ReadError> {
    let _permits = engine.repairs_in.acquire_many(weight(sum)).await;
    if engine.file(id).is_some_and(|file| file.lock().kept_sum() == Some(sum)) {
        engine.catalog.holding(id, Some(sum));
        return Ok(());
    }
    from.retain(|holder| Some(holder.node()) != engine.net.me());
    from.sort_by_key(|holder| engine.links.is_suspect(holder.node()));
    let mut result = Err(ReadError::Lost);
    for holder in from {
        if result.is_err() && !engine.catalog.is_retired(holder) {
            result = fetch_from(engine, id, sum, holder).await;
        }
    }
    result
}

async fn fetch_from(
    engine: &Arc<Engine>,
    id: GenId,
    sum: Sum,
    holder: Incarnation,
) -> Result<(), ReadError> {
    let to = engine.catalog.me().ok_or(ReadError::Lost)?;
    let started = engine.update(id, |state, file| {
        if state.repair.is_some() {
            return None;
        }
        if state.kept_sum().is_some_and(|kept| kept != sum) {
            state.drop_copy(file);
        }
        let link = engine.link_to(holder.node()).bind(id);
        link.send(&Message::ToServer(id, ToServer::Repair { to, sum }));
        state.repair = Some(Box::new(Repair { link, sum, outcome: None }));
        Some(Attempt(file.clone()))
    });
    let attempt = started.ok_or(ReadError::Lost)?;
    let outcome = |state: &mut State| match state.repair.as_deref() {
        Some(Repair { link, outcome: None, .. }) if !link.is_dead() => None,
        repair => Some(repair.and_then(|r| r.outcome.clone()).unwrap_or(Err(ReadError::Lost))),
    };
    let mut had_bytes = None;
    loop {
        if let Ok(result) = timeout(STALL_LIMIT, attempt.0.wait(outcome)).await {
            return result;
        }
        // Until it starts it is in the holder's queue, which moves while the link lives.
        let has_bytes =
            attempt.0.lock().keeping().filter(|kept| kept.0.is_repair).map(|kept| kept.1.len());
        if has_bytes.is_some() && std::mem::replace(&mut had_bytes, has_bytes) == has_bytes {
            return Err(ReadError::Lost);
        }
    }
}

/// Clears away an unfinished copy, however the attempt ends.
struct Attempt(Arc<File>);

impl Drop for Attempt {
    fn drop(&mut self) {
        let file = &self.0;
        file.update(|state| {
            state.repair = None;
            if state.keeping().is_some_and(|(keeping, _)| keeping.is_repair) {
                state.discard(file);
            }
        });
    }
}
