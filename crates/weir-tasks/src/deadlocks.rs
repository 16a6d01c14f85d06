//! Finding tasks that wait for each other, from what each node says of its blocked ones.
//!
//! A wait is *hopeless* if only tasks that are themselves held up by hopeless waits could end it. All
//! waits start as hopeless, and any that something else could end is struck off, until none is.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_core::{LockSpan, Name, NodeId, StepReport};
use weir_rules::{DirCommit, Inflow, Pipeline};

/// A task that has waited for a while for another's bytes, names or lock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blocked {
    /// Its node, and its number there.
    pub id: (NodeId, u64),
    pub step: Option<Arc<str>>,
    /// Whether none of its processes can go on until one of `waits` ends.
    pub is_idle: bool,
    /// Whether it waits against the pipeline's flow. Every deadlock has such a task.
    pub is_suspect: bool,
    pub waits: Vec<Need>,
    /// Its growing files that cannot commit without it.
    pub outputs: Vec<Output>,
    pub locks: Vec<LockSpan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need {
    /// Tells it from every other wait on its node.
    pub request: u64,
    pub pid: u32,
    pub path: Name,
    pub lacks: Lack,
    /// What `after` rules put ahead of it, and what each of those still lacks.
    pub prerequisites: Vec<(Name, Lack)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lack {
    Name,
    Bytes,
    Commit,
    Firing,
    Lock(LockSpan),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Output {
    pub path: Name,
    /// It commits only when the task exits, which any one hopeless wait prevents.
    pub needs_exit: bool,
    /// No other task writes it.
    pub is_sole: bool,
}

/// Each task with its wait for the next, from the one that is to get the error.
pub type Deadlock<'a> = Vec<(&'a Blocked, &'a Need)>;

/// `blocked` must be in the order of its ids, so that every node finds the same deadlocks.
pub fn deadlocks<'a>(
    blocked: &'a [Blocked],
    pipeline: &Pipeline,
    steps: &BTreeMap<Arc<str>, StepReport>,
) -> Vec<Deadlock<'a>> {
    let graph = Graph::new(blocked, pipeline, steps);
    let mut holds = vec![Hold::Frozen; blocked.len()];
    let edges = loop {
        let judge = |(place, task): (usize, &'a Blocked)| {
            let edges =
                task.waits.iter().map(|need| Some((need, graph.blocker(place, need, &holds)?)));
            let edges: Vec<_> = edges.collect();
            match edges.iter().flatten().next() {
                None => (Hold::Free, None),
                Some(&edge) if task.is_idle && edges.iter().all(Option::is_some) => {
                    (Hold::Frozen, Some(edge))
                }
                Some(&edge) => (Hold::CannotExit, Some(edge)),
            }
        };
        let (judged, edges): (Vec<_>, Vec<_>) = blocked.iter().enumerate().map(judge).unzip();
        if judged == holds {
            break edges;
        }
        holds = judged;
    };
    let (mut found, mut walked_from) = (Vec::new(), vec![None; blocked.len()]);
    for first in 0..blocked.len() {
        let (mut at, mut trail) = (first, Vec::new());
        while let (None, Some((need, next))) = (walked_from[at], edges[at]) {
            walked_from[at] = Some(first);
            trail.push((&blocked[at], need));
            at = next;
        }
        let mut deadlock: Deadlock =
            trail.into_iter().skip_while(|(task, _)| task.id != blocked[at].id).collect();
        let order = |&place: &usize| (deadlock[place].0.is_suspect, deadlock[place].0.id);
        if let Some(victim) = (0..deadlock.len()).max_by_key(order) {
            deadlock.rotate_left(victim);
            found.push(deadlock);
        }
    }
    found
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Hold {
    Free,
    CannotExit,
    Frozen,
}

/// Tasks are places in the list of blocked ones.
struct Graph<'a> {
    blocked: &'a [Blocked],
    pipeline: &'a Pipeline,
    steps: &'a BTreeMap<Arc<str>, StepReport>,
    /// By the file's path, and by that of the directory whose rule counts it.
    writers: HashMap<&'a [u8], Vec<(usize, &'a Output)>>,
    by_step: HashMap<&'a str, Vec<usize>>,
    /// By inode.
    lockers: HashMap<u64, Vec<(usize, &'a LockSpan)>>,
}

