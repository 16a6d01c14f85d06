//! What a shard does when the roster changes. Above all, a dead node's growing files fail.

use std::sync::Arc;

use weir_rules::{Copies, DirCommit, Pipeline};

use super::commit_or_fail::Holders;
use super::{Dir, Shard};
use crate::{Entry, Failure, Following, Generation, Refusal, Roster, Rules, Seconds, State};
use weir_proto::output::Output;
use weir_proto::shard_types::Since;

const LOST_DISKS: &str = "its part of the catalog lost most of its disks";

impl Shard {
    /// Whether this shard has acted on all that `roster` says.
    pub fn is_following(&self, roster: &Roster) -> bool {
        let wanted = Following::of(roster, 0, 0);
        let ours = &self.following;
        (&ours.floors, &ours.draining, ours.rules_version, ours.edition)
            == (&wanted.floors, &wanted.draining, wanted.rules_version, wanted.edition)
            && ours.racks == wanted.racks
    }

    pub(super) fn follow(
        &mut self,
        mut following: Following,
        output: &mut Output,
    ) -> Result<(), Refusal> {
        if following.version <= self.following.version {
            return Ok(());
        }
        // As if their home had asked just before its retirement. Most are of other shards.
        for it in std::mem::take(&mut following.sealed) {
            let holders = Holders::Sealed(Seconds { second: it.second, third: it.third });
            drop(self.commit(it.generation, it.sum, holders, it.mtime_ns, it.made_from, output));
        }
        let new_rules = following.rules_version != self.rules.version;
        let (mut is_judged_anew, old_rules) = (false, self.rules.pipeline.clone());
        if new_rules {
            let rules = Rules::try_from((following.rules_version, following.rules.clone()));
            let old = std::mem::replace(&mut self.rules, rules.map_err(Refusal::Invalid)?);
            is_judged_anew = !self.is_judged_as_by(&old.pipeline);
            self.touched.extend(self.dirs.keys());
        }
        let old = std::mem::replace(&mut self.following, following);
        if is_judged_anew || old.edition != self.following.edition {
            self.reindex();
        } else if old.draining != self.following.draining || old.racks != self.following.racks {
            let entries = self.dirs.values().flat_map(|dir| dir.entries.whole().values());
            self.index.judge_holders_anew(&self.following, entries);
        }
        self.leave_edition_1(old.edition, output.version);
        if new_rules {
            self.follow_targets(&old_rules, output);
            self.follow_copies(&old_rules, output);
        }
        if self.following.is(Since::StoresHaveCopies) && !old.is(Since::StoresHaveCopies) {
            self.follow_copies(&Pipeline::default(), output);
        }
        if new_rules && self.following.is(Since::NewRulesDateFiles) {
            self.date_directories(&old_rules);
            self.mark_newly_kept(&old_rules, output);
        }
        if new_rules && self.following.is(Since::FailuresOutlastFiles) {
            self.leave_out_latecomers(output);
        }
        if new_rules {
            self.doubt_if_mending(Vec::from_iter(self.dirs.keys().copied()));
        }
        self.end_lost_removals(output.version);
        self.stores.touch_all();
        if old.floors != self.following.floors {
            self.retire(output);
        }
        Ok(())
    }

    /// A directory that new rules bring under `"exit"` has been told of no night. It is of that of its
    /// latest file from a task. Before edition 5, any other name made it of this one.
    fn date_directories(&mut self, old: &Pipeline) {
        let unsigned =
            (!self.following.is(Since::OnlyTasksDateDirectories)).then_some(self.following.version);
        for Dir { info, entries, .. } in self.dirs.values_mut() {
            let [before, writer] = [old, &self.rules.pipeline].map(|pipeline| {
                let rule = pipeline.dir_rule(&info.path);
                rule.filter(|rule| rule.commit == DirCommit::Exit)?.writer.as_ref()
            });
            if writer.is_some() && writer != before && !info.fired {
                let began = |entry: Entry| Some(entry.file()?.current.signature?.number);
                let latest =
                    entries.iter().filter_map(|(_, entry)| began(entry).or(unsigned)).max();
                info.work.written_at = latest.unwrap_or(0).max(info.work.written_at);
            }
        }
    }

