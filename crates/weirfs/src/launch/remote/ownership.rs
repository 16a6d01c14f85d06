//! Which Slurm job a cluster belongs to. Job after job may be submitted from one folder, and two at once
//! by mistake.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use futures_util::future::join_all;
use weir_net::Cluster;

use super::slurm::{self, Job};
use super::{Launcher, Means};
use crate::admin::{Ask, Client, Survey};
use crate::folder::KEEPS_RESULTS;
use crate::{record_files, text};

/// Refuses a caller that is in another job than the cluster's. One that is in no job is an operator.
pub fn refuse_other_jobs(dir: &Path) -> Result<()> {
    match Launcher::load(dir)? {
        Some(Launcher { by: Means::Slurm(job), .. }) if job.is_foreign() => {
            Err(belongs_to(dir, &job))
        }
        _ => Ok(()),
    }
}

/// The same, and for another run of a job that has been requeued. A job's steps may not know their run.
pub fn refuse_other_runs(dir: &Path) -> Result<()> {
    match (Launcher::load(dir)?, Job::current()) {
        (Some(Launcher { by: Means::Slurm(job), .. }), Some(now))
            if now.id == job.id && now != job =>
        {
            Err(belongs_to(dir, &job).context("this is another run of a job that was requeued"))
        }
        _ => refuse_other_jobs(dir),
    }
}

fn belongs_to(dir: &Path, job: &Job) -> anyhow::Error {
    anyhow!(
        "the cluster in {} belongs to job {}; give this job its own with --cluster",
        text::path(dir),
        job.id
    )
}

/// Comes before `weir up`. The cluster of a job that is over is forgotten, unless its hosts keep results.
/// Then a job that has most of those hosts takes it over, if it does not bring rules for another night.
pub async fn succeed_last_job(dir: &Path, has_rules: bool) -> Result<()> {
    let Some(mut launcher) = Launcher::load(dir)? else { return Ok(()) };
    let (Means::Slurm(job), current) = (&launcher.by, Job::current()) else { return Ok(()) };
    if current.as_ref() == Some(job) {
        return Ok(());
    }
    let client = Client::load(dir)?;
    let is_over = job.is_over().await?;
    let is_requeued = is_over && current.as_ref().is_some_and(|now| now.id == job.id);
    if is_requeued {
        // A server outlives its job where slurmd has died. One that is not reached shares nothing with the new cluster.
        let stop = Ask::Stop { discard: false, is_all_saved: false };
        join_all(client.cluster.nodes.iter().map(|node| client.ask_soon::<()>(node.id, &stop)))
            .await;
    }
    if !is_over || !is_requeued && Survey::take(&client).await.answering().next().is_some() {
        ensure!(current.is_none(), belongs_to(dir, job));
    } else if dir.join(KEEPS_RESULTS).exists() {
        let own = if current.is_some() { slurm::hosts().await? } else { Vec::new() };
        let reached = launcher.hosts.values().filter(|host| own.contains(host)).count();
        let heir = current.filter(|_| !has_rules && 2 * reached > launcher.hosts.len());
        let hosts =
            Vec::from_iter(BTreeSet::from_iter(launcher.hosts.values().map(String::as_str)));
        let advice = anyhow!(
            "the hosts of job {} keep the files of the cluster in {}, since save_to may lack some. \
             To save them, run `weir up` with no --pipeline, and then `weir down --discard`, in a job with \
             --nodelist {}. To give them up, run `weir down --discard` outside any job until it gives 0",
            job.id,
            text::path(dir),
            text::safe(hosts.join(","))
        );
        launcher.by = Means::Slurm(heir.ok_or(advice)?);
        launcher.save(dir)?;
    } else {
        Cluster::load(dir).iter().for_each(|it| _ = crate::overflow::discard(it));
        super::forget(dir)?;
        record_files::delete_all(dir);
    }
    Ok(())
}
