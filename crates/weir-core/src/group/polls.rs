//! The questions about queues that the root's leader keeps waiting until it has news for them.

use std::time::Duration;

use crate::outbox::Outbox;
use crate::root::Root;
use crate::{Answer, NodeId, QueueQuery, RequestId};

/// A question is answered after this long even with no news, since its asker may have gone.
const LONGEST_POLL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Polls(Vec<(NodeId, RequestId, QueueQuery, Duration)>);

impl Polls {
    pub fn add(&mut self, node: NodeId, id: RequestId, query: QueueQuery, out: &Outbox) {
        self.0.push((node, id, query, out.now + LONGEST_POLL));
    }

    pub fn take_due(&mut self, root: &Root, out: &Outbox) -> Vec<(NodeId, RequestId, Answer)> {
        let due =
            self.0.extract_if(.., |(_, _, query, until)| out.now >= *until || root.has_news(query));
        due.map(|(node, id, query, _)| (node, id, root.answer_queue(&query))).collect()
    }
}
