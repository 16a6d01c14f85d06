//! What the writers' own calls say about each attempt at a file.

use std::collections::{BTreeMap, HashMap};

use super::history::{Call, Handle, History, NEVER, Task};
use super::names::{Change, Move};
use crate::pattern::{self, Content};
use crate::record::{Fault, Op, Outcome};
use crate::rules::{DECLARED_BYTES, Rule, predecessor};

pub struct Attempt<'a> {
    pub handle: &'a Handle,
    pub task: &'a Task,
    pub create: &'a Call,
    /// When each write began, and the size that it would leave.
    growth: Vec<(i64, u64)>,
    /// When its writer set about meeting its rule. No commit can come earlier.
    pub met_ns: i64,
    /// When it was first seen to be committed.
    pub proved_ns: i64,
    /// When it first had a reason to fail.
    doomed_ns: i64,
    /// When a task that may have read all of it first set about exiting 0.
    pub maybe_read_ns: i64,
    /// When `weir run` first exited 0 for a task that had read all of it.
    pub surely_read_ns: i64,
    /// The tasks whose last open of its name may have met it.
    pub openers: Vec<Opener<'a>>,
}

pub struct Opener<'a> {
    pub task: u64,
    pub open: &'a Call,
    /// No other attempt fits that open and what was read through it.
    pub is_sure: bool,
}

impl<'a> Attempt<'a> {
    fn new(history: &'a History, handle: &'a Handle) -> Option<Attempt<'a>> {
        let create = handle.calls.first().filter(|call| call.op == Op::Create)?;
        let task = history.task_of(handle);
        let grows = |call: &Call| match call.op {
            Op::Write { offset, length } => Some((call.began_ns, offset + length)),
            _ => None,
        };
        let growth: Vec<_> = handle.calls.iter().filter_map(grows).collect();

        let (succeeded_ns, died_ns) = match task.quit {
            Some((at_ns, 0, _)) => (at_ns, NEVER),
            Some((at_ns, _, _)) => (NEVER, at_ns),
            None => (NEVER, NEVER),
        };
        let close = handle.calls.iter().find(|call| call.op == Op::Close);
        let closed_ns = close.map_or(succeeded_ns, |call| call.began_ns);
        let full = growth.iter().find(|&&(_, size)| size == DECLARED_BYTES);
        let (met_ns, safe_ns) = match Rule::of(&handle.path) {
            Rule::Exit if task.stopped_ns != NEVER => (NEVER, NEVER),
            Rule::Exit => (succeeded_ns, succeeded_ns),
            // Its writer's death, with it still open, may overtake the commit.
            Rule::Bytes => full.map_or((NEVER, NEVER), |&(at_ns, _)| (at_ns, closed_ns)),
            _ => (closed_ns, closed_ns),
        };
        let met_ns = if task.condemned_ns < met_ns { NEVER } else { met_ns };
        let refusal = handle.calls.iter().find(|call| call.errno().is_some());
        let doomed_ns = (if safe_ns == NEVER { died_ns } else { NEVER })
            .min(refusal.map_or(NEVER, |call| call.began_ns))
            .min(task.shaken_ns)
            .min(history.excused_from_ns(task));
        let proved_ns = match task.exit {
            Some((at_ns, 0)) if met_ns != NEVER => at_ns,
            _ => NEVER,
        };
        let (maybe_read_ns, surely_read_ns) = (NEVER, NEVER);
        Some(Attempt {
            handle,
            task,
            create,
            growth,
            met_ns,
            proved_ns,
            doomed_ns,
            maybe_read_ns,
            surely_read_ns,
            openers: Vec::new(),
        })
    }

    pub fn size(&self) -> u64 {
        self.growth.last().map_or(0, |&(_, size)| size)
    }

    /// The most that its writer can have written by then.
    pub fn size_by(&self, history: &History, at_ns: i64) -> u64 {
        let begun = self.growth.partition_point(|&(began, _)| history.may_precede(began, at_ns));
        self.growth[..begun].last().map_or(0, |&(_, size)| size)
    }

    /// Whether these are its bytes at this offset.
    pub fn wrote(&self, offset: u64, content: &Content) -> bool {
        match content {
            Content::Of(id) => *id == self.handle.id,
            Content::Few(few) => *few == pattern::bytes(self.handle.id, offset, few.len()),
            Content::Wrong(_) => false,
        }
    }

    pub fn may_be_committed(&self, history: &History, at_ns: i64) -> bool {
        history.may_precede(self.met_ns, at_ns)
    }

    /// Whether it may have failed by then, or have been lost in a disaster.
    pub fn may_be_unreadable(&self, history: &History, at_ns: i64) -> bool {
        (self.proved_ns == NEVER && history.may_precede(self.doomed_ns, at_ns))
            || history.disaster_between(self.create.began_ns, self.proved_ns, at_ns)
    }

    /// Whether this call on `handle` has to know that this attempt was made.
    pub fn is_known_to(&self, history: &History, handle: &Handle, call: &Call) -> bool {
        let reader = history.task_of(handle);
        let is_logged = self.proved_ns != NEVER
            || (self.create.outcome == Some(Outcome::Done)
                && history.excused_from_ns(self.task) == NEVER);
        if is_logged && history.surely_precedes(self.task.exited_ns(), reader.launched_ns) {
            return true;
        }
        // A task that was already running may trail, for as long as its node's lease lasts.
        let mut trail = history.limits.trail;
        let troubles: Vec<_> = history.troubles_during(self.proved_ns, call.began_ns).collect();
        if !troubles.is_empty() {
            trail += history.limits.timeout;
        }
        let is_retired = troubles.iter().any(|trouble| {
            (trouble.fault, &trouble.node) == (Fault::Silence, &reader.node)
                && history.surely_precedes(trouble.retired_ns, call.began_ns)
                && history.surely_precedes(call.began_ns, trouble.healed_ns)
        });
        let trail_ns = if is_retired { 0 } else { trail.as_nanos() as i64 };
        history.surely_precedes(self.proved_ns.saturating_add(trail_ns), call.began_ns)
    }
}

