//! The creates that this node has answered under a grant, and that the log has yet to answer.
//!
//! What the node asks later waits for them. So the log never shows an effect of a program without the
//! files that it had made before, and no shard is asked about a file that it has not heard of.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Asker, Client, Pending};
use crate::{Create, GroupId, Query, Request, RequestId, RootOp, ShardOp};

/// It bounds the memory that they take while the log is away, and how far a full catalog can be overfilled.
const MOST_UNLOGGED: usize = 1024;

/// While several are unlogged, creates and commits leave this often, and share packets and log entries.
/// A program that waits for each of its files has only one, and so is not slowed.
pub(super) const BATCH_FOR: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Unlogged(BTreeMap<GroupId, BTreeSet<RequestId>>);

impl Unlogged {
    /// False if `id` is none of them.
    pub fn remove(&mut self, id: RequestId) -> bool {
        let was_one = self.0.values_mut().any(|ids| ids.remove(&id));
        self.0.retain(|_, ids| !ids.is_empty());
        was_one
    }

    pub(super) fn has_several(&self, group: GroupId) -> bool {
        self.0.get(&group).is_some_and(|ids| ids.len() > 1)
    }

    pub(super) fn holds_back(&self, group: GroupId, id: RequestId, pending: &Pending) -> bool {
        let has_earlier = |ids: &BTreeSet<RequestId>| ids.first().is_some_and(|&first| first < id);
        match (pending.asker, &pending.request) {
            _ if self.0.get(&group).is_some_and(|ids| ids.contains(&id)) => false,
            // An operator must be able to look and steer while a shard is down.
            (_, Request::Query(Query::Stats(_))) => false,
            (Asker::Shell, Request::Root(RootOp::EndTask { .. } | RootOp::Settle { .. })) => {
                self.0.values().any(has_earlier)
            }
            (Asker::Shell, _) if group != GroupId::Root => self.0.values().any(has_earlier),
            _ => self.0.get(&group).is_some_and(has_earlier),
        }
    }
}

impl Client {
    /// Whether all that is unsent are such creates, and commits, which do not hold a task's calls up.
    pub(super) fn can_wait(&self) -> bool {
        self.unsent.iter().all(|(group, ids)| {
            let (unlogged, pending) = (self.unlogged.0.get(group), self.pending.get(group));
            let is_commit =
                |it: &Pending| matches!(it.request, Request::Shard(_, ShardOp::Commit { .. }));
            ids.iter().all(|id| {
                unlogged.is_some_and(|all| all.contains(id))
                    || pending.and_then(|all| all.get(id)).is_none_or(is_commit)
            })
        })
    }

    /// Asks for a create that is to be answered at once, unless too many are or its name may be about to be taken.
    pub fn ask_unlogged(&mut self, create: &Create) -> Option<RequestId> {
        let group = GroupId::Shard(create.dir.shard());
        let takes_name = |pending: &Pending| {
            let name = Some((create.dir, &create.name));
            matches!(&pending.request, Request::Shard(_, op) if op.new_name() == name)
        };
        if self.unlogged.0.values().map(BTreeSet::len).sum::<usize>() >= MOST_UNLOGGED
            || self.pending.get(&group).is_some_and(|all| all.values().any(takes_name))
        {
            return None;
        }
        let request = Request::Shard(create.dir.shard(), ShardOp::Create(create.clone()));
        let id = self.ask(Asker::Shell, request);
        self.unlogged.0.entry(group).or_default().insert(id);
        Some(id)
    }
}