    /// Gives files the copies that the rules ask for, unless `old` ones have asked for the same.
    fn follow_copies(&mut self, old: &Pipeline, output: &mut Output) {
        let new = self.rules.pipeline.clone();
        let [before, now] = [old, &new].map(|it| {
            let rules = it.files.iter().map(|rule| (&rule.path, rule.copies));
            Vec::from_iter(rules.rev().skip_while(|(_, copies)| *copies == Copies::default()))
        });
        if before != now && !now.is_empty() {
            self.edit_all(output, |shard, generation| {
                shard.is_behind_its_rule(generation).then(|| generation.clone())
            });
        }
    }

    /// Whether putting it back under its name would raise its copies.
    pub(super) fn is_behind_its_rule(&self, generation: &Generation) -> bool {
        let path = self.path_of(generation.id);
        path.is_some_and(|path| {
            generation.has_fewer(self.following.copies(&self.rules.pipeline, &path))
        })
    }

    /// Marks the files of which new rules would free any version, and the old did not for that path.
    fn mark_newly_kept(&mut self, old: &Pipeline, output: &mut Output) {
        let new = self.rules.pipeline.clone();
        let [before, now] = [old, &new].map(|it| {
            Vec::from_iter(it.files.iter().map(|rule| (&rule.path, &rule.keep, rule.any_version)))
        });
        if before == now || !new.files.iter().any(|rule| rule.any_version) {
            return;
        }
        self.edit_all(output, |shard, generation| {
            let is_freed = matches!(generation.state, State::Freed(_));
            let path = shard.path_of(generation.id).filter(|_| !is_freed)?;
            new.any_version_kept_until(&path)
                .filter(|now| old.any_version_kept_until(&path).as_ref() != Some(now))?;
            let mut older = generation.clone();
            older.rare.predates_keep = true;
            Some(older)
        });
    }

    /// Fails the growing files of retired incarnations, frees their locks, and strikes them from all
    /// holders.
    pub(super) fn retire(&mut self, output: &mut Output) {
        self.free_retired_locks(output.version);
        self.revoke_retired_grants();
        self.forget_retired_fences();
        self.fail_bringers(|shard, _, node| shard.is_retired(node));
        self.fail_authors(output, |shard, _, node| {
            let (name, _) = shard.following.floors.get(&node.node())?;
            shard.is_retired(node).then(|| format!("its writer's node {name} was lost"))
        });
        self.edit_all(output, |shard, old| {
            let is_orphan = old.state == State::Growing && shard.is_retired(old.id.home);
            let is_hit = is_orphan || old.holders.iter().any(|&holder| shard.is_retired(holder));
            let mut new = is_hit.then(|| old.clone())?;
            new.holders.retain(|&holder| !shard.is_retired(holder));
            if is_orphan {
                let (name, _) = shard.following.floors.get(&old.id.home.node())?;
                let cause = format!("its writer's node {name} was lost");
                let at_ns = shard.following.at_ns;
                new.state = State::Failed(Arc::new(Failure { cause, at_ns, safe_bytes: 0 }));
            }
            Some(new)
        });
    }

    /// Goes on from `version`, having lost whatever came after it. Every view is replaced.
    pub fn reform(&mut self, version: u64, at_ns: i64, output: &mut Output) {
        self.lost_versions.push(version + 1..output.version);
        self.edit_all(output, |_, old| Some(after_a_loss(old, at_ns)));
        self.force_replacements(output);
        self.fail_authors(output, |_, _, _| Some(LOST_DISKS.into()));
        self.stores.touch_all();
        if !self.stores.is_empty() {
            self.conclude_all(output);
        }
        self.touched.clear();
        self.has_met_transfer = false;
        for dir in self.dirs.values_mut() {
            (dir.version, dir.info.removed_at) = (output.version, output.version);
        }
        (self.dropped_at, self.reformed_ns) = (output.version, Some(at_ns));
    }
}

/// Any fate, claim or release may have been lost. So a growing file fails, and copies must be claimed again.
pub(super) fn after_a_loss(old: &Generation, at_ns: i64) -> Generation {
    let mut new = Generation { holders: Vec::new(), ..old.clone() };
    if new.state == State::Growing {
        let cause = LOST_DISKS.into();
        new.state = State::Failed(Arc::new(Failure { cause, at_ns, safe_bytes: 0 }));
    }
    new
}
