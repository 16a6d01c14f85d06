//! What is kept of a ruled directory's way from its inputs to its result. It is only shown: no decision
//! depends on it. Its times are by the clocks of the hosts that noted them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Attempt, DirId, DirInfo, Entry, Incarnation, Mark, Name, NodeId};

/// How many of the latest scans set the usual pace. Every [summary](ScanQuery::Summary) has them.
pub const RECENT_SCANS: usize = 32;

/// Where the time of a file or a reader has gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Its task had not begun.
    Start,
    /// Waiting for the bytes or the commit of an input.
    Input,
    /// Waiting for room in memory or spill.
    Room,
    /// Waiting for the catalog or a lock.
    Cluster,
    /// In its program, and in no wait of weir's.
    Program,
    /// From its close until its other copies were confirmed.
    Copy,
    /// Waiting for its attempt's other outputs, and for their success to be logged.
    Success,
}

/// A stretch of time, shared out among the stages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passage {
    /// For a member, the last write to its inputs, or its own close if it has none. For a reader, when it
    /// could begin.
    pub from_ns: i64,
    spent_ms: [u32; Stage::ALL.len()],
    /// Whether its task repeats one that failed.
    pub is_retry: bool,
}

/// The member that committed last before a firing, or the last result that was made from it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Last {
    /// The member's name, or the reader's step.
    pub name: Name,
    pub node: NodeId,
    /// The node of a member's second copy.
    pub second: Option<NodeId>,
    pub passage: Passage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailedReader {
    pub attempt: Attempt,
    pub step: Arc<str>,
    pub node: NodeId,
    pub cause: String,
}

/// How far a reader step is with a directory. A task that is no part counts as the only one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finished {
    pub step: Arc<str>,
    pub parts: u32,
    pub of: u32,
}

/// What a node's tasks have done with a directory since it last said.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readers {
    /// Whether any has begun to read it, and has made no result since.
    pub are_at_work: bool,
    pub result: Option<Last>,
    pub failed: Vec<FailedReader>,
    /// The first few that have succeeded and may repeat one that failed.
    pub retries: Vec<Attempt>,
    #[serde(default, deserialize_with = "crate::added")]
    pub finished: Vec<Finished>,
}

/// One row of the table of scans.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub path: Name,
    /// It has been removed, or renamed out of its rule, since it fired.
    pub is_gone: bool,
    /// How many members have committed, or had when it fired.
    pub members: u64,
    pub wanted: Option<u64>,
    /// Whether its rule names readers, so that a result is to come.
    pub has_readers: bool,
    pub is_short: bool,
    /// How many members are themselves incomplete or cut short, or were when they went.
    pub marked: u64,
    /// The latest [`Passage::from_ns`] of its members, or 0.
    pub input_ns: i64,
    /// 0 if it has fired at a time that is not known.
    pub fired_ns: Option<i64>,
    pub last: Option<Last>,
    pub result: Option<Last>,
    /// The nodes whose readers [are at work](Readers::are_at_work).
    pub readers: Vec<Incarnation>,
    /// The first few whose retry has not succeeded.
    pub failed: Vec<FailedReader>,
    /// One for each step that has made a result.
    #[serde(default, deserialize_with = "crate::added")]
    pub finished: Vec<Finished>,
}

/// A [`Scan`], with what its directory says now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanRow {
    pub scan: Scan,
    /// What it fired without.
    pub mark: Option<Mark>,
    /// Set if it has not fired, or is no longer whole.
    pub info: Option<Box<DirInfo>>,
}

/// Each is about the night that began at this time, and about all directories that have not fired.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScanQuery {
    /// The latest few, the oldest few that are unfinished, and the latest few that are short.
    Summary(i64),
    /// The next few after this directory. Those of earlier nights that still exist are among them.
    All(i64, Option<DirId>),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ScanPage {
    pub rows: Vec<ScanRow>,
    /// Only in a summary.
    pub counts: ScanCounts,
    /// Where the next page begins, if there is one.
    pub next: Option<DirId>,
}

/// A night's scans, as far as they are on record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanCounts {
    pub unfired: u64,
    pub fired: u64,
    /// Those of `fired` that [are incomplete](Scan::is_incomplete).
    pub short: u64,
}

impl Stage {
    pub const ALL: [Self; 7] = {
        use Stage::*;
        [Start, Input, Room, Cluster, Program, Copy, Success]
    };
}

impl Passage {
    pub fn new(from_ns: i64, is_retry: bool) -> Self {
        Self { from_ns, is_retry, ..Self::default() }
    }

    pub fn spent_ms(&self, stage: Stage) -> u32 {
        self.spent_ms[stage as usize]
    }

    pub fn end_ns(&self) -> i64 {
        let spent_ms: i64 = self.spent_ms.into_iter().map(i64::from).sum();
        self.from_ns.saturating_add(spent_ms * 1_000_000)
    }

    /// Makes it last until `at_ns`, unless it does, and gives the added time to `stage`.
    pub fn reach(&mut self, stage: Stage, at_ns: i64) {
        let added_ms = (at_ns.saturating_sub(self.end_ns()) / 1_000_000).clamp(0, u32::MAX.into());
        let spent_ms = &mut self.spent_ms[stage as usize];
        *spent_ms = spent_ms.saturating_add(added_ms as u32);
    }
}

impl Finished {
    pub fn is_all(&self) -> bool {
        self.parts >= self.of
    }

    pub fn add_to(self, all: &mut Vec<Self>) {
        match all.iter_mut().find(|it| it.step == self.step) {
            Some(it) => (it.parts, it.of) = (it.parts.saturating_add(self.parts), self.of),
            None => {
                all.reserve_exact(1);
                all.push(self);
            }
        }
    }
}

impl Scan {
    /// Whether what is made from it lacks inputs.
    pub fn is_incomplete(&self) -> bool {
        self.is_short || self.marked > 0
    }

    /// Whether it has fired, and nothing more is known to be under way or to have failed.
    pub fn is_finished(&self) -> bool {
        self.fired_ns.is_some()
            && (self.result.is_some() || !self.has_readers || self.fired_ns == Some(0))
            && self.readers.is_empty()
            && self.failed.is_empty()
            && self.finished.iter().all(Finished::is_all)
    }
}

impl Entry {
    /// Whether it is a member that has committed with less than it should have.
    pub fn is_marked(&self) -> bool {
        let member = self.member().filter(|it| it.state.sum().is_some() && !self.is_left_out());
        member.is_some_and(|it| it.rare.incomplete.is_some() || it.is_cut_short())
    }
}

impl DirInfo {
    /// Whether anything has been written towards its firing.
    pub fn is_begun(&self) -> bool {
        self.tally != Default::default() || self.head().is_some_and(|head| !head.is_unclaimed())
    }

    /// Why it has failed, if it is a store.
    pub fn store_failure(&self) -> Option<&crate::Failure> {
        if let crate::State::Failed(failure) = &self.head()?.state { Some(failure) } else { None }
    }

    pub fn is_flawed(&self) -> bool {
        self.is_broken() || self.store_failure().is_some()
    }
}

impl std::ops::Add for ScanCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            unfired: self.unfired + other.unfired,
            fired: self.fired + other.fired,
            short: self.short + other.short,
        }
    }
}
