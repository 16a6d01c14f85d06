//! Why writers are stalled or bytes do not come, and what will let them go on.

use std::collections::BTreeMap;

use weir_core::NodeId;
use weir_rules::{Keep, Pipeline};

use super::{Survey, Usage, Vitals, Wanted};
use crate::text;

impl Survey {
    /// A sentence for each cause, after the nodes that it holds up.
    pub fn stalls(&self) -> Vec<String> {
        let mut causes = BTreeMap::<String, Vec<&String>>::new();
        for (node, vitals) in self.answering() {
            let writers = self.writers_cause(vitals).or_else(|| self.commits_cause(vitals));
            let all = [writers, self.readers_cause(vitals), self.repairs_cause(vitals)];
            for cause in all.into_iter().flatten() {
                causes.entry(cause).or_default().push(&node.name);
            }
        }
        causes
            .into_iter()
            .map(|(cause, nodes)| format!("{}: {cause}", text::some_of(nodes)))
            .collect()
    }

    fn names(&self, nodes: &[NodeId]) -> String {
        let specs = self.nodes.iter().map(|node| &node.spec);
        text::some_of(specs.filter(|spec| nodes.contains(&spec.id)).map(|spec| &spec.name))
    }

    fn readers_cause(&self, vitals: &Vitals) -> Option<String> {
        let is_held_up =
            vitals.waits.iter().any(|it| it.wanted == Wanted::Bytes && it.lasted.as_secs() > 0);
        (is_held_up && !vitals.unreachable.is_empty()).then(|| {
            let nodes = self.names(&vitals.unreachable);
            format!("cannot reach {nodes}, so readers get bytes from there only if another node can relay them")
        })
    }

    fn commits_cause(&self, vitals: &Vitals) -> Option<String> {
        vitals.second_lacks_room.then(|| {
            let way_out = self.way_out(vitals);
            format!("closed files cannot commit until another node has room for a copy. {way_out}")
        })
    }

    fn repairs_cause(&self, vitals: &Vitals) -> Option<String> {
        let is_short = self.overview.as_ref().is_some_and(|it| it.files().under_replicated > 0);
        (is_short && vitals.repair_lacks_room).then(|| {
            "no room to replace lost copies; delete files, or add a node with `weir add`".into()
        })
    }

    fn writers_cause(&self, vitals: &Vitals) -> Option<String> {
        let awaits_copy =
            !vitals.is_full && vitals.waits.iter().any(|it| it.wanted == Wanted::SecondCopy);
        let cause = if vitals.usage.stalled_writers == 0 {
            return None;
        } else if vitals.usage.disk_bound {
            "while memory is spilled, and go at the disk's speed".into()
        } else if awaits_copy && !vitals.unreachable.is_empty() {
            let nodes = self.names(&vitals.unreachable);
            format!(
                "for a second copy: {nodes} cannot be reached, and no other node has taken it yet"
            )
        } else if awaits_copy
            && !vitals.second_lacks_room
            && !self.answering().any(|(_, other)| is_filling(&other.usage))
        {
            let slow = self.names(&vitals.slow);
            let what = if slow.is_empty() { "the network or the other nodes" } else { &slow };
            format!("for a second copy, which is slow to arrive; look at the load on {what}")
        } else {
            format!(
                "for room for two copies. {}{}",
                self.way_out(vitals),
                self.room_elsewhere(vitals)
            )
        };
        Some(format!("writers are stalled {cause}"))
    }

    fn way_out(&self, vitals: &Vitals) -> String {
        if self.overflow.is_some() {
            return "They go on as fast as the overflow takes files".into();
        }
        let frees = |pipeline: &&Pipeline| {
            pipeline.files.iter().any(|rule| rule.keep != Keep::UntilDeleted)
        };
        let overview = self.overview.as_ref();
        let Some(pipeline) = overview.map(|it| &*it.rules.pipeline).filter(frees) else {
            return "No rule frees any file, so once memory and spill are full nothing will make room \
                    until files are deleted, `weir apply` adds a `keep` rule, or `weir add` adds a node"
                .into();
        };
        let rank = weir_node::ranking(pipeline);
        let last_rank = pipeline.step_names().into_iter().map(&rank).max().filter(|&last| last > 0);
        let stalled = vitals.waits.iter().filter(|wait| wait.wanted == Wanted::Room);
        let last_step =
            stalled.filter_map(|wait| wait.step.as_deref()).find(|&it| Some(rank(it)) == last_rank);
        if overview.is_some_and(|it| it.is_complete() && it.files().committed_bytes < 1 << 20) {
            "What fills the cluster is still growing or has failed, so no rule can free it: stop a writer and \
             delete its file, or add a node with `weir add`. A task that writes more than fits needs \
             `commit = \"close\"`, since by default its files grow until it exits"
                .into()
        } else if let Some(step) = last_step {
            format!(
                "Step {} is stalled too, and no later step can make room for it: delete files, add a node with \
                 `weir add`, or name it as the `writer` of its files, which leaves it more",
                text::safe(step)
            )
        } else {
            "They go on once `keep` rules free files, files are deleted, or `weir add` adds a node"
                .into()
        }
    }

    fn room_elsewhere(&self, vitals: &Vitals) -> String {
        let roomy =
            self.answering().filter(|(_, other)| vitals.is_full && !is_filling(&other.usage));
        match text::some_of(roomy.map(|(node, _)| &node.name)) {
            nodes if nodes.is_empty() => nodes,
            nodes => {
                format!(
                    ". A growing file stays on its writer's node; writers on {nodes} would find room"
                )
            }
        }
    }
}

/// Whether it is a third full. The smallest share, less the memory for reads, is more than that.
fn is_filling(usage: &Usage) -> bool {
    let used_bytes = usage.kept_memory_bytes + usage.spill_bytes;
    used_bytes * 3 > usage.memory_limit_bytes + usage.spill_limit_bytes
}
