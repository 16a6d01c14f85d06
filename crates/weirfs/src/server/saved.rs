//! `weir wait --saved`, and the mark by which `weir down` knows that results may be unsaved.

mod leftovers;

use std::collections::hash_map::Entry as Slot;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use weir_core::{Action, Attempt, Errand, Kind, Name, Outcome, Query, Request, StepState};
use weir_node::{Doubt, Walked};
use weir_rules::{FileRule, Pipeline};

use super::Server;
use crate::folder::MAY_LACK_RESULTS;
use crate::{paths, text};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const NO_RULE: &str = "no rule gives it a save_to folder";

pub(super) async fn leave_mark(node: weir_node::Node) {
    let mut changes = node.roster_changes();
    while node.pipeline().targets().is_empty() {
        if changes.changed().await.is_err() {
            return;
        }
    }
    let mark = node.cluster().dir.join(MAY_LACK_RESULTS);
    if let Err(cause) = tokio::fs::write(&mark, "").await {
        tracing::warn!("cannot make {}: {cause}", text::path(&mark));
    }
}

impl Server {
    /// The command may have another copy of the folder than this host's.
    pub(super) async fn remove_mark_if(&self, is_all_saved: bool) {
        if is_all_saved {
            let mark = tokio::fs::remove_file(self.node.cluster().dir.join(MAY_LACK_RESULTS));
            // One that stays only has a discard refused once.
            let _ = tokio::time::timeout(std::time::Duration::from_secs(1), mark).await;
        }
    }

    /// The top of the mount stands for all that is committed by now.
    pub(super) async fn wait_saved(&self, path: &Name, caller: Option<Attempt>) -> Result<()> {
        ensure!(self.node.pipeline().saves_within(path), NO_RULE);
        if let Some(why) = self.node.pipeline().unserved_within(path) {
            bail!("{why}, and run `weir apply`");
        }
        if path.is_empty() {
            // What is on its way may be in the copy by then.
            drop(self.node.await_saved(path).await);
            Box::pin(self.check_leftovers()).await?;
        } else if !self.is_deleted_for_saving(path, caller).await? {
            Box::pin(self.wait(path, false, caller)).await?;
            self.prepare(path).await?;
        }
        match self.node.await_saved(path).await {
            Ok(()) => self.check_copies(path).await,
            Err((lost, false)) => {
                bail!("the nodes that held {lost} were lost before they had saved it")
            }
            Err((lost, true)) => bail!(
                "the nodes that held {lost} were lost before they had saved it; it has been deleted, \
                 and if they will not be back, `weir rm {}` gives it up",
                text::shell_word(&lost)
            ),
        }
    }

    async fn check_copies(&self, top: &Name) -> Result<()> {
        let Some((path, doubt)) = self.node.find_uncopied(top).await? else { return Ok(()) };
        let folder = self.node.save_to(&path).unwrap_or_default();
        match doubt {
            Doubt::Freed => bail!(
                "{path} {} to {folder:?} under that name, and weir has no copy \
                 that it can put there; write it again, or remove it",
                crate::folder::FREED_UNSAVED
            ),
            Doubt::WentBack => bail!(
                "{folder:?} has another version of {path}, which was put there by hand or by a catalog \
                 that has been lost; copy that into the mount, or `touch` the mount's to save it over that"
            ),
        }
    }

