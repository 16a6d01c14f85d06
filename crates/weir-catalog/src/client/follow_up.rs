//! Requests that take more than one step: a rename between two shards, and a question about a file that has
//! been renamed out of the shard that made it.

use super::{Asker, Client, Pending};
use crate::{Answer, GroupId, Outcome, Query, Refusal, Request, RequestId, ShardOp};

/// A file's forwards never lead in a circle, but it may be renamed while they are followed.
const MAX_HOPS: u32 = 256;

/// What was first asked.
pub struct Origin {
    id: RequestId,
    request: Request,
    hops: u32,
}

impl Client {
    /// Makes the request that `answer` calls for. If there is none, gives back what was first asked,
    /// with its id.
    pub fn follow_up(
        &mut self,
        id: RequestId,
        pending: Pending,
        answer: &Answer,
    ) -> Option<(RequestId, Asker, Request)> {
        let Pending { asker, request, origin, .. } = pending;
        tracing::trace!(?asker, ?request, "answered");
        let mut origin = match origin {
            Some(origin) => origin,
            None if !calls_for_more(answer) => return Some((id, asker, request)),
            None => Box::new(Origin { id, request: request.clone(), hops: 0 }),
        };
        origin.hops += 1;
        let (group, next) = match (answer, request) {
            (Ok(Outcome::Leaving(transfer)), _) => {
                let arrive = Request::Shard(transfer.to, ShardOp::Arrive(transfer.clone()));
                (arrive.group(), arrive)
            }
            (Ok(Outcome::Arrived(answer)), Request::Shard(_, ShardOp::Arrive(transfer))) => {
                let see_off = ShardOp::SeeOff { id: transfer.id, answer: answer.clone() };
                (GroupId::Shard(transfer.from), Request::Shard(transfer.from, see_off))
            }
            (&Ok(Outcome::Replaced(is_replaced)), Request::Query(Query::Replaced(it))) => {
                let end = ShardOp::EndReplacing { dir: it.dir, by: it.by, is_replaced };
                (GroupId::Shard(it.dir.shard()), Request::Shard(it.dir.shard(), end))
            }
            (Err(Refusal::Elsewhere(shard)), request) if origin.hops < MAX_HOPS => {
                (GroupId::Shard(*shard), request)
            }
            (Err(Refusal::Leaving | Refusal::Granted(_)), _)
                if !matches!(asker, Asker::Transfer(..)) =>
            {
                origin.hops = 0;
                (origin.request.group(), origin.request.clone())
            }

            _ => return Some((origin.id, asker, origin.request)),
        };
        let is_deferred = origin.hops == 0;
        if asker != Asker::Shell {
            self.asking.insert(asker);
        }
        let pending = Pending { origin: Some(origin), is_deferred, ..Pending::new(asker, next) };
        self.enqueue(group, pending);
        None
    }
}

fn calls_for_more(answer: &Answer) -> bool {
    matches!(
        answer,
        Ok(Outcome::Leaving(_) | Outcome::Arrived(_) | Outcome::Replaced(_))
            | Err(Refusal::Elsewhere(_) | Refusal::Leaving | Refusal::Granted(_))
    )
}

impl Pending {
    /// The id that its asker knows it by.
    pub fn known_as(&self, id: RequestId) -> RequestId {
        self.origin.as_ref().map_or(id, |origin| origin.id)
    }
}
