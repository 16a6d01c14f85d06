//! This node's part in finding deadlocks through room.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use weir_core::{GenId, NodeId};
use weir_node::awaiting::Source;
use weir_rules::{Inflow, Keep};
use weir_tasks::{Binding, Standstill, StepWait, Stuck, TaskWaits, bound};

use super::Mount;
use crate::growing::room::HOPE_FOR;
use crate::tasks::task::TaskState;
use crate::waits::waiters::{Awaited, Waiter};

/// A shorter wait is no sign of anything.
const LEAST_WAIT: Duration = Duration::from_secs(3);
const WRITES_TOLD: usize = 4096;
/// Writes stall a little short of their share.
const SLACK_BYTES: u64 = 2 << 20;
const CAUSE: &str = "what fills its node is still growing, or is being read by a task that waits for it, \
    so no rule can free it. A task that writes more than fits needs `commit = \"close\"`, and one that \
    reads more needs `keep = { until = … }`, since by default both wait for its exit";

impl Mount {
    /// For how long writes have been stalled here with no room gained or lost.
    pub fn stood_still_for(&self) -> Duration {
        self.refusals.stood_still_for()
    }

    pub fn bindings(&self) -> Vec<Binding> {
        let (fs, _runtime) = (&self.fs, self.fs.runtime.enter());
        let mut tasks = BTreeMap::<u64, (Arc<TaskState>, Binding)>::new();
        let is_for_file = |waiter: &Waiter| {
            matches!(waiter.awaited, Awaited::Bytes | Awaited::Commit | Awaited::Size)
                && waiter.since.elapsed() >= LEAST_WAIT
        };
        let waits = fs.waiters.waiting.iter().filter(|it| is_for_file(it));
        for (tid, path) in Vec::from_iter(waits.map(|it| (it.tid, it.path.clone()))) {
            let task = fs.callers.process(tid).task.clone();
            tasks.entry(task.key).or_insert((task, Binding::default())).1.awaits.push(path);
        }
        let stalled =
            fs.node.stalled_for_room().into_iter().filter_map(|id| fs.growing_files.get(id));
        for growing in stalled.filter(|_| self.stood_still_for() >= LEAST_WAIT) {
            let Some(task) = growing.first_task() else { continue };
            let (_, binding) = tasks.entry(task.key).or_insert((task, Binding::default()));
            binding.is_stalled = true;
            binding.writes.push(growing.named.path());
            binding.keeps.push(growing.id);
        }
        let is_for_second = |it: &Waiter| it.awaited == Awaited::SecondCopy;
        let syncing = fs.waiters.waiting.iter().filter(|it| is_for_second(it));
        let syncing = HashSet::<_>::from_iter(syncing.map(|it| it.path.clone()));
        for growing in
            self.refusals.unplaced().into_iter().filter_map(|id| fs.growing_files.get(id))
        {
            let Some(task) = growing.first_task() else { continue };
            if growing.is_decided() || syncing.contains(&growing.named.path()) {
                let (_, binding) = tasks.entry(task.key).or_insert((task, Binding::default()));
                binding.lacks_second = true;
                binding.keeps.push(growing.id);
            }
        }
        let describe = |(task, mut binding): (Arc<TaskState>, Binding)| {
            let awake = task.growing_files(usize::MAX).into_iter();
            for growing in awake.filter_map(|id| fs.growing_files.get(id)) {
                let needs_task = growing.is_open() || !growing.commits_on_a_close();
                let is_kept = if growing.is_decided() { binding.lacks_second } else { needs_task };
                if is_kept {
                    let path = (binding.writes.len() < WRITES_TOLD).then(|| growing.named.path());
                    binding.writes.extend(path);
                    binding.keeps.push(growing.id);
                }
            }
            binding.keeps.extend(task.resting_files().into_iter().chain(task.reads.read_through()));
            binding
        };
        tasks.into_values().map(describe).collect()
    }

