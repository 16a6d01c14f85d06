//! One file's way from its create to its commit or failure.
//!
//! | Phase | Leaves it on | For |
//! |---|---|---|
//! | `Growing` | [`Event::Failed`], even while it is held | `Decided(Err)` |
//! | `Growing` | any event after which it is not held, and the next table decides | `Decided` |
//! | `Growing` | [`Event::MetBeforeMishap`], if only its teller holds it and the rest of its rule is met | `Decided(Ok)` |
//! | `Decided` | [`Event::Logged`], which may turn a commit into a failure but never the reverse | `Logged` |
//! | `Logged` | nothing | |
//!
//! | Rule | It commits when | It fails when |
//! |---|---|---|
//! | `"close"` | it is closed | |
//! | `closes = N` | it has been closed N times | a task of its has failed, or it is closed and its step has ended |
//! | `bytes = N` | it has N bytes and no hole, and is closed if it began as a copy | it is closed, and its tasks have ended |
//! | `"exit"` | it is closed, and its tasks have exited 0 | one has ended otherwise |
//! | none | as `"exit"`, or it is closed and another task waits for it | as `"exit"` |
//! | `after` | it is closed, and those files are committed | a task of its has failed |
//!
//! An attempt of `weir work` *reserves* its files. Under any rule, those are judged only when it has ended.
//!
//! While it is in doubt how one of its writers ended, it does not commit, and fails with any of its
//! tasks. A streamed file with a hole fails where it would commit.

use std::sync::Arc;

use weir_core::Name;
use weir_rules::FileCommit;

use crate::Terms;

/// A commit, or the cause of a failure.
pub type Ending = Result<(), Arc<str>>;

#[derive(Clone, Debug, PartialEq)]
pub enum Phase {
    Growing,
    Decided(Ending),
    Logged(Ending),
}

/// Where a file's first bytes come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Empty,
    /// The committed generation under its name.
    Copy,
    /// A committed file that is renamed, which has been closed once.
    Moved,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// It is not to be judged until a matching [`Event::LetGo`], as during a rename.
    Held,
    LetGo,
    /// One more handle writes it.
    Opened,
    /// Such a handle's last descriptor has been closed.
    Released,
    /// The same for a handle that no program has opened for writing, as in `truncate`. That is no close.
    Withdrawn,
    /// So many of its closes were by a run whose place a repeat has taken.
    ClosesUndone(u32),
    Wrote,
    TaskJoined {
        is_in_run: bool,
    },
    /// Its task is an attempt of `weir work`.
    Reserved,
    /// With a clause such as "exited with status 1", if badly.
    TaskEnded(Option<Arc<str>>),
    /// A process has ended with it open, and its status is not known.
    Doubted,
    /// That process turns out to have exited 0.
    Cleared,
    /// It has another name, with these terms.
    Renamed(Terms),
    Deleted,
    PrerequisitesMet,
    /// One of them has been removed or begun again since.
    PrerequisitesUnmet,
    /// Its closes, and the commits that it waits for, were on their way when its task ended badly, and
    /// have landed. Whoever says so has held it since.
    MetBeforeMishap,
    /// Whether its step has ended. A retry may reopen it.
    StepEnded(bool),
    Failed(Arc<str>),
    Logged(Ending),
}

/// What is so at the time of an event.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileFacts {
    pub bytes: u64,
    pub has_hole: bool,
    /// Another task waits for its commit.
    pub is_wanted: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Growth {
    terms: Terms,
    phase: Phase,
    start: Start,
    holds: u32,
    handles: u32,
    /// How often the last handle has been closed.
    closes: u32,
    /// Whether a program has closed a handle while others were open.
    is_closing: bool,
    tasks_running: u32,
    doubts: u32,
    task_mishap: Option<Arc<str>>,
    is_in_run: bool,
    is_reserved: bool,
    is_deleted: bool,
    was_streamed: bool,
    step_ended: bool,
    prerequisites_met: bool,
}