    /// Refuses a file that no rule saves, and a folder that has only such files. Links and empty folders
    /// whose tasks have not succeeded are owed from here on.
    async fn prepare(&self, path: &Name) -> Result<()> {
        let pipeline = self.node.pipeline();
        let (dir, entry) = match self.node.resolve(path, true).await {
            Ok(found) => found,
            Err(missing) if missing.is_not_dir => {
                bail!("{missing}: give the path that the link on the way leads to")
            }
            // It has been deleted since.
            Err(_) => return Ok(()),
        };
        ensure!(entry.kind != Kind::Pipe, "a pipe is not saved");
        let (mut has_files, mut has_saved) = (false, false);
        let (mut others, mut filled) = (Vec::new(), HashSet::new());
        let mut visit = |found: Walked| {
            let is_saved = pipeline.save_to(&found.path).is_some();
            filled.insert(found.dir);
            if matches!(found.entry.kind, Kind::File(_) | Kind::Symlink(_)) {
                (has_files, has_saved) = (true, has_saved || is_saved);
            }
            if is_saved && found.entry.file().is_none() {
                others.push(found);
            }
        };
        visit(Walked { dir, path: path.clone(), entry: entry.clone() });
        if let Kind::Dir(top) = entry.kind {
            self.node.walk(top, |it| visit(Walked { path: path.join(&it.path), ..it })).await;
        }
        ensure!(has_saved || !has_files, NO_RULE);

        let (mut errands, mut is_unfinished) = (Vec::new(), HashMap::new());
        for Walked { dir, path, entry } in others {
            let at = matches!(entry.kind, Kind::Symlink(_)).then_some(entry.version);
            let (dir, maker, action) = match entry.kind {
                Kind::Symlink(link) => (dir, link.maker, Action::MakeLink { target: link.target }),
                Kind::Dir(dir) if !filled.contains(&dir) => {
                    (dir, self.node.look(dir, |view| view.info().maker).await, Action::MakeFolder)
                }
                _ => continue,
            };
            let Some(Attempt { number, .. }) = maker else { continue };
            if let Slot::Vacant(slot) = is_unfinished.entry(number) {
                slot.insert(self.node.call(Request::Query(Query::Attempt(number))).await.is_err());
            }
            if is_unfinished[&number] {
                let errand = Errand::new(path, self.node.number_of(dir).await, action);
                errands.push(Errand { at, ..errand });
            }
        }
        Ok(self.node.add_errands(&errands).await?)
    }

    /// Whether what was at `path` has been deleted, and is or will be in its `save_to` folder. A copy
    /// that is there may be an earlier night's. So it counts only if its folder in the mount has lost a
    /// name, and once no writer may bring another.
    async fn is_deleted_for_saving(&self, path: &Name, caller: Option<Attempt>) -> Result<bool> {
        loop {
            let pipeline = self.node.pipeline();
            let Err(missing) = self.node.resolve(path, true).await else { return Ok(false) };
            if self.node.unsaved(path).await.iter().any(|it| it.is_owed || it.lost.is_some()) {
                // It may have come just now.
                return Ok(self.node.resolve(path, true).await.is_err());
            }
            if self.node.look(missing.dir, |view| view.info().removed_at == 0).await {
                return Ok(false);
            }
            let rules = rules_saving(&pipeline, path);
            let mut is_there = false;
            for folder in BTreeSet::from_iter(rules.iter().filter_map(|it| it.save_to.as_ref())) {
                let saved = Path::new(folder).join(paths::as_path(path));
                is_there = is_there || tokio::fs::symlink_metadata(saved).await.is_ok();
            }
            if !is_there {
                return Ok(false);
            }
            let Outcome::Steps(steps) = self.node.call(Request::Query(Query::Steps)).await? else {
                bail!("the catalog did not say which steps run")
            };
            let mut may_come = false;
            for rule in rules {
                let is_callers = |step: &str| caller.is_some_and(|caller| caller.is_of(step));
                let Some(writer) = rule.writer.as_deref() else {
                    let running: u64 = steps.values().map(|step| step.running).sum();
                    may_come |= running > u64::from(caller.is_some());
                    continue;
                };
                may_come |= match steps.get(writer) {
                    Some(step) if step.state == StepState::Failed => return Ok(false),
                    Some(step) if step.state == StepState::Succeeded => step.running > 0,
                    Some(step) if is_callers(writer) => step.running > 1,
                    Some(step) => {
                        let is_counted =
                            pipeline.steps.get(writer).is_some_and(|it| it.tasks.is_some());
                        is_counted || step.running + step.failed > 0 || step.succeeded == 0
                    }
                    None => true,
                };
            }
            if !may_come {
                // A writer may have come and gone since the first look.
                return Ok(self.node.resolve(path, true).await.is_err());
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}

/// The rules that save `path`, or may save something below it.
fn rules_saving<'a>(pipeline: &'a Pipeline, path: &Name) -> Vec<&'a FileRule> {
    let below = pipeline.files.iter().filter(|rule| rule.path.can_match_below(path));
    let rules = pipeline.saving_rule(path).into_iter().chain(below);
    rules.filter(|rule| rule.save_to.is_some()).collect()
}
