//! From [`Level::BATCHES`](crate::Level::BATCHES) on, the requests that leave for one group in one poll share a message, and so
//! do the replies for one node.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Ask, Body, Message, ToLeader};
use crate::{Effect, GroupId, Incarnation, Request, RequestId};

/// The fields are as in [`Ask`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Asks {
    pub group: GroupId,
    sender: Option<Incarnation>,
    oldest: RequestId,
    at_ns: i64,
    /// Each id counts from `oldest`.
    requests: Vec<(u64, Request)>,
}

impl Asks {
    pub fn into_bodies(self) -> impl Iterator<Item = Body> {
        let Self { group, sender, oldest, at_ns, requests } = self;
        requests.into_iter().map(move |(offset, request)| {
            let id = RequestId(oldest.0.wrapping_add(offset));
            Body::Leader(group, ToLeader::Ask(Ask { id, sender, oldest, request, at_ns }.into()))
        })
    }
}

/// Each batch takes the place of its first message.
pub fn gather(effects: Vec<Effect>) -> Vec<Effect> {
    let (mut gathered, mut places) = (Vec::with_capacity(effects.len()), BTreeMap::new());
    for effect in effects {
        let (to, kind, batch) = match effect {
            Effect::Send { to, message: Message(Body::Leader(group, ToLeader::Ask(ask)), _) } => {
                let Ask { id, sender, oldest, request, at_ns } = *ask;
                let requests = vec![(id.0.wrapping_sub(oldest.0), request)];
                let asks = Asks { group, sender, oldest, at_ns, requests };
                (to, Some((group, sender, oldest, at_ns)), Body::Asks(asks.into()))
            }
            Effect::Send { to, message: Message(Body::Reply(reply), _) } => {
                (to, None, Body::Replies(vec![*reply]))
            }
            other => {
                gathered.push(other);
                continue;
            }
        };
        let place = *places.entry((to, kind)).or_insert(gathered.len());
        let first = match gathered.get_mut(place) {
            Some(Effect::Send { message, .. }) => Some(&mut message.0),
            _ => None,
        };
        match (first, batch) {
            (Some(Body::Asks(all)), Body::Asks(more)) => all.requests.extend(more.requests),
            (Some(Body::Replies(all)), Body::Replies(more)) => all.extend(more),
            (_, batch) => gathered.push(Effect::Send { to, message: batch.into() }),
        }
    }
    gathered
}