impl Growth {
    /// It starts held, so that its first handle and task can be counted.
    pub fn new(terms: Terms, start: Start) -> Self {
        Self {
            was_streamed: terms.shape.streamed,
            terms,
            phase: Phase::Growing,
            start,
            holds: 1,
            handles: 0,
            closes: (start == Start::Moved).into(),
            is_closing: false,
            tasks_running: 0,
            doubts: 0,
            task_mishap: None,
            is_in_run: false,
            is_reserved: false,
            is_deleted: false,
            step_ended: false,
            prerequisites_met: false,
        }
    }

    pub fn handle(&mut self, event: Event, seen: FileFacts) {
        match event {
            Event::Held => self.holds += 1,
            Event::LetGo => self.holds -= 1,
            Event::Opened => self.handles += 1,
            Event::Released | Event::Withdrawn => {
                self.handles -= 1;
                self.is_closing |= matches!(event, Event::Released);
                self.closes += u32::from(self.handles == 0 && std::mem::take(&mut self.is_closing));
            }
            Event::ClosesUndone(count) => self.closes -= count,
            Event::Wrote => {}
            Event::TaskJoined { is_in_run } => {
                self.tasks_running += 1;
                self.is_in_run |= is_in_run;
                self.terms = self.terms.clone().for_writer(self.is_in_run);
            }
            Event::TaskEnded(mishap) => {
                self.tasks_running -= 1;
                self.task_mishap = self.task_mishap.take().or(mishap);
            }
            Event::Reserved => self.is_reserved = true,
            Event::Doubted => self.doubts += 1,
            Event::Cleared => self.doubts -= 1,
            Event::Renamed(_) if self.is_deleted => {}
            Event::Renamed(mut terms) => {
                // Those who follow it under its old name must not get end-of-file because another task wants it.
                terms.is_unruled &= !self.was_streamed;
                self.set_terms(terms.for_writer(self.is_in_run))
            }
            Event::Deleted => {
                self.is_deleted = true;
                self.set_terms(Terms::scratch());
            }
            Event::PrerequisitesMet => self.prerequisites_met = true,
            Event::PrerequisitesUnmet => self.prerequisites_met = false,
            Event::MetBeforeMishap => {
                let earlier =
                    Self { holds: 0, task_mishap: None, prerequisites_met: true, ..self.clone() };
                if self.holds == 1
                    && earlier.may_be_met_already()
                    && earlier.verdict(seen) == Some(Ok(()))
                {
                    self.phase = Phase::Decided(Ok(()));
                }
            }
            Event::StepEnded(has_ended) => self.step_ended = has_ended,
            Event::Failed(cause) if self.is_growing() => self.phase = Phase::Decided(Err(cause)),
            Event::Failed(_) => {}
            Event::Logged(ending) => {
                if let Phase::Decided(decided) = &self.phase {
                    self.phase = Phase::Logged(decided.clone().and(ending));
                }
            }
        }
        if self.is_growing()
            && self.holds == 0
            && let Some(ending) = self.verdict(seen)
        {
            self.phase = Phase::Decided(ending.map_err(Arc::from));
        }
    }

    fn set_terms(&mut self, terms: Terms) {
        self.was_streamed |= terms.shape.streamed;
        if self.terms != terms {
            (self.terms, self.prerequisites_met, self.step_ended) = (terms, false, false);
        }
    }

