//! What the mount keeps about a task that is an attempt of `weir work`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use weir_core::{
    GenId, Name, Outcome, Query, QueueOp, QueueQuery, Refusal, Request, Sealed, TaskId, Version,
};
use weir_node::Node;
use weir_node::awaiting::Place;
use weir_node::scout::Look;
use weir_rules::Pattern;

/// A wait for a directory that has fired is over by then.
const PARK_AFTER: Duration = Duration::from_millis(100);

type Decision = Option<Result<(), Arc<str>>>;

pub(crate) struct Work {
    pub task: TaskId,
    /// The task that has the claim. For a branch, that is its head.
    pub claimant: TaskId,
    pub step: Arc<str>,
    /// Its match, or the directory of which that is a part.
    pub path: Name,
    pub is_of_part: bool,
    /// Whether somebody has started it with `weir run --task`.
    pub is_by_hand: bool,
    pub each: Arc<str>,
    pattern: OnceLock<Option<Pattern>>,
    /// The first version of its match that it opened, and whether it has opened another since.
    pub opened: Mutex<Option<(Version, bool)>>,
    /// How its match stood before its command started.
    pub look: OnceLock<Look>,
    /// The first and the last file that it opened below its match.
    pub opened_below: Mutex<Option<[Place; 2]>>,
    /// The other matches that it has opened, and that may be freed.
    pub other_matches: Mutex<BTreeSet<Name>>,
    /// The first path for which it was given the error of a failed file or step.
    pub failed_input: OnceLock<Name>,
    /// Whether it is known to hold a slot.
    has_slot: AtomicBool,
    pub sealed: watch::Sender<BTreeMap<GenId, Sealed>>,
    decision: watch::Sender<Decision>,
}

impl Work {
    pub fn new(task: TaskId, step: Arc<str>, path: Name, each: Arc<str>, is_by_hand: bool) -> Self {
        let (pattern, opened, failed_input, has_slot, sealed, decision) = Default::default();
        let (look, opened_below, other_matches) = Default::default();
        let part = weir_core::Part::parse(&path);
        let (is_of_part, path) = (part.is_some(), part.map_or(path, |part| part.dir));
        Self {
            task,
            claimant: task,
            step,
            path,
            is_of_part,
            is_by_hand,
            each,
            pattern,
            opened,
            look,
            opened_below,
            other_matches,
            failed_input,
            has_slot,
            sealed,
            decision,
        }
    }

    /// For a task that has no match, and whose outputs are to commit as an attempt's do.
    pub fn of_nothing(task: TaskId, step: Arc<str>) -> Box<Self> {
        Self::new(task, step, Name::default(), "".into(), true).into()
    }

    /// Whether its step would take something at `path` for a match.
    pub fn matches(&self, path: &Name) -> bool {
        let pattern =
            self.pattern.get_or_init(|| weir_core::Each::new(&self.each).ok().map(|it| it.pattern));
        pattern.as_ref().is_some_and(|pattern| pattern.matches(path))
    }

    pub fn note_opened(&self, place: Place, generation: GenId) {
        let is_below = place.path.starts_with(&self.path.join(b""));
        if is_below {
            self.opened_below.lock().get_or_insert_with(|| [place.clone(), place.clone()])[1] =
                place.clone();
        }
        if let Some(Look { version: Some(link), target: Some(target), .. }) = self.look.get()
            && place.path.is_within(target)
        {
            self.opened.lock().get_or_insert((*link, false));
        }
        if place.path == self.path {
            self.note_version(Version::of_file(generation));
        }
    }

    /// It has opened this version of its match.
    pub fn note_version(&self, version: Version) {
        let mut opened = self.opened.lock();
        let (first, has_mixed) = opened.get_or_insert((version, false));
        *has_mixed |= *first != version;
    }

    /// Lets its sealed outputs commit, or has them fail. Only the first call counts.
    pub fn decide(&self, decision: Result<(), Arc<str>>) {
        self.decision.send_modify(|first| _ = first.get_or_insert(decision));
    }

    pub fn is_decided(&self) -> bool {
        self.decision.borrow().is_some()
    }

    /// For an output that two nodes hold whole. Returns once it may commit.
    pub async fn await_success(&self, sealed: Sealed) {
        self.sealed.send_modify(|all| _ = all.insert(sealed.generation, sealed));
        drop(self.decision.subscribe().wait_for(|it| matches!(it, Some(Ok(())))).await);
    }

    /// Returns if its outputs are to fail, with the cause.
    pub async fn await_failure(&self) -> Arc<str> {
        let mut decision = self.decision.subscribe();
        let failed = decision.wait_for(|it| matches!(it, Some(Err(_)))).await;
        failed.ok().and_then(|it| it.clone()?.err()).unwrap_or_default()
    }

    /// Gives up its slot if it is polled for long. It never returns.
    pub async fn park<T>(&self, node: &Node) -> T {
        tokio::time::sleep(PARK_AFTER).await;
        self.give_slot_up(node).await;
        std::future::pending().await
    }

    pub async fn give_slot_up(&self, node: &Node) {
        self.has_slot.store(false, Relaxed);
        // The change runs to its end, and comes before a later `Resume` or is undone by its repeat.
        drop(node.tell_queue(&self.step, QueueOp::Park(self.claimant)).await);
    }

    /// Returns once it holds a slot, or has been lost.
    pub async fn resume(&self, node: &Node) {
        let slot = Request::Query(Query::Queue(QueueQuery::Slot(self.step.clone(), self.claimant)));
        while !self.has_slot.load(Relaxed) {
            let resumed = node.tell_queue(&self.step, QueueOp::Resume(self.claimant)).await;
            let has_slot = resumed == Ok(Outcome::Settled(true))
                || node.call(slot.clone()).await != Err(Refusal::Changed);
            self.has_slot.store(has_slot, Relaxed);
        }
    }
}