impl<'a> Graph<'a> {
    fn new(
        blocked: &'a [Blocked],
        pipeline: &'a Pipeline,
        steps: &'a BTreeMap<Arc<str>, StepReport>,
    ) -> Self {
        let (writers, by_step, lockers) = Default::default();
        let mut graph = Self { blocked, pipeline, steps, writers, by_step, lockers };
        for (place, task) in blocked.iter().enumerate() {
            task.step.iter().for_each(|step| graph.by_step.entry(step).or_default().push(place));
            for lock in &task.locks {
                graph.lockers.entry(lock.inode).or_default().push((place, lock));
            }
            for output in &task.outputs {
                let (dir, name) = output.path.split();
                let is_member =
                    pipeline.dir_rule(dir).is_some_and(|rule| pipeline.counts(rule, dir, name));
                for path in [&output.path[..]].into_iter().chain(is_member.then_some(dir)) {
                    graph.writers.entry(path).or_default().push((place, output));
                }
            }
        }
        graph
    }

    /// A task that makes `waiter`'s `need` hopeless.
    fn blocker(&self, waiter: usize, need: &Need, holds: &[Hold]) -> Option<usize> {
        if let Lack::Lock(wanted) = need.lacks {
            let keeps = |&&(task, held): &&(usize, &LockSpan)| {
                let clashes = held.overlaps(&wanted) && !(held.is_shared && wanted.is_shared);
                task != waiter && holds[task] == Hold::Frozen && clashes
            };
            return self.lockers.get(&wanted.inode)?.iter().find(keeps).map(|&(task, _)| task);
        }
        let prerequisites = need.prerequisites.iter().map(|(path, lacks)| (path, *lacks));
        let mut all = [(&need.path, need.lacks)].into_iter().chain(prerequisites);
        all.find_map(|(path, lacks)| self.blocker_of(waiter, path, lacks, holds))
    }

    fn blocker_of(&self, waiter: usize, path: &Name, lacks: Lack, holds: &[Hold]) -> Option<usize> {
        let stops = |&&(task, output): &&(usize, &Output)| {
            output.is_sole && holds[task] == Hold::Frozen
                || output.needs_exit && lacks != Lack::Bytes && holds[task] != Hold::Free
        };
        let writer = self.writers.get(&path[..]).into_iter().flatten().find(stops);
        writer.map(|&(task, _)| task).or_else(|| self.blocker_in_step(waiter, path, lacks, holds))
    }

    /// What does not exist yet may come from any task of its step. So there must be none to come.
    fn blocker_in_step(
        &self,
        waiter: usize,
        path: &Name,
        lacks: Lack,
        holds: &[Hold],
    ) -> Option<usize> {
        let reader = self.blocked[waiter].step.as_deref();
        let (step, needs_all) = match (lacks, self.pipeline.dir_rule(path)) {
            (Lack::Bytes | Lack::Commit, _) => return None,
            (_, Some(rule)) if matches!(rule.commit, DirCommit::After(_)) => return None,
            (lacks, Some(rule)) => {
                (rule.writer.as_deref()?, lacks == Lack::Firing && rule.commit == DirCommit::Exit)
            }
            (Lack::Firing, None) => {
                let inflows = self.pipeline.inflows_to_listing(reader?, path);
                let mut whole = inflows.iter().filter(|it| it.needs_whole_step());
                return whole.find_map(|it| self.held_in(it.writer.as_deref()?, true, holds));
            }
            (_, None) if reader.is_some_and(|step| self.pipeline.is_only_a_folder(step, path)) => {
                let held = |it: &Inflow| self.held_in(it.writer.as_deref()?, false, holds);
                let inflows = self.pipeline.inflows_to_missing(reader?, path);
                return inflows.iter().map(held).collect::<Option<Vec<_>>>()?.pop();
            }
            (_, None) => (self.pipeline.file_rule(path)?.writer.as_deref()?, false),
        };
        self.held_in(step, needs_all, holds)
    }