    /// `None` while it is to go on growing.
    fn verdict(&self, seen: FileFacts) -> Option<Result<(), String>> {
        let (is_closed, closes) = (self.handles == 0, self.closes);
        let is_over = is_closed && self.tasks_running == 0;
        let is_in_doubt = self.doubts > 0 && !self.is_deleted;
        // That fails it too, and says more.
        let is_unfilled =
            is_over && seen.has_hole && matches!(self.terms.commit, FileCommit::Bytes(_));
        if let Some(mishap) = &self.task_mishap
            && (is_in_doubt
                || self.terms.outlasts_tasks && !is_unfilled
                || self.terms.commit == FileCommit::Exit
                || self.is_reserved()
                || self.outlives_its_tasks())
        {
            return Some(Err(format!("its task {mishap}")));
        }
        if self.is_reserved() && !is_over {
            return None;
        }
        let is_met = match self.terms.commit {
            FileCommit::Close => is_closed,
            FileCommit::Closes(1) if self.start == Start::Copy => is_closed,
            FileCommit::After(_) => is_closed && self.prerequisites_met,
            FileCommit::Closes(wanted) if is_closed && self.step_ended && closes < wanted => {
                return Some(Err(format!("its step ended after {closes} of {wanted} closes")));
            }
            FileCommit::Closes(wanted) => is_closed && closes >= wanted,
            FileCommit::Bytes(wanted) if seen.bytes == wanted && !seen.has_hole => {
                is_closed || self.start != Start::Copy
            }
            FileCommit::Bytes(wanted) if is_over => {
                let hole = if seen.has_hole { ", with an unwritten range," } else { "" };
                let bytes = seen.bytes;
                return Some(Err(format!("its task ended at {bytes}{hole} of {wanted} bytes")));
            }
            FileCommit::Bytes(_) => false,
            FileCommit::Exit => is_over || is_closed && self.terms.is_unruled && seen.is_wanted,
        };
        let is_met = is_met && (is_over || !self.terms.outlasts_tasks);
        if !is_met && self.is_reserved() {
            return Some(Err("its rule was not met when its task of `weir work` ended".into()));
        }
        (is_met && !is_in_doubt).then(|| match self.terms.shape.streamed && seen.has_hole {
            true => Err("it is streamed, and was closed with an unwritten range; \
                             with `stream = false` a hole reads as zeros"
                .into()),
            false => Ok(()),
        })
    }

    /// Whether its rule may be met by what others do later.
    pub fn outlives_its_tasks(&self) -> bool {
        matches!(self.terms.commit, FileCommit::After(_) | FileCommit::Closes(_))
    }

    /// Whether its task's failure would fail it, though it may lack only the news of a close or a commit.
    pub fn may_be_met_already(&self) -> bool {
        self.outlives_its_tasks()
            && self.is_growing()
            && (self.holds, self.doubts) == (0, 0)
            && self.task_mishap.is_none()
            && !self.terms.outlasts_tasks
            && !self.is_reserved()
    }

    pub fn are_prerequisites_met(&self) -> bool {
        self.prerequisites_met
    }

    /// Whether it is to commit together with the other outputs of an attempt.
    pub fn is_reserved(&self) -> bool {
        self.is_reserved && !self.is_deleted
    }

    pub fn is_held(&self) -> bool {
        self.holds > 0
    }

    pub fn phase(&self) -> &Phase {
        &self.phase
    }

    pub fn is_growing(&self) -> bool {
        self.phase == Phase::Growing
    }

    pub fn has_running_task(&self) -> bool {
        self.tasks_running > 0
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    pub fn closes(&self) -> u32 {
        self.closes
    }

    /// How many handles write it.
    pub fn handles(&self) -> u32 {
        self.handles
    }

    pub fn is_deleted(&self) -> bool {
        self.is_deleted
    }

    /// Whether it is closed, and of no use to a task that starts from nothing: its bytes are final,
    /// or a task that failed has written some of them.
    pub fn is_left_over(&self, bytes: u64) -> bool {
        self.handles == 0 && (self.terms.shape.streamed && bytes > 0 || self.task_mishap.is_some())
    }

    /// What it still needs, for people.
    pub fn needs(&self, bytes: u64) -> String {
        match self.terms.commit {
            _ if !self.is_growing() => "its end is being logged".into(),
            _ if self.doubts > 0 => "weir cannot see how a process that had it open ended, \
                                     so it waits for its task to exit"
                .into(),
            _ if self.terms.outlasts_tasks && self.handles == 0 && self.tasks_running > 0 => {
                "it is closed, and its task is still running; it waits for that, since its \
                 directory's rule has no `matching`"
                    .into()
            }
            FileCommit::Bytes(wanted) => format!("{bytes} of its {wanted} bytes are written"),
            FileCommit::Closes(wanted) => format!("it has had {} of {wanted} closes", self.closes),
            _ if self.handles > 0 => "it is still open for writing".into(),
            _ if self.is_reserved() => "it is closed, and its task is still running".into(),
            FileCommit::Close => "it is closed".into(),
            FileCommit::Exit => "it is closed, and its task is still running".into(),
            FileCommit::After(_) => {
                let paths: Vec<_> = self.terms.prerequisites.iter().map(Name::to_string).collect();
                format!("it is closed, and waits for {}", paths.join(", "))
            }
        }
    }
}
