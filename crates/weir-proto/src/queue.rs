//! What the workers of `weir work` and the root group say to each other.
//!
//! A step has one *queue* of matches. One of its workers, the *scout*, reports what matches. The root
//! group gives each match to a worker as a *claim*, under which that worker starts one attempt.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Attempt, Entry, GenId, Incarnation, Kind, Name, NodeId, Sum, TaskId, digest};

/// One `weir work`, for one incarnation of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkerId(pub TaskId);

/// Tells one generation, directory or link from every other, whatever its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// What a task of `weir work` is started under.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub number: u64,
    /// The pattern of `--each`.
    pub each: Arc<str>,
}

/// An output that has all its copies, and that commits if its attempt's success is logged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    pub generation: GenId,
    pub sum: Sum,
    pub second: Incarnation,
    pub mtime_ns: Option<i64>,
    #[serde(default, deserialize_with = "crate::added")]
    pub third: Option<Incarnation>,
    /// Added to its [`Generation::made_from`](crate::Generation::made_from).
    #[serde(default, deserialize_with = "crate::added")]
    pub made_from: Vec<crate::MadeFrom>,
}

/// What an attempt's node adds to its [`Ending`](crate::Ending).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AttemptEnd {
    /// All its outputs, if it has succeeded. [`QueueOp::Committed`] must follow.
    pub sealed: Vec<Sealed>,
    /// The version of its match that it opened. The claimed one may have been replaced by then.
    pub opened: Option<Version>,
    /// Another step's file or directory, whose failure it met.
    pub failed_input: Option<Name>,
    /// With a failure, its command was not started, since it would have destroyed what was made from the
    /// freed bytes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub freed: Option<Freed>,
}

impl AttemptEnd {
    /// The other matches that a success has opened, and may free.
    pub fn other_matches(&self) -> &[Name] {
        if let Some(Freed::Beside(_, matches)) = &self.freed { matches } else { &[] }
    }
}

/// What a `keep` rule has freed of a match, or is about to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Freed {
    /// The match itself, which is a file.
    Match,
    /// A file below it, one that it links to, or one of the next.
    Input,
    /// A success has opened these other files, and may free them. First come a few for each rule, and then
    /// all that are matches too.
    Beside(Vec<Name>, Vec<Name>),
}

/// What the scout has seen at a path that matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    pub path: Name,
    pub version: Version,
    pub condition: Condition,
    /// The nodes that have its bytes.
    pub near: Vec<NodeId>,
    /// How many of the usual files a growing one is expected to weigh. It is 0 if that is not known, or if files are small.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub heft: u8,
}

impl Sighting {
    /// The least [`Self::heft`] of a heavy match. Smaller differences are chance, which the next file will not repeat.
    pub const HEAVY: u8 = 3;
}

fn is_zero(number: &u8) -> bool {
    *number == 0
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Ready,
    /// A directory whose rule has yet to fire.
    Unfired,
    Failed,
    /// Dropped by its `keep` rule, so it will never be reported again.
    Freed,
    Gone,
}

/// What has become of an input whose failure an attempt met.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputState {
    Sound,
    Awaited,
    /// It is still failed or missing, and its writer step has ended.
    Hopeless,
    /// It has been freed, and its writer step may yet write it again or remove it.
    Freed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueueOp {
    /// `sources` are the steps that write what `each` matches. A worker joins again when they change.
    Join { worker: WorkerId, each: Arc<str>, slots: u32, sources: Vec<Arc<str>> },
    /// Its claims that have not started go back, and use up no attempt.
    Leave(WorkerId),
    /// As `Leave`, if this claim has not started.
    Return(WorkerId, u64),
    /// These attempts of the worker's, by number, have been waiting for other tasks.
    Stalled(WorkerId, Vec<u64>),
    /// From the scout. Refused unless the number is the present [`Scouting::round`].
    Report(u64, Report),
    /// This attempt has begun to wait for a directory, and gives its slot up.
    Park(TaskId),
    /// It wants its slot back. [`Outcome::Settled`](crate::Outcome::Settled) says whether it has that, and if not,
    /// [`QueueQuery::Slot`] waits for it.
    Resume(TaskId),
    /// An attempt is about to commit or move these to paths that match. They are no matches.
    Own(Vec<Version>),
    /// The sealed outputs of this attempt no longer grow. With a cause, one could not commit.
    Committed(TaskId, Option<String>),
    /// A task that is no attempt is about to succeed. Its id is this path, which had this version, and these are
    /// its [`Freed::Beside`].
    Remember(Name, Version, Vec<Name>),
    /// A rename is about to replace this original with this copy.
    Copied { original: Version, copy: Version },
    /// As `Committed` with this cause, where another output has committed. A retry would build on that, so the
    /// match is given up.
    CommittedInPart(TaskId, String),
    /// This worker's machine now has this [`Seat::pace`](crate::Seat::pace). It joins at the full pace.
    Pace(WorkerId, u8),
}

