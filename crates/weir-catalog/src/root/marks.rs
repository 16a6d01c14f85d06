//! What tasks that have succeeded have read through, until their shards have been told.
//!
//! A task's node tells them once the success is logged. If it dies between the two, nobody would run
//! the task again, and its `until-read` inputs would stay for ever. So the root's leader tells them.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::client::{Asker, Client};
use crate::{GenId, Request, Roster, ShardId, ShardOp, TaskId};

/// With each task's [`Launch::reader`](crate::Launch::reader).
#[derive(Default, Serialize, Deserialize)]
pub struct Marks(BTreeMap<TaskId, (Arc<str>, ByShard)>);

type ByShard = BTreeMap<ShardId, Vec<GenId>>;

impl Marks {
    pub fn add(&mut self, task: TaskId, step: Arc<str>, read: Vec<GenId>) {
        for id in read {
            let (_, shards) = self.0.entry(task).or_insert_with(|| (step.clone(), ByShard::new()));
            shards.entry(id.shard()).or_default().push(id);
        }
    }

    /// Whether a shard may have yet to hear what this reader has read.
    pub fn has(&self, reader: &str) -> bool {
        self.0.values().any(|(other, _)| **other == *reader)
    }

    /// See [`RootOp::Marked`](crate::RootOp::Marked).
    pub fn done(&mut self, task: TaskId, shard: Option<ShardId>, moved: Vec<(GenId, ShardId)>) {
        let Some((_, shards)) = self.0.get_mut(&task) else { return };
        shards.retain(|&other, _| shard.is_some_and(|shard| shard != other));
        moved.into_iter().for_each(|(id, shard)| shards.entry(shard).or_default().push(id));
        if shards.is_empty() {
            self.0.remove(&task);
        }
    }

    /// Tells one more shard for each task whose node is retired.
    pub fn finish(&self, roster: &Roster, client: &mut Client) {
        for (&task, (step, shards)) in &self.0 {
            if let Some((&shard, read)) = shards.first_key_value()
                && roster.is_retired(task.node)
                && !client.is_asking(Asker::Marks(task))
            {
                let mark = ShardOp::MarkRead { generations: read.clone(), step: step.clone() };
                client.ask_unless_asking(Asker::Marks(task), Request::Shard(shard, mark));
            }
        }
    }
}
