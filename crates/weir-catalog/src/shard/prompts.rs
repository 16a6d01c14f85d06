//! Finding the files to free and the directories to fire, for what has happened in other groups.
//!
//! The views say which may be due. Each is then looked at again under a [`Proof`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use weir_rules::DirCommit;

use super::{NAMED_IN_STATS, Shard};
use crate::client::Client;
use crate::view::{Moment, Proof, Views};
use crate::{Awaited, DirId, GenId, Name, State, Upkeep};
use weir_proto::outbox::Outbox;

/// So many outputs that commit between two looks are the start of a burst. Freeing their inputs would take a
/// fifth of each catalog thread from the commits that follow, so that waits.
const BURST: usize = 32;
const BURST_LASTS: Duration = Duration::from_millis(400);
/// How long freeing then goes on before it gives way again.
const FREEING_LASTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Prompts {
    /// When freeing last began again after a burst, or when it will.
    frees_from: Duration,
    /// What seems due, since when, and for which path. That of a directory is its own.
    files: BTreeMap<GenId, (Moment, Name)>,
    dirs: BTreeMap<DirId, (Moment, Name)>,
    rules_version: u64,
    /// What has been proposed lately, and need not be again yet.
    freeing: BTreeSet<GenId>,
    firing: BTreeSet<DirId>,
    /// The files whose outputs, at the last look, were committed and did not free them.
    staying: Vec<GenId>,
    /// The files that an output is to free though it was not made from them, with that output and the number
    /// of its [`Effect::Protect`](crate::Effect::Protect).
    protections: BTreeMap<GenId, (GenId, u64)>,
    /// Whether the last look has left a file for want of that.
    pub awaits_protection: bool,
}

impl Prompts {
    pub fn propose_again(&mut self) {
        self.freeing.clear();
        self.firing.clear();
    }

    /// See [`ShardStats::unopened`](crate::ShardStats::unopened).
    pub fn unopened(&self, shard: &Shard) -> (u64, Vec<Name>) {
        // No look comes after the last kept file has gone.
        let staying = if shard.index.kept_until.is_empty() { &[] } else { &self.staying[..] };
        let paths = staying.iter().filter_map(|&id| shard.path_of(id)).take(NAMED_IN_STATS);
        (staying.len() as u64, paths.collect())
    }

