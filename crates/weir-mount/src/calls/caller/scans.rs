//! Whether a writer's failed task may have had more for a folder.

use std::collections::BTreeSet;

use weir_core::{
    DirId, DirView, FailedTask, Kind, Name, Outcome, Prospect, Query, Request, StepState, Topic,
};
use weir_node::Node;
use weir_node::awaiting::{Walk, walk, writer_of};
use weir_rules::FileRule;

/// Of the folders beside it, the newest this many are looked at.
const MOST_SIBLINGS: usize = 256;

/// A folder that `step` fills, or any step if that is empty.
pub(super) struct Scan<'a> {
    pub node: &'a Node,
    pub dir: DirId,
    pub path: &'a Name,
    pub step: &'a str,
}

impl Scan<'_> {
    /// Whether a task that no retry has replaced may have left it short. Those from before the attempt
    /// numbered `since` count only if they wrote in it or in a scan with its writers, or the step has no
    /// other such folder.
    pub async fn has_lost_a_task(&self, since: u64) -> bool {
        self.node.sync(Topic::Roster).await;
        if self.node.roster(|all| all.step(self.step)) != StepState::Troubled {
            return false;
        }
        let (here, pipeline) = (self.writers(self.dir).await, self.node.pipeline());
        for FailedTask { number, prospect, .. } in self.failed_tasks().await {
            let is_last = here.last().is_none_or(|&last| last < number);
            let counts = match prospect {
                Prospect::WrittenOff => false,
                _ if number > since => true,
                Prospect::MaybeRetried => false,
                // In a loop it may have failed for want of this very reader's output.
                Prospect::Awaited if pipeline.leads_to(self.step, self.step) => {
                    here.contains(&number)
                }
                Prospect::Awaited => {
                    here.contains(&number)
                        || is_last && pipeline.is_only_folder(self.step, self.path)
                        || self.has_worked_with(number, &here).await
                }
            };
            if counts {
                return true;
            }
        }
        false
    }

    /// Whether a task that has written in it under `rule`, and is no reader or a step after one, awaits its retry.
    pub async fn has_lost_a_writer(&self, rule: &FileRule) -> bool {
        let pipeline = self.node.pipeline();
        let is_input = |name: &Name| pipeline.file_rule(&self.path.join(name)) == Some(rule);
        let look = |view: &DirView| {
            let inputs = view.entries().filter(|(name, _)| is_input(name));
            BTreeSet::from_iter(inputs.filter_map(|(_, entry)| writer_of(&entry)))
        };
        self.node.sync(Topic::Dir(self.dir)).await;
        let here = self.node.look(self.dir, look).await;
        let is_later = |step: &str| rule.readers.iter().any(|it| pipeline.leads_to(it, step));
        self.failed_tasks().await.iter().any(|task| {
            task.prospect == Prospect::Awaited
                && here.contains(&task.number)
                && !rule.is_reader(&task.step)
                && !is_later(&task.step)
        })
    }

    /// Whether this attempt has written in a folder beside it, where one of those `here` wrote too.
    async fn has_worked_with(&self, number: u64, here: &BTreeSet<u64>) -> bool {
        let parent = Name::from(self.path.split().0);
        if self.path.is_empty() {
            return false;
        }
        let Ok(Walk::Found(place, _)) = walk(self.node, self.path, true).await else {
            return false;
        };
        let pipeline = self.node.pipeline();
        let is_alike = |name: &Name| pipeline.are_alike(self.step, self.path, &parent.join(name));
        let subdirs = |view: &DirView| {
            Vec::from_iter(view.entries().filter_map(|(name, entry)| match entry.kind {
                Kind::Dir(dir) if is_alike(&name) => Some((entry.inode, dir)),
                _ => None,
            }))
        };
        let mut siblings = self.node.look(place.dir, subdirs).await;
        siblings.sort_unstable();
        for (_, dir) in siblings.into_iter().rev().take(MOST_SIBLINGS) {
            let there = self.writers(dir).await;
            if there.contains(&number) {
                return !there.is_disjoint(here);
            }
        }
        false
    }

    /// The attempts that have files in `dir`.
    async fn writers(&self, dir: DirId) -> BTreeSet<u64> {
        self.node.sync(Topic::Dir(dir)).await;
        let look = |view: &DirView| view.entries().filter_map(|(_, it)| writer_of(&it)).collect();
        self.node.look(dir, look).await
    }

    async fn failed_tasks(&self) -> Vec<FailedTask> {
        let (mut own, mut after) = (Vec::new(), 0);
        while let Ok(Outcome::FailedTasks(page)) =
            self.node.call(Request::Query(Query::FailedTasks { after })).await
            && let Some(last) = page.last()
        {
            after = last.number;
            own.extend(
                page.into_iter().filter(|task| self.step.is_empty() || *task.step == *self.step),
            );
        }
        own
    }
}
