//! What a directory remembers of the work in it, and of the members that it has lost.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use weir_rules::{DirCommit, DirRule, Pipeline};

use super::{Dir, Shard};
use crate::{Attempt, DirId, Entry, Following, Incarnation, Name, Note, State, Tally, digest};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

/// Members, by the digests of their names.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Vacancies {
    /// Removed since the firing. They may come back, since the set is no larger for that.
    removed: BTreeSet<u64>,
    /// Those that the writer step has removed, or is about to. Without them the set is short.
    vacated: BTreeSet<u64>,
    #[serde(default, deserialize_with = "crate::added", skip_serializing_if = "Holds::are_none")]
    holds: Holds,
}

/// What keeps a directory from firing, or may yet. Its members do so only under `after`.
#[derive(Default, Serialize, Deserialize)]
struct Holds {
    /// Those that had failed when they were taken away, and those that a failed task has brought.
    failed: BTreeMap<u64, Attempt>,
    /// Those that a running task has [brought](Note::Brought), with its node.
    brought: BTreeMap<u64, (Attempt, Incarnation)>,
    /// The tasks that [hold](Note::Holds) it whatever its members, by their numbers.
    #[serde(
        default,
        deserialize_with = "crate::added",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    tasks: BTreeMap<u64, Attempt>,
}

impl Holds {
    fn are_none(&self) -> bool {
        self.failed.is_empty() && self.brought.is_empty() && self.tasks.is_empty()
    }

    /// False if none of the bringers `has_failed`.
    fn fail(&mut self, has_failed: impl Fn(Attempt, Incarnation) -> bool) -> bool {
        let before = self.brought.len();
        let failed = self.brought.extract_if(.., |_, &mut (task, node)| has_failed(task, node));
        self.failed.extend(failed.map(|(name, (task, _))| (name, task)));
        self.brought.len() != before
    }
}

impl Shard {
    pub(super) fn note(&mut self, id: DirId, note: Note) {
        let Some(dir) = self.dirs.get_mut(&id) else { return };
        let work = &mut dir.info.work;
        match note {
            Note::WrittenAt(at) => work.written_at = work.written_at.max(at),
            Note::Sealed(number) => work.sealed_at = work.sealed_at.max(number),
            Note::FilledAt(_) | Note::Prepared => {}
            Note::Accepted(number) => work.accepted = work.accepted.max(number),
            Note::Heir(heir) => {
                work.sealed_at = 0;
                work.heir = work.heir.filter(|it| it.number > heir.number).or(Some(heir))
            }
            Note::Vacating(name) if dir.entries.contains(&name) => {
                dir.vacancies.vacated.insert(digest(0, [&name[..]]));
            }
            Note::Vacating(_) => {}
            Note::Holds(task) if !dir.info.fired => {
                dir.vacancies.holds.tasks.insert(task.number, task);
            }
            Note::Holds(_) => {}
            Note::Mended(number) => {
                dir.vacancies.holds.tasks.remove(&number);
                dir.vacancies.holds.failed.retain(|_, task| task.number != number);
                let remake = dir.info.times.lineage.remake.take_if(|it| it.by.number == number);
                remake.inspect(|it| dir.info.made_at = dir.info.made_at.min(it.made_at));
            }
            Note::Brought { name, inode, by, node } => {
                if !dir.info.fired && dir.entries.get(&name).is_some_and(|it| it.inode == inode) {
                    dir.vacancies.holds.brought.insert(digest(0, [&name[..]]), (by, node));
                }
            }
            Note::BringerEnded { by, is_well } => {
                let holds = &mut dir.vacancies.holds;
                holds.fail(|task, _| task == by && !is_well && !dir.info.fired);
                holds.brought.retain(|_, (task, _)| *task != by);
            }
            Note::Shared => dir.info.times.lineage.is_shared = true,
            Note::Remade(remake) => dir.info.times.lineage.remake = Some(Box::new(remake)),
            Note::NewNight { began, written_at } => {
                let rule = self.rules.pipeline.dir_rule(&dir.info.path);
                if let Some(rule) = rule.filter(|_| dir.info.worked_at() < began) {
                    dir.info.work.written_at = written_at;
                    dir.vacancies.holds.tasks.retain(|&number, _| number > began);
                    dir.reopen(rule);
                }
            }
            Note::Filling(filler) => dir.info.filler = Some(Box::new(filler)),
            Note::Filled { by, is_well } => {
                if dir.info.filler.as_ref().is_some_and(|it| (it.node, it.pid) == (by.node, by.pid))
                {
                    let failed = crate::Filler { has_failed: true, ..by };
                    dir.info.filler = (!is_well).then(|| Box::new(failed));
                }
            }
            Note::Dated { at_ns, mtime_ns, touch } => {
                let times = &mut dir.info.times;
                times.advance(at_ns);
                (times.mtime_ns, times.touch) = (mtime_ns, touch.map(Box::new));
            }
        }
        self.touched.push(id);
    }

    /// Holds the directories into which lost tasks have brought members.
    pub(super) fn fail_bringers(&mut self, is_lost: impl Fn(&Self, Attempt, Incarnation) -> bool) {
        let mut dirs = std::mem::take(&mut self.dirs);
        for (&id, Dir { vacancies: Vacancies { holds, .. }, info, .. }) in &mut dirs {
            if holds.fail(|task, node| !info.fired && is_lost(self, task, node)) {
                self.touched.push(id);
            }
            holds.brought.retain(|_, &mut (task, node)| !is_lost(self, task, node));
        }
        self.dirs = dirs;
    }

