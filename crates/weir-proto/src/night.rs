//! Which night a directory belongs to, and so which of a step's successes may fire it.
//!
//! A step's night runs from one `weir reset` to the next. All times are versions of the root group.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use weir_rules::DirRule;

use crate::{Attempt, DirInfo, Filler, Generation, Incarnation, Name, Roster, StepState};

/// Stands for every step. No step has this name.
pub const ALL_STEPS: &str = "";

/// What the roster knows of a step's nights.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nights {
    pub began: u64,
    /// The last night that ended in success, and when that came. A reset may overtake the firing.
    pub last_success: Option<(Range<u64>, u64)>,
    /// Known from [`Level::SETTLED`](crate::Level::SETTLED) on.
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub dusk: Option<Dusk>,
}

/// When a night began, by the clock. Only that can date what is outside the catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dusk {
    pub at_ns: i64,
    /// It began with the cluster, so nothing was left to save of an earlier one.
    pub is_first: bool,
    /// It may have begun earlier, under a level that noted no times.
    #[serde(default)]
    pub is_latest: bool,
}

/// What has been done in and below a directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// When a task of its rule's writer started that has added a name. It is renewed once a night.
    pub written_at: u64,
    /// Log formats 5 to 8 have this and the next, for what others had added. Nothing reads them.
    pub filled_at: u64,
    pub is_prepared: bool,
    /// The last task that has changed it as a repeat of its maker.
    pub heir: Option<Attempt>,
    /// The number of a failed maker that no longer answers for it.
    pub accepted: u64,
    /// How many members its writer has removed since it fired, and has yet to put back.
    pub missing: u64,
    /// Logs and snapshots of format 8 and before may set it. Nothing goes by it.
    #[serde(default, deserialize_with = "crate::added")]
    pub sealed_at: u64,
    /// Under `after`, a task whose failed member has been taken away. It does not fire until that member is back
    /// or the task has succeeded. So it is with a task that has made it after its flag, or in place of a held one,
    /// and under `"exit"` too with one that [holds](Note::Holds) it.
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub held_for: Option<Attempt>,
}

/// What decides whether a directory under `"exit"` can stand for the one whose place it has taken, and which store
/// it belongs to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Another task of its maker's step has added to it, so one repeat does not fill it again.
    pub is_shared: bool,
    pub remake: Option<Box<Remake>>,
    /// See [`DirInfo::store`].
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Option::is_none")]
    pub store: Option<Box<crate::InStore>>,
}

/// A task has put a directory in place of one that it alone had filled. Once it has succeeded, the new one gets
/// the old one's [`DirInfo::made_at`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remake {
    pub by: Attempt,
    pub made_at: u64,
}

impl Lineage {
    pub fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

/// What a directory is told ahead of a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    WrittenAt(u64),
    /// In logs of formats 5 to 8, as is the next. They do nothing.
    FilledAt(u64),
    Prepared,
    Heir(Attempt),
    /// The operator takes it as the attempt with this number left it.
    Accepted(u64),
    /// A task of its rule's writer is about to remove this member.
    Vacating(Name),
    /// See [`Work::sealed_at`].
    Sealed(u64),
    /// A program sets its modification time. See [`crate::DirTimes`].
    Dated {
        at_ns: i64,
        mtime_ns: i64,
        touch: Option<crate::Touch>,
    },
    /// The task of the attempt with this number has succeeded. See [`DirInfo::awaited_task`].
    Mended(u64),
    /// It is to be filled in the night that `began` then, so a firing from before that is void.
    NewNight {
        began: u64,
        written_at: u64,
    },
    Filling(Filler),
    /// That process has ended, or the operator takes the directory as it is.
    Filled {
        by: Filler,
        is_well: bool,
    },
    /// See [`Lineage`]. Both need [`Level::SETTLED`](crate::Level::SETTLED).
    Shared,
    Remade(Remake),
    /// A task on `node` has brought this member, which is no file. It holds the directory if that task fails, or
    /// is lost with its node. This and the next need the same level.
    Brought {
        name: Name,
        inode: u64,
        by: Attempt,
        node: Incarnation,
    },
    BringerEnded {
        by: Attempt,
        is_well: bool,
    },
    /// This task is changing its members, which nothing else would keep it from firing without. It is
    /// [held](Work::held_for) until that task or a retry of it has succeeded.
    Holds(Attempt),
}

