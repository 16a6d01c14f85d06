//! Whether a writer's failed task may have had more for a folder, or was at work on another scan.

use std::collections::BTreeSet;

use weir_core::{
    DirId, DirView, FailedTask, Kind, Name, Outcome, Prospect, Query, Request, StepState, Topic,
};
use weir_node::Node;
use weir_node::awaiting::{Walk, walk, writer_of};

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
    /// numbered `since` count only if they wrote in it, or the step has no other such folder.
    pub async fn has_lost_a_task(&self, since: u64) -> bool {
        self.node.sync(Topic::Roster).await;
        if self.node.roster(|all| all.step(self.step)) != StepState::Troubled {
            return false;
        }
        let (here, pipeline) = (self.writers(self.dir, false).await, self.node.pipeline());
        for FailedTask { number, prospect, .. } in self.failed_tasks().await {
            let is_last = here.last().is_none_or(|&last| last < number);
            let counts = match prospect {
                Prospect::WrittenOff => false,
                _ if number > since => true,
                Prospect::MaybeRetried => false,
                Prospect::Awaited => {
                    here.contains(&number)
                        || is_last && pipeline.is_only_folder(self.step, self.path)
                }
            };
            if counts && !self.was_elsewhere(number).await {
                return true;
            }
        }
        false
    }

    /// Whether a task that has written in it awaits its retry.
    pub async fn has_lost_a_writer(&self, is_reader: impl Fn(&str) -> bool) -> bool {
        let here = self.writers(self.dir, false).await;
        self.failed_tasks().await.iter().any(|task| {
            task.prospect == Prospect::Awaited
                && here.contains(&task.number)
                && !is_reader(&task.step)
        })
    }

    /// Whether this attempt started after all that wrote in it, and has gone on to a later folder beside
    /// it, where none of those wrote.
    pub async fn was_elsewhere(&self, number: u64) -> bool {
        let (here, parent) = (self.writers(self.dir, true).await, Name::from(self.path.split().0));
        if self.path.is_empty() || here.last().is_none_or(|&last| last >= number) {
            return false;
        }
        let Ok(Walk::Found(place, _)) = walk(self.node, self.path, true).await else {
            return false;
        };
        let pipeline = self.node.pipeline();
        let is_alike = |name: &Name| {
            (name.len(), &name[..]) > (place.name.len(), &place.name[..])
                && pipeline.are_alike(self.step, self.path, &parent.join(name))
        };
        let subdirs = |view: &DirView| {
            Vec::from_iter(view.entries().filter_map(|(name, entry)| match entry.kind {
                Kind::Dir(dir) if is_alike(&name) => Some((entry.inode, dir)),
                _ => None,
            }))
        };
        let mut siblings = self.node.look(place.dir, subdirs).await;
        siblings.sort_unstable();
        for (_, dir) in siblings.into_iter().rev().take(MOST_SIBLINGS) {
            let there = self.writers(dir, true).await;
            if there.contains(&number) {
                return there.is_disjoint(&here);
            }
        }
        false
    }

    /// The attempts that have files in `dir`, `and_maker` the one of the step that made it.
    async fn writers(&self, dir: DirId, and_maker: bool) -> BTreeSet<u64> {
        self.node.sync(Topic::Dir(dir)).await;
        let look = |view: &DirView| {
            let maker = view.info().last_maker().filter(|it| and_maker && it.is_of(self.step));
            let files = view.entries().filter_map(|(_, entry)| writer_of(&entry));
            files.chain(maker.map(|maker| maker.number)).collect()
        };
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