    pub fn look(
        &mut self,
        shard: &Shard,
        views: &mut Views,
        client: &mut Client,
        out: &mut Outbox,
    ) -> Vec<Upkeep> {
        let rules_version = shard.rules.version;
        if self.rules_version != rules_version {
            *self = Self { rules_version, ..Self::default() };
        }
        let is_kept =
            |id| shard.generation(id).is_some_and(|it| matches!(it.state, State::Committed(_)));
        self.protections.retain(|&id, _| is_kept(id));
        let (now, protecting) = (views.moment(), client.protecting.clone());
        let mut unprotected = BTreeMap::<GenId, Vec<GenId>>::new();
        self.awaits_protection = false;
        let mut prove = |since, is_due: &dyn Fn(&mut Proof<'_>) -> bool| {
            let mut proof = Proof::new(views, client, out, since);
            is_due(&mut proof).then(|| proof.holds())
        };
        let since = |earlier: Option<(Moment, Name)>, path: &Name| {
            earlier.filter(|earlier| earlier.1 == *path).map_or(now, |earlier| earlier.0)
        };

        let (mut earlier, mut generations) = (std::mem::take(&mut self.files), Vec::new());
        let (staying, is_freeing) =
            (std::cell::RefCell::new(Vec::new()), out.now >= self.frees_from);
        for (dir, waiting) in shard.index.kept_until.iter().filter(|_| is_freeing) {
            let seeming = std::cell::RefCell::new(Vec::new());
            prove(None, &|proof| {
                let Some(view) = proof.outputs(dir).filter(|it| !it.is_empty()) else {
                    return false;
                };
                let unproposed = waiting.iter().filter(|(_, id)| !self.freeing.contains(id));
                // Thousands may wait for one file, whose entry then lists them all.
                for (name, kept) in &unproposed.chunk_by(|&(name, _)| name) {
                    let awaited = view.get(name).and_then(|it| Awaited::new(dir.join(name), it));
                    let Some(awaited) = awaited else { continue };
                    for kept @ (_, id) in kept {
                        match frees(shard, &awaited, *id) {
                            Some(unaware) => seeming.borrow_mut().push((kept, unaware)),
                            None => staying.borrow_mut().push(*id),
                        }
                    }
                }
                true
            });
            let seeming = seeming.into_inner();
            let outputs = seeming.iter().map(|((name, _), _)| name).dedup();
            if out.now >= self.frees_from + FREEING_LASTS && outputs.count() >= BURST {
                self.frees_from = out.now + BURST_LASTS;
                continue;
            }
            for ((name, id), unaware) in seeming {
                if let Some(output) = unaware {
                    let asked = self.protections.get(id).filter(|it| it.0 == output);
                    if asked.is_none() {
                        unprotected.entry(output).or_default().push(*id);
                    }
                    if asked.is_none_or(|(_, number)| protecting.contains(number)) {
                        self.awaits_protection = true;
                        continue;
                    }
                }
                let path = dir.join(name);
                let since = since(earlier.remove(id), &path);
                // The views are those in which it has just seemed due.
                match prove(Some(since), &|proof| proof.outputs(dir).is_some()) {
                    Some(true) => generations.push(*id),
                    _ => _ = self.files.insert(*id, (since, path)),
                }
            }
        }
        if is_freeing {
            self.staying = staying.into_inner();
        }
        self.freeing.extend(&generations);
        let mut work = Vec::new();
        work.extend(
            (!generations.is_empty()).then_some(Upkeep::Free { generations, rules_version }),
        );

        let mut earlier = std::mem::take(&mut self.dirs);
        for &dir in &shard.index.unfired {
            let is_due = |proof: &mut Proof<'_>| fires(shard, dir, proof);
            if self.firing.contains(&dir) || prove(None, &is_due).is_none() {
                continue;
            }
            let path = &shard.dirs[&dir].info.path;
            let since = since(earlier.remove(&dir), path);
            if prove(Some(since), &is_due) == Some(true) {
                self.firing.insert(dir);
                work.push(Upkeep::fire(dir, path, rules_version));
            } else {
                self.dirs.insert(dir, (since, path.clone()));
            }
        }
        if !unprotected.is_empty() {
            let number = client.protect(Vec::from_iter(unprotected.clone()), out);
            for (output, inputs) in unprotected {
                self.protections.extend(inputs.into_iter().map(|id| (id, (output, number))));
            }
        }
        work
    }
}

/// `None` unless `output` frees `kept`. It then gives the output's id if that was not made from it, so that its task
/// has not seen to their disks.
fn frees(shard: &Shard, output: &Awaited, kept: GenId) -> Option<Option<GenId>> {
    let (kept, path) = shard.generation(kept).zip(shard.path_of(kept))?;
    let is_freed = output.frees(&kept, &path, shard.rules.pipeline.file_rule(&path)?);
    // Of the tasks that have filled a store, some may know nothing of the input.
    is_freed.then(|| (output.is_store || !output.is_made_from(&kept, &path)).then(|| output.id()))
}

/// Whether a directory's `exit` or `after` rule is met.
fn fires(shard: &Shard, dir: DirId, proof: &mut Proof<'_>) -> bool {
    let Some(dir) = shard.dirs.get(&dir).filter(|dir| dir.info.is_quiet()) else {
        return false;
    };
    shard.rules.pipeline.dir_rule(&dir.info.path).is_some_and(|rule| match &rule.commit {
        DirCommit::Files { .. } | DirCommit::Maker => false,
        DirCommit::Exit => {
            let roster = proof.roster();
            roster.has_succeeded_for(rule, &dir.info)
                && !rule.writer.as_ref().is_some_and(|step| roster.may_take_back(step))
        }
        DirCommit::After(paths) => paths
            .iter()
            .all(|path| proof.is_complete(&path.expand(&rule.path, &dir.info.path)[..].into())),
    })
}