impl QueueOp {
    /// What follows a success, if one output has this `failure`, and any is whole.
    pub fn committed(task: TaskId, failure: Option<String>, is_any_whole: bool) -> Self {
        match failure {
            Some(cause) if is_any_whole => {
                Self::CommittedInPart(task, format!("{cause}; another output has committed"))
            }
            failure => Self::Committed(task, failure),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Report {
    /// Oldest first.
    Seen(Vec<Sighting>),
    /// All that matched when this round began has been reported in it.
    Surveyed,
    Input(Name, InputState),
    /// Newest first, and older than all that has been reported in this round.
    Earlier(Vec<Sighting>),
}

/// The leader keeps these waiting until it has news, or for some seconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueueQuery {
    /// Answered with [`Outcome::Orders`](crate::Outcome::Orders). The number is the last [`Orders::news`].
    /// Refused with [`Refusal::NotFound`](crate::Refusal::NotFound) if the worker has left.
    Orders(Arc<str>, WorkerId, u64),
    /// Refused with [`Refusal::Changed`](crate::Refusal::Changed) while this attempt lacks a slot.
    Slot(Arc<str>, TaskId),
    /// Refused likewise while the match of this attempt is still being tried.
    Tried(Attempt),
    /// Refused likewise while the task with this [`Attempt::number`] runs, in a queue or not.
    Ended(u64),
    /// Answered at once with [`Outcome::Names`](crate::Outcome::Names): the [`Freed::Beside`] of this
    /// version's success, as they are called now that it is at this path. With no version, those of the last
    /// success at the path.
    SideInputs(Arc<str>, Name, Option<Version>),
    /// Refused with [`Refusal::Changed`](crate::Refusal::Changed) while a repeat runs that has taken the place of this
    /// provisional success.
    Repeated(TaskId),
    /// Answered at once. Refused with [`Refusal::NotFound`](crate::Refusal::NotFound) if this task of the step is
    /// known to have been no attempt.
    WasAttempt(Arc<str>, Attempt),
    /// Answered at once with [`Outcome::Crew`](crate::Outcome::Crew). Refused with
    /// [`Refusal::NotFound`](crate::Refusal::NotFound) unless the step works on parts.
    Crew(Arc<str>),
    /// Refused with [`Refusal::Changed`](crate::Refusal::Changed) until the ranks of `head` have come so far, and
    /// with the cause once they cannot.
    Ranks { head: TaskId, asker: TaskId, awaited: crate::Milestone },
}

/// What a worker is to do.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// It grows whenever there is something new for this worker.
    pub news: u64,
    /// Its claims that have not started, by number.
    pub claims: Vec<(u64, Name)>,
    pub scouting: Option<Scouting>,
    pub verdict: Option<Verdict>,
    /// With a verdict, from [`Level::SETTLED`](crate::Level::SETTLED) on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unattended: Vec<Unattended>,
}

/// An earlier step's queue that has failed, and has no worker to see whether it has been mended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unattended {
    pub step: Arc<str>,
    pub each: Arc<str>,
    pub scouting: Scouting,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scouting {
    /// In each round, the scout starts afresh from views that are up to date.
    pub round: u64,
    /// The inputs that matches wait for.
    pub inputs: Vec<(Name, InputState)>,
    /// The outputs of each successful attempt whose node was lost before it said that they had committed.
    pub orphans: Vec<(TaskId, Vec<GenId>)>,
}

/// How a step has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub succeeded: u64,
    pub given_up: u64,
    /// The first few of those, each with a clause that says why.
    pub causes: Vec<(Name, String)>,
    /// What `weir finish` said, if that ended it.
    pub finished: Option<bool>,
    /// A step that writes its input and has failed, so that matches may be missing.
    pub failed_source: Option<Arc<str>>,
}

impl Version {
    pub fn of_file(id: GenId) -> Self {
        Self(digest(id.home.0, [&id.serial.to_le_bytes()[..]]))
    }

    pub fn of(entry: &Entry) -> Self {
        match &entry.kind {
            Kind::File(file) => Self::of_file(file.current.id),
            Kind::Dir(_) if let Some(whole) = entry.store() => Self::of_file(whole.id),
            Kind::Dir(dir) => Self(digest(!dir.maker.0, [&dir.serial.to_le_bytes()[..]])),
            Kind::Symlink(_) | Kind::Pipe => Self(entry.inode),
        }
    }
}