    /// Comes with each name that is made, removed or renamed in a directory.
    pub(super) fn date(&mut self, id: DirId, output: &Output) {
        if let Some(dir) = self.dirs.get_mut(&id).filter(|_| output.at_ns != 0) {
            dir.info.times.advance(output.at_ns);
        }
    }
}

impl Dir {
    /// Takes back an earlier night's firing, unless that was short, or was for a count that is still met.
    /// A count that was lowered goes too, unless that was done ahead of the first file.
    fn reopen(&mut self, rule: &DirRule) {
        let info = &mut self.info;
        let of_rule =
            if let DirCommit::Files { count, .. } = rule.commit { Some(count) } else { None };
        let is_met =
            info.expected_files.or(of_rule).is_some_and(|count| info.tally.committed >= count);
        let is_unused = !info.fired && info.removed_at == 0 && info.tally == Tally::default();
        if is_unused || info.short.is_some() || info.fired && is_met {
            return;
        }
        // That night's shortage is not this one's.
        info.expected_files.take_if(|expected| of_rule.is_none_or(|count| *expected < count));
        // Its old flag may still be there, and then it fires again at once.
        if std::mem::take(&mut info.fired) && !matches!(rule.commit, DirCommit::After(_)) {
            (self.vacancies, info.work.missing) = Default::default();
        }
    }

    /// Comes before [`Self::note_member`], as a member's entry changes from `old` to `new`. Taking a failed member
    /// away does not undo its failure, whoever does it.
    pub(super) fn note_change(
        &mut self,
        (pipeline, following): (&Pipeline, &Following),
        name: &Name,
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) {
        let Vacancies { removed, vacated, holds: Holds { failed, brought, .. } } =
            &mut self.vacancies;
        let info = &mut self.info;
        let path = || info.path.join(name);
        let is_readers = |task: Attempt| pipeline.lets_reader_add(&path(), |step| task.is_of(step));
        let name = || digest(0, [&name[..]]);
        // A link or a folder that only gets other attributes is still its bringer's.
        if old.zip(new).is_some_and(|(old, new)| new.member().is_none() && old.inode == new.inode) {
            return;
        }
        if !brought.is_empty() {
            brought.remove(&name());
        }
        let written_ns = old.map_or(0, |it| it.meta.ctime_ns);
        let Some(new) = new else {
            match old.and_then(Entry::member) {
                Some(old) if !matches!(old.state, State::Failed(_)) => {}
                Some(_) if info.fired && old.is_some_and(|it| is_new_and(it, is_readers)) => {}
                Some(_) if info.fired => _ = vacated.insert(name()),
                Some(old) => {
                    // Nothing tells a draft from a member, and only `weir expect` or the name's return ends this hold.
                    let is_missed = || {
                        following.is(Since::AllFailuresAreMissed)
                            || pipeline.singles_out_input(&path())
                    };
                    let nobody = || is_missed().then(|| Attempt::nobody(written_ns));
                    failed.extend(old.failed_attempt().or_else(nobody).map(|task| (name(), task)));
                }
                None => {}
            }
            return;
        };
        if !failed.is_empty() && new.member().is_none_or(|it| it.state.sum().is_some()) {
            failed.remove(&name());
        }
        // Others have emptied it, and it is being filled again. So the rest are to come back too.
        let Tally { growing, committed, failed } = info.tally;
        let is_first = old.is_none() && new.member().is_some() && growing + committed + failed == 1;
        if info.fired && is_first && removed.contains(&name()) && !vacated.contains(&name()) {
            vacated.extend(removed.iter());
            info.work.missing = removed.len() as u64;
        }
    }

    /// As for a member that can never come back, since none has the empty name.
    pub(super) fn hold_for(&mut self, maker: Attempt) {
        self.vacancies.holds.failed.insert(digest(0, [&b""[..]]), maker);
    }

    /// See [`Work::held_for`](crate::Work::held_for). A count is not met without such a member.
    pub(super) fn held_for(&self, rule: Option<&DirRule>) -> Option<Attempt> {
        let Holds { failed, tasks, .. } = &self.vacancies.holds;
        let first = match rule?.commit {
            DirCommit::After(_) => failed.values().chain(tasks.values()).next(),
            DirCommit::Exit => tasks.values().next(),
            DirCommit::Files { .. } | DirCommit::Maker => None,
        };
        first.copied().filter(|_| !self.info.fired && self.info.expected_files.is_none())
    }

    /// Follows a member's name as it comes or goes.
    pub(super) fn note_member(&mut self, name: &Name, is_there: bool) {
        let (Vacancies { removed, vacated, .. }, name) =
            (&mut self.vacancies, digest(0, [&name[..]]));
        if is_there || !self.info.fired {
            self.info.work.missing -= u64::from(vacated.remove(&name) & removed.remove(&name));
        } else if removed.insert(name) {
            self.info.work.missing += u64::from(vacated.contains(&name));
        }
    }

    pub(super) fn has_had(&self, name: &Name) -> bool {
        self.vacancies.removed.contains(&digest(0, [&name[..]]))
    }

    /// The operator has settled for the members that are left.
    pub(super) fn excuse_missing(&mut self) {
        self.vacancies.vacated.clear();
        self.vacancies.holds.failed.clear();
        self.vacancies.holds.tasks.clear();
        self.info.work.missing = 0;
    }
}

/// Whether a file that has failed had no earlier version, and `is_it` holds for its task.
fn is_new_and(entry: &Entry, is_it: impl Fn(Attempt) -> bool) -> bool {
    let new = entry.file().filter(|file| file.previous.is_none());
    new.and_then(|file| file.current.failed_attempt()).is_some_and(is_it)
}