    /// A task that keeps `step` from ending, or, unless it `needs_all`, from writing anything more.
    fn held_in(&self, step: &str, needs_all: bool, holds: &[Hold]) -> Option<usize> {
        let (report, tasks) = (self.steps.get(step)?, self.by_step.get(step)?);
        if report.succeeded + report.running != self.pipeline.steps.get(step)?.tasks? {
            return None;
        }
        let are_frozen = || {
            tasks.len() as u64 == report.running
                && tasks.iter().all(|&task| holds[task] == Hold::Frozen)
        };
        let held = tasks.iter().copied().find(|&task| holds[task] != Hold::Free);
        held.filter(|_| needs_all || are_frozen())
    }
}

#[cfg(test)]
mod tests {
    use weir_core::StepState;

    use super::*;

    /// Task `number` writes the file of that name, and waits for the bytes of others.
    fn task(number: u64, awaited: &[u64]) -> Blocked {
        let path = |number: u64| Name::from(number.to_string().as_str());
        let need = |&other| Need {
            request: other,
            pid: 0,
            path: path(other),
            lacks: Lack::Bytes,
            prerequisites: Vec::new(),
        };
        Blocked {
            id: (NodeId(0), number),
            step: Some("s".into()),
            is_idle: true,
            is_suspect: true,
            waits: awaited.iter().map(need).collect(),
            outputs: vec![Output { path: path(number), needs_exit: true, is_sole: true }],
            locks: Vec::new(),
        }
    }

    /// In a step of three tasks, of which `running` have started.
    fn found(blocked: &[Blocked], running: u64) -> Vec<Vec<u64>> {
        let rules = "steps.s.tasks = 3\nfiles = [{ path = '*', writer = 's' }]";
        let pipeline = Pipeline::parse("p.toml", rules).unwrap();
        let report = StepReport { state: StepState::Open, running, ..StepReport::default() };
        let deadlocks = deadlocks(blocked, &pipeline, &BTreeMap::from([("s".into(), report)]));
        deadlocks
            .iter()
            .map(|deadlock| deadlock.iter().map(|(task, _)| task.id.1).collect())
            .collect()
    }

    fn lacking(lacks: Lack, mut task: Blocked) -> Blocked {
        task.waits.iter_mut().for_each(|need| need.lacks = lacks);
        task
    }

    #[test]
    fn a_task_that_only_waits_for_a_deadlock_is_not_in_it() {
        assert_eq!(found(&[task(1, &[2]), task(2, &[3]), task(3, &[2])], 3), [[3, 2]]);
        assert!(found(&[task(1, &[2]), task(2, &[3]), task(3, &[4])], 3).is_empty());
    }

    #[test]
    fn a_task_that_can_still_write_holds_up_only_what_needs_its_exit() {
        for first in [Blocked { is_idle: false, ..task(1, &[2]) }, task(1, &[2, 9])] {
            assert!(found(&[first.clone(), task(2, &[1])], 3).is_empty());
            let both = [first, task(2, &[1])].map(|task| lacking(Lack::Commit, task));
            assert_eq!(found(&both, 3), [[2, 1]]);
        }
    }

    #[test]
    fn a_lock_is_hopeless_only_while_a_frozen_task_has_one_that_clashes() {
        let span = |is_shared| LockSpan { inode: 1, is_flock: true, first: 0, last: 0, is_shared };
        let holder = Blocked { locks: vec![span(true)], ..task(1, &[2]) };
        let waiter = |is_shared| lacking(Lack::Lock(span(is_shared)), task(2, &[9]));
        assert_eq!(found(&[holder.clone(), waiter(false)], 3), [[2, 1]]);
        assert!(found(&[holder.clone(), waiter(true)], 3).is_empty());
        assert!(found(&[Blocked { is_idle: false, ..holder }, waiter(false)], 3).is_empty());
    }

    #[test]
    fn a_missing_file_is_hopeless_only_when_no_task_is_still_to_come() {
        let all = [1, 2, 3].map(|number| lacking(Lack::Name, task(number, &[9])));
        assert_eq!(found(&all, 3), [[1]]);
        assert!(found(&all[..2], 2).is_empty());
        assert!(found(&all[..2], 3).is_empty());
    }
}
