//! A wait for a name that the mount does not have. Its copy may be tonight's, or an earlier night's.

use std::collections::BTreeSet;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use weir_core::{Attempt, Name, Outcome, Query, Request, StepReport, StepState, Topic};
use weir_rules::{FileRule, Pipeline};

use super::LOOK_EVERY;
use crate::paths;
use crate::server::Server;

impl Server {
    /// Whether what was at `path` has been saved and deleted. A copy counts only if its folder in the mount
    /// has lost a name, if it is tonight's, and once no writer may bring another.
    pub(in crate::server) async fn is_saved_and_deleted(
        &self,
        path: &Name,
        caller: Option<Attempt>,
    ) -> Result<bool> {
        loop {
            let pipeline = self.node.pipeline();
            let Err(missing) = self.node.resolve(path, true).await else { return Ok(false) };
            if self.node.look(missing.dir, |view| view.info().removed_at == 0).await
                || !self.has_copy(path).await
            {
                return Ok(false);
            }
            let Outcome::Steps(steps) = self.node.call(Request::Query(Query::Steps)).await? else {
                bail!("the catalog did not say which steps run")
            };
            let is_callers = |step: &str| caller.is_some_and(|caller| caller.is_of(step));
            let mut may_come = false;
            for writer in writers_of(&pipeline, path) {
                let Some(writer) = writer else {
                    let running: u64 = steps.values().map(|step| step.running).sum();
                    may_come |= running > u64::from(caller.is_some())
                        || caller.is_none() && steps.values().any(has_open_queue);
                    continue;
                };
                may_come |= match steps.get(writer) {
                    Some(step) if step.state == StepState::Failed => return Ok(false),
                    Some(step) if step.state == StepState::Succeeded => step.running > 0,
                    Some(step) if is_callers(writer) => step.running > 1,
                    Some(step) => {
                        let is_counted =
                            pipeline.steps.get(writer).is_some_and(|it| it.tasks.is_some());
                        is_counted
                            || has_open_queue(step)
                            || step.running + step.failed > 0
                            || step.succeeded == 0
                    }
                    None => true,
                };
            }
            if !may_come {
                // A writer may have come and gone since the first look.
                return Ok(self.node.resolve(path, true).await.is_err()
                    && self.has_tonights_copy(path).await?);
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The catalog keeps nothing of a name that has been saved and deleted, so only the copy's times can tell.
    async fn has_tonights_copy(&self, path: &Name) -> Result<bool> {
        self.await_saved(path).await?;
        self.node.sync(Topic::Roster).await;
        let (pipeline, mut newest) = (self.node.pipeline(), Age::Earlier);
        let writers = writers_of(&pipeline, path).into_iter();
        let Some(dusk) = self.node.roster(|all| writers.filter_map(|it| all.dusk(it)).max()) else {
            return Ok(true);
        };
        for rule in rules_saving(&pipeline, path) {
            let copy =
                Path::new(rule.save_to.as_deref().unwrap_or_default()).join(paths::as_path(path));
            let age = tokio::task::spawn_blocking(move || age_of(&copy, dusk.at_ns, dusk.is_first))
                .await?;
            newest = newest.max(age.context("cannot read its copy")?);
        }
        ensure!(
            newest == Age::Tonight || newest == Age::Earlier && !dusk.is_latest,
            "the mount does not have it, and its copy's times do not show which night that is of; \
             wait for such a file before you delete it"
        );
        Ok(newest == Age::Tonight)
    }

    pub(in crate::server) async fn has_copy(&self, path: &Name) -> bool {
        let pipeline = self.node.pipeline();
        let rules = rules_saving(&pipeline, path);
        for folder in BTreeSet::from_iter(rules.iter().filter_map(|it| it.save_to.as_ref())) {
            if tokio::fs::symlink_metadata(Path::new(folder).join(paths::as_path(path)))
                .await
                .is_ok()
            {
                return true;
            }
        }
        false
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Age {
    Earlier,
    Unknown,
    Tonight,
}

/// A folder is as new as the newest of what is in it.
fn age_of(copy: &Path, dusk_ns: i64, is_first_night: bool) -> io::Result<Age> {
    let found = match copy.symlink_metadata() {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(Age::Earlier),
        found => found?,
    };
    let mut below = None;
    for name in found.is_dir().then(|| copy.read_dir()).transpose()?.into_iter().flatten() {
        below = below.max(Some(age_of(&name?.path(), dusk_ns, is_first_night)?));
        if below == Some(Age::Tonight) {
            break;
        }
    }
    let is_new =
        |secs: i64, nanos| secs.saturating_mul(1_000_000_000).saturating_add(nanos) >= dusk_ns;
    // A `chmod` of the archive renews the time of last change, but not that of birth.
    let birth = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    let is_born = birth.filter(|it| !it.is_zero()).map(|it| it.as_nanos() as i64 >= dusk_ns);
    let is_put = is_born.unwrap_or(is_new(found.ctime(), found.ctime_nsec()));
    // Last night's file may have been saved late, and a program may have given tonight's an old time.
    let is_written =
        is_new(found.mtime(), found.mtime_nsec()) || is_born == Some(true) && is_first_night;
    Ok(below.unwrap_or(match (is_put, is_written) {
        (true, true) => Age::Tonight,
        (false, false) => Age::Earlier,
        _ => Age::Unknown,
    }))
}

/// Workers run nothing between two matches.
fn has_open_queue(step: &StepReport) -> bool {
    step.workers.is_some() && matches!(step.state, StepState::Open | StepState::Troubled)
}

/// The rules that save `path`, or may save something below it.
fn rules_saving<'a>(pipeline: &'a Pipeline, path: &Name) -> Vec<&'a FileRule> {
    let below = pipeline.files.iter().filter(|rule| rule.path.can_match_below(path));
    let own = pipeline.saving_rule(path).or(pipeline.file_rule(path).filter(|it| it.is_store));
    let rules = own.into_iter().chain(below);
    rules.filter(|rule| rule.save_to.is_some()).collect()
}

/// The steps that may bring `path`, by those rules or by a directory's. `None` stands for any.
fn writers_of<'a>(pipeline: &'a Pipeline, path: &Name) -> Vec<Option<&'a str>> {
    let mut all =
        Vec::from_iter(rules_saving(pipeline, path).iter().map(|it| it.writer.as_deref()));
    if all.contains(&None) {
        let above = path.ancestors().filter_map(|it| pipeline.dir_rule(it));
        let below = pipeline.directories.iter().filter(|rule| rule.path.can_match_below(path));
        all.extend(above.chain(below).filter_map(|rule| rule.writer.as_deref()).map(Some));
    }
    all
}