    pub fn progress(&self) -> Vec<TaskWaits> {
        let (fs, _runtime) = (&self.fs, self.fs.runtime.enter());
        let new = |task: &TaskState| {
            Some((
                task.key,
                TaskWaits { step: task.step.as_deref()?.into(), ..TaskWaits::default() },
            ))
        };
        let mut tasks =
            BTreeMap::from_iter(fs.callers.tasks.iter().filter_map(|it| new(it.value())));
        let stalled = fs.node.stalled_for_room().into_iter();
        for task in stalled.filter_map(|id| fs.growing_files.get(id)?.first_task()) {
            tasks.entry(task.key).and_modify(|it| it.stalled_for = self.stood_still_for());
        }
        let pipeline = fs.node.pipeline();
        let counts =
            |it: &Waiter| it.awaited == Awaited::Directory || it.since.elapsed() >= LEAST_WAIT;
        let waits = fs.waiters.waiting.iter().filter(|it| counts(it));
        let waits =
            Vec::from_iter(waits.map(|it| (*it.key(), it.tid, it.awaited, it.path.clone())));
        for (request, tid, awaited, path) in waits {
            let task = fs.callers.process(tid).task.clone();
            let Some(TaskWaits { step, waits, .. }) = tasks.get_mut(&task.key) else { continue };
            let is_ruled = pipeline.dir_rule(&path).is_some_and(|rule| rule.is_reader(step));
            let of_inflow = |inflow: Inflow| StepWait {
                needs_all: inflow.needs_whole_step(),
                step: inflow.writer.unwrap_or_default(),
                listing: Some((fs.node.spec().id, request)),
            };
            match awaited {
                Awaited::Directory if !is_ruled => {
                    let mut inflows = pipeline.inflows_to_listing(step, &path);
                    // A name that is spelled out has probably come.
                    if inflows.iter().any(|it| it.only_name.is_none()) {
                        inflows.retain(|it| it.only_name.is_none());
                    }
                    waits.extend(inflows.into_iter().map(of_inflow));
                }
                Awaited::Missing if pipeline.is_only_a_folder(step, &path) => {
                    waits.extend(
                        pipeline.inflows_to_missing(step, &path).into_iter().map(of_inflow),
                    );
                }
                Awaited::Directory
                | Awaited::Missing
                | Awaited::Bytes
                | Awaited::Commit
                | Awaited::Size => {
                    let writers =
                        Source::all(&fs.node, &path).into_iter().filter_map(|it| it.writer);
                    waits.extend(writers.map(|step| StepWait {
                        step,
                        needs_all: false,
                        listing: None,
                    }));
                }
                _ => {}
            }
        }
        tasks.into_values().collect()
    }

    /// The listings whose writers will get no room before they end. It looks so once stalls have lasted
    /// for `least`, if this node is full of the listers' inputs and nobody who frees files is at work.
    /// Any other counts once it has long waited for a stalled writer.
    pub async fn hopeless_listings(
        &self,
        all: &[Standstill],
        least: Duration,
    ) -> HashSet<(NodeId, u64)> {
        let tasks = Vec::from_iter(all.iter().flat_map(|node| &node.progress));
        let listings = Stuck::among(tasks.iter().copied(), HOPE_FOR).listings().into_iter();
        let mut listings = HashSet::from_iter(listings.map(|(_, listing)| listing));
        let (stuck, pipeline) = (Stuck::among(tasks.into_iter(), least), self.fs.node.pipeline());
        let freed_by = |step: &str| {
            let rules = pipeline.files.iter().filter(|rule| rule.keep != Keep::UntilDeleted);
            Vec::from_iter(rules.filter(|rule| rule.is_reader(step)))
        };
        let mut suspects = stuck.listings();
        suspects.retain(|(step, _)| !freed_by(step).is_empty());
        if !suspects.is_empty() && stuck.at_work().all(|step| freed_by(step).is_empty()) {
            let steps = HashSet::<_>::from_iter(suspects.iter().map(|(step, _)| *step));
            let rules = Vec::from_iter(steps.into_iter().flat_map(freed_by));
            let mut kept = bound(all, |_| true);
            kept.extend(self.fs.node.generations_under(&pipeline, &rules).await);
            if self.is_full_of(&kept) {
                listings.extend(suspects.into_iter().map(|(_, listing)| listing));
            }
        }
        listings
    }

    /// Whether `bound` files take nearly all the share of the writes that are stalled here, and the
    /// rest is not worth waiting for.
    pub fn is_full_of(&self, bound: &HashSet<GenId>) -> bool {
        let stalled = self.fs.node.stalled_for_room().into_iter();
        let stalled = Vec::from_iter(stalled.filter_map(|id| self.fs.growing_files.get(id)));
        let Some(rank) = stalled.iter().map(|it| it.writer.rank()).max() else { return false };
        // The store cannot look up one that has been deleted.
        let scratch =
            stalled.iter().filter(|it| it.is_deleted()).map(|it| it.writer.stored_bytes());
        let bytes = self.fs.node.room_taken_by(bound.iter().copied()) + scratch.sum::<u64>();
        let share_bytes = self.fs.node.room().writers_share(rank);
        bytes >= share_bytes.saturating_sub(SLACK_BYTES) / 10 * 9
            && self.refusals.is_past_hope(self.fs.node.room_taken_beside(bound), share_bytes)
    }

    /// Gives `ENOSPC` to the stalled write whose task has most here.
    pub fn refuse_largest(&self) {
        let fs = &self.fs;
        let stalled =
            fs.node.stalled_for_room().into_iter().filter_map(|id| fs.growing_files.get(id));
        let bytes = |task: Arc<TaskState>| {
            fs.node.room_taken_by(
                task.growing_files(usize::MAX).into_iter().chain(task.resting_files()),
            )
        };
        let largest = stalled.max_by_key(|growing| growing.first_task().map_or(0, bytes));
        largest.inspect(|growing| self.refusals.refuse(growing, CAUSE));
    }
}
