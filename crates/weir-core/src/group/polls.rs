//! The questions about queues and splits that a leader keeps waiting until it has news for them.

use std::time::Duration;

use super::machine::State;
use crate::{Answer, NodeId, Query, QueueQuery, Refusal, RequestId};
use weir_proto::outbox::Outbox;

/// A question is answered after this long even with no news, since its asker may have gone.
const LONGEST_POLL: Duration = Duration::from_secs(3);
/// Whoever waits for a task has other things to look at too.
const LONGEST_FOR_A_TASK: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Polls {
    waiting: Vec<(NodeId, RequestId, Query, Duration)>,
    /// So many of them had no news, at this version of the group and this time.
    checked: (usize, u64, Duration),
}

impl Polls {
    pub fn add(&mut self, node: NodeId, id: RequestId, query: Query, out: &Outbox) {
        let is_for_a_task = matches!(query, Query::Queue(QueueQuery::Ended(_)));
        let limit = if is_for_a_task { LONGEST_FOR_A_TASK } else { LONGEST_POLL };
        self.waiting.push((node, id, query, out.now + limit));
    }

    pub fn take_due(
        &mut self,
        state: &State,
        version: u64,
        out: &Outbox,
    ) -> Vec<(NodeId, RequestId, Answer)> {
        let (count, last_version, at) = &mut self.checked;
        if std::mem::replace(last_version, version) != version || out.every(crate::TICK, at) {
            *count = 0;
        }
        let due = self.waiting.extract_if(*count.., |(_, _, query, until)| {
            out.now >= *until || has_news(state, query)
        });
        let due = due.map(|(node, id, query, _)| (node, id, answer(state, &query))).collect();
        *count = self.waiting.len();
        due
    }
}

fn has_news(state: &State, query: &Query) -> bool {
    match (state, query) {
        (State::Root(root), Query::Queue(query)) => root.has_news(query),
        (State::Shard(shard), Query::Split(id, _)) => shard.is_split(id),
        _ => true,
    }
}

fn answer(state: &State, query: &Query) -> Answer {
    match (state, query) {
        (State::Root(root), Query::Queue(query)) => root.answer_queue(query),
        (State::Shard(shard), Query::Split(id, query)) => shard.answer_split(id, *query),
        _ => Err(Refusal::NotFound),
    }
}