pub struct Attempts<'a> {
    by_id: BTreeMap<u64, Attempt<'a>>,
    by_path: HashMap<&'a str, Vec<Change<'a>>>,
}

impl<'a> Attempts<'a> {
    pub fn new(history: &'a History) -> Attempts<'a> {
        let mut attempts = Attempts { by_id: BTreeMap::new(), by_path: HashMap::new() };
        for attempt in history.handles.values().filter_map(|handle| Attempt::new(history, handle)) {
            let Handle { id, path, .. } = attempt.handle;
            attempts.by_path.entry(path).or_default().push(Change::Created(*id));
            attempts.by_id.insert(*id, attempt);
        }
        attempts.tie_to_predecessors();
        Move::all(history).into_iter().for_each(|moved| attempts.follow(history, moved));
        attempts
    }

    /// A file under `after` waits for some attempt at the other, and fails with its own task's.
    fn tie_to_predecessors(&mut self) {
        let waits = |attempt: &&Attempt| Rule::of(&attempt.handle.path) == Rule::After;
        let handles: Vec<_> = self.all().filter(waits).map(|attempt| attempt.handle).collect();
        for handle in handles {
            let path = predecessor(&handle.path);
            let met_ns = self.at(&path).map(|first| first.met_ns).min().unwrap_or(NEVER);
            let own = self.at(&path).find(|first| first.handle.task == handle.task);
            let doomed_ns = own.map_or(NEVER, |first| first.doomed_ns);
            let attempt = self.get_mut(handle.id);
            attempt.met_ns = attempt.met_ns.max(met_ns);
            attempt.doomed_ns = attempt.doomed_ns.min(doomed_ns);
        }
    }

    fn follow(&mut self, history: &History, moved: Move<'a>) {
        let Move { source, target, call, .. } = moved;
        let taken = self.last_changes(history, &source.path, source, call);
        self.by_path.entry(&source.path).or_default().push(Change::Left(moved));
        for id in taken.iter().filter_map(Change::attempt) {
            if let Some(target) = target {
                self.by_path.entry(target).or_default().push(Change::Arrived(id, moved));
            } else if let Some(attempt) = self.by_id.get_mut(&id)
                && history.may_precede(call.began_ns, attempt.proved_ns)
            {
                // Deleted while it grew: its writer succeeds, and its readers do not.
                attempt.proved_ns = NEVER;
                attempt.doomed_ns = attempt.doomed_ns.min(call.began_ns);
            }
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Attempt<'a>> {
        self.by_id.values()
    }

    pub fn get(&self, id: u64) -> &Attempt<'a> {
        &self.by_id[&id]
    }

    pub fn get_mut(&mut self, id: u64) -> &mut Attempt<'a> {
        self.by_id.get_mut(&id).expect("a known attempt")
    }