impl DirInfo {
    /// Whoever has given it another name has taken it for finished.
    pub fn filler_at(&self, path: &Name) -> Option<Filler> {
        self.filler.as_deref().copied().filter(|it| it.path == crate::digest(0, [&path[..]]))
    }

    /// The task that answers for what is in it.
    pub fn last_maker(&self) -> Option<Attempt> {
        self.work.heir.or(self.maker).filter(|maker| maker.number != self.work.accepted)
    }

    /// A task whose success it must be told of before it can fire.
    pub fn awaited_task(&self) -> Option<Attempt> {
        self.work.held_for.or(self.times.lineage.remake.as_ref().map(|it| it.by))
    }

    /// A time in the last night in which it was made or written in.
    pub fn worked_at(&self) -> u64 {
        self.work.written_at.max(self.made_at).max(self.maker.map_or(0, |maker| maker.number))
    }

    /// Whether it has fired under the rule of `path`, and is whole. One that has just been renamed to there
    /// still shows how it fared under its old rule.
    pub fn is_complete_at(&self, path: &Name) -> bool {
        let is_whole = || self.fired && !self.is_broken();
        self.head().map_or_else(is_whole, |it| it.state.sum().is_some()) && self.path == *path
    }

    /// Whether a member that it needs has failed, or has been taken away since it fired.
    pub fn is_broken(&self) -> bool {
        self.tally.failed > 0 && !self.may_fire_short() || self.has_lost_members()
    }
}

impl Roster {
    /// When `step` was last reset.
    pub fn night_began(&self, step: &str) -> u64 {
        let nights = [step, ALL_STEPS].into_iter().filter_map(|step| self.nights.get(step));
        nights.map(|nights| nights.began).max().unwrap_or(0)
    }

    /// When the night of `step` began, or else that of all steps.
    pub fn dusk(&self, step: Option<&str>) -> Option<Dusk> {
        step.into_iter().chain([ALL_STEPS]).filter_map(|step| self.nights.get(step)?.dusk).max()
    }

    /// Tonight's clean retry for which `version` was restored. Until that has succeeded, it is an older version.
    pub fn retry_awaited_for(&self, version: &Generation) -> Option<Attempt> {
        let retry = *version.rare.restored_for.as_deref()?;
        let step = self.rules.pipeline.steps.keys().find(|step| retry.is_of(step))?;
        (retry.number > self.night_began(step)).then_some(retry)
    }

    /// Whether `step` has succeeded, and has done so since each of these attempts started.
    pub fn has_succeeded_since(&self, step: &str, attempts: &[u64]) -> bool {
        let at = self.succeeded_at.get(step).copied().unwrap_or(0);
        self.step(step) == StepState::Succeeded && attempts.iter().all(|&number| number < at)
    }

    /// Whether `rule`'s writer has succeeded since `dir` was made, in the night that `dir` belongs to.
    pub fn has_succeeded_for(&self, rule: &DirRule, dir: &DirInfo) -> bool {
        let Some(step) = rule.writer.as_deref() else { return false };
        let made = dir.maker.filter(|maker| maker.is_of(step)).map_or(0, |maker| maker.number);
        let worked_at = match dir.work.written_at.max(made) {
            // It may have been made ahead for another night, unless the rule has no other directory.
            0 if rule.path.wildcards() > 0 => return false,
            0 => None,
            at => Some(at),
        };
        let is_tonights = self.step(step) == StepState::Succeeded
            && dir.made_at < self.succeeded_at.get(step).copied().unwrap_or(1)
            && worked_at.is_none_or(|at| at >= self.night_began(step));
        let earlier = self.nights.get(step).and_then(|nights| nights.last_success.as_ref());
        let is_of = |night: &Range<u64>| worked_at.is_none_or(|at| night.contains(&at));
        is_tonights || earlier.is_some_and(|(night, at)| is_of(night) && dir.made_at < *at)
    }

    /// Whether the directories that fire on `step`'s success must first wait for that to be final.
    pub fn may_take_back(&self, step: &str) -> bool {
        self.provisional.get(step) == Some(&true)
            && self.rules.pipeline.leaves_files_to_settle(step)
    }

    /// What `step`'s nights are after a reset at `version`.
    pub fn next_night(&self, step: &str, version: u64) -> Nights {
        let success =
            self.succeeded_at.get(step).filter(|_| self.step(step) == StepState::Succeeded);
        let success = success.map(|&at| (self.night_began(step)..version, at));
        let earlier = || self.nights.get(step)?.last_success.clone();
        Nights { began: version, last_success: success.or_else(earlier), dusk: None }
    }
}