    /// The attempts that may ever have had this name.
    pub fn at(&self, path: &str) -> impl Iterator<Item = &Attempt<'a>> {
        self.by_path
            .get(path)
            .into_iter()
            .flatten()
            .filter_map(Change::attempt)
            .map(|id| self.get(id))
    }

    pub fn prove(&mut self, id: u64, at_ns: i64) {
        self.by_id.entry(id).and_modify(|attempt| attempt.proved_ns = attempt.proved_ns.min(at_ns));
    }

    /// The attempts at `path` that a call may have met.
    pub fn current(
        &self,
        history: &History,
        path: &str,
        handle: &Handle,
        call: &Call,
    ) -> Vec<&Attempt<'a>> {
        let changes = self.last_changes(history, path, handle, call);
        changes.iter().filter_map(Change::attempt).map(|id| self.get(id)).collect()
    }

    /// Whether this attempt may have been deleted or replaced by then, under whichever name it had.
    pub fn may_be_nameless(&self, history: &History, id: u64, at_ns: i64) -> bool {
        !self.by_path.values().any(|changes| {
            let begun =
                changes.iter().filter(|c| history.may_precede(self.cause(c).began_ns, at_ns));
            begun.max_by_key(|c| self.cause(c).began_ns).and_then(Change::attempt) == Some(id)
        })
    }

    /// Whether a call has to find something under its handle's name.
    pub fn must_exist(&self, history: &History, handle: &Handle, call: &Call) -> bool {
        let changes = self.last_changes(history, &handle.path, handle, call);
        changes.iter().all(|change| change.attempt().is_some())
            && changes.iter().any(|change| self.is_known(history, change, handle, call))
    }

    /// The changes to `path` that had begun, and that the call need not know to be overtaken.
    fn last_changes(
        &self,
        history: &History,
        path: &str,
        handle: &Handle,
        call: &Call,
    ) -> Vec<Change<'a>> {
        let changes = self.by_path.get(path).map_or(&[][..], Vec::as_slice);
        let cause = |change: &Change<'a>| self.cause(change);
        let is_overtaken = |old: &Change<'a>| {
            changes.iter().any(|new| {
                history.surely_precedes(cause(old).ended_ns, cause(new).began_ns)
                    && self.is_known(history, new, handle, call)
            })
        };
        let is_begun = |change| history.may_precede(cause(change).began_ns, call.ended_ns);
        changes.iter().filter(|change| is_begun(change) && !is_overtaken(change)).copied().collect()
    }

    fn cause(&self, change: &Change<'a>) -> &'a Call {
        match change {
            Change::Created(id) => self.get(*id).create,
            Change::Arrived(_, moved) | Change::Left(moved) => moved.call,
        }
    }

    fn is_known(&self, history: &History, change: &Change, handle: &Handle, call: &Call) -> bool {
        match change {
            Change::Created(id) => self.get(*id).is_known_to(history, handle, call),
            Change::Arrived(_, moved) | Change::Left(moved) => {
                moved.is_known_to(history, handle, call)
            }
        }
    }
}
