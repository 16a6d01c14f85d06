//! Reaching the hosts of a Slurm job, with one job step for all of them.

use std::collections::BTreeSet;
use std::env;
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use super::{Order, Outcomes, PATIENCE, Reply, last_words};
use crate::launch::local;
use crate::text;

/// The step shares the whole of each host with the job's own steps, and outlives any one host.
const STEP_OPTIONS: [&str; 12] = [
    "--job-name=weir",
    "--label",
    "--overlap",
    "--whole",
    "--cpu-bind=none",
    "--ntasks-per-node=1",
    "--mpi=none",
    "--no-kill",
    "--kill-on-bad-exit=0",
    "--wait=0",
    "--export=ALL",
    "--chdir=/",
];

/// `srun` takes over a hundred options from variables, which a script sets for its own steps. It is
/// left only those that start like these, which say how to reach Slurm or are a plugin's.
const KEPT_VARIABLES: [&str; 9] = [
    "SLURM_CLUSTERS",
    "SLURM_CLUSTER_NAME",
    "SLURM_CONF",
    "SLURM_JWT",
    "SLURM_NETWORK",
    "SLURM_SACK",
    "SLURM_SPANK",
    "SLURM_STEPMGR",
    "SLURM_WORKING_CLUSTER",
];

/// The states of a job that has given up its hosts, or is doing so. One that waits has been requeued.
const OVER: [&str; 16] = [
    "BOOT_FAIL",
    "CANCELLED",
    "COMPLETED",
    "COMPLETING",
    "DEADLINE",
    "FAILED",
    "NODE_FAIL",
    "OUT_OF_MEMORY",
    "PENDING",
    "PREEMPTED",
    "REQUEUED",
    "REQUEUE_FED",
    "REQUEUE_HOLD",
    "REVOKED",
    "SPECIAL_EXIT",
    "TIMEOUT",
];

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Job {
    pub id: u64,
    /// A job that is requeued keeps its id, but not its hosts.
    restarts: u32,
}

struct Part {
    id: u64,
    state: String,
    /// In Slurm's short form.
    hosts: String,
}

impl Job {
    /// The job that this process is in.
    pub fn current() -> Option<Self> {
        let restarts = env::var("SLURM_RESTART_COUNT").ok().and_then(|count| count.parse().ok());
        Some(Self {
            id: env::var("SLURM_JOB_ID").ok()?.parse().ok()?,
            restarts: restarts.unwrap_or(0),
        })
    }

    /// Tells this run of the job from any other.
    pub(super) fn run(&self) -> String {
        format!("{}.{}", self.id, self.restarts)
    }

    /// It takes Slurm's word to say so: a job that is stopped or suspended still has its files.
    pub async fn is_over(&self) -> Result<bool> {
        if Self::current().is_some_and(|now| now.id == self.id && now.restarts > self.restarts) {
            return Ok(true);
        }
        let parts = self.parts().await;
        let parts =
            parts.with_context(|| format!("cannot tell whether job {} is over", self.id))?;
        Ok(parts.iter().filter(|part| part.id == self.id).all(|part| OVER.contains(&&*part.state)))
    }

    /// Whether this process is in another job. Each part of a heterogeneous job has an id of its own.
    pub fn is_foreign(&self) -> bool {
        let is_named = |variable| env::var(variable).is_ok_and(|id| id.parse() == Ok(self.id));
        Self::current().is_some()
            && !["SLURM_JOB_ID", "SLURM_HET_JOB_ID", "SLURM_JOB_ID_HET_GROUP_0"]
                .into_iter()
                .any(is_named)
    }

    /// Where a batch job's standard error goes.
    pub(super) async fn error_file(&self) -> Result<PathBuf> {
        let shown = output("scontrol", &["show", "job", &self.id.to_string()]).await?;
        let own =
            shown.lines().skip_while(|line| !line.starts_with(&format!("JobId={} ", self.id)));
        let mut paths = own.filter_map(|line| line.trim_start().strip_prefix("StdErr="));
        Ok(paths.next().context("the job has no output file")?.into())
    }

    /// The job as Slurm has it now. A heterogeneous one has several parts, and a forgotten one none.
    async fn parts(&self) -> Result<Vec<Part>> {
        let format = "--Format=JobID:|,HetJobID:|,State:|,NodeList:|";
        let jobs = format!("--jobs={}", self.id);
        let arguments = ["--noheader", "--all", "--states=all", format, &jobs];
        let listed = match output("squeue", &arguments).await {
            Err(error) if error.to_string().contains("Invalid job id") => String::new(),
            listed => listed?,
        };
        let mut parts = Vec::new();
        for line in listed.lines() {
            let [id, leader, state, hosts, ..] = Vec::from_iter(line.split('|').map(str::trim))[..]
            else {
                bail!("squeue printed {}", text::safe(line));
            };
            // The other tasks of an array are listed under its first one's id too.
            if [id, leader].contains(&&*self.id.to_string()) {
                parts.push(Part { id: id.parse()?, state: state.into(), hosts: hosts.into() });
            }
        }
        parts.sort_by_key(|part| part.id);
        Ok(parts)
    }

    /// Slurm refuses a whole step for one host that is not its part's, so each part gets its own.
    pub(super) async fn send<T: DeserializeOwned>(
        &self,
        program: &Path,
        hosts: &BTreeSet<String>,
        order: &Order,
    ) -> Result<Outcomes<T>> {
        let mut shares = Vec::new();
        let parts = self.parts().await?;
        for (index, part) in parts.iter().enumerate() {
            let group = (parts.len() > 1).then(|| format!("--het-group={index}"));
            let own = expand(&part.hosts).await?.into_iter().filter(|host| hosts.contains(host));
            shares.push((group, BTreeSet::from_iter(own)));
        }
        let shares = shares.iter().filter(|(_, hosts)| !hosts.is_empty());
        let steps = shares.map(|(group, hosts)| self.step(group.as_deref(), program, hosts, order));
        let mut outcomes = Outcomes::from_iter(try_join_all(steps).await?.into_iter().flatten());
        for host in hosts {
            let lost = || Err(anyhow!("job {} does not have that host any more", self.id));
            outcomes.entry(host.clone()).or_insert_with(lost);
        }
        Ok(outcomes)
    }

    /// The step stays for as long as any of its tasks does.
    async fn step<T: DeserializeOwned>(
        &self,
        group: Option<&str>,
        program: &Path,
        hosts: &BTreeSet<String>,
        order: &Order,
    ) -> Result<Outcomes<T>> {
        let (mut input, mut errors) = (tempfile::tempfile()?, tempfile::tempfile()?);
        input.write_all(&order.to_line(None)?)?;
        input.rewind()?;
        let mut srun = Command::new("srun");
        for (name, _) in env::vars_os() {
            let starts = |prefix: &&str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
            if ["SLURM_", "SRUN_"].iter().any(starts) && !KEPT_VARIABLES.iter().any(starts) {
                srun.env_remove(&name);
            }
        }
        srun.args(STEP_OPTIONS).arg(format!("--jobid={}", self.id)).args(group);
        srun.args(["--nodes", "--ntasks"].map(|option| format!("{option}={}", hosts.len())));
        srun.arg("--nodelist").arg(Vec::from_iter(hosts.iter().map(String::as_str)).join(","));
        srun.arg(program).arg("on-host");
        srun.stdin(input).stdout(Stdio::piped()).stderr(errors.try_clone()?);
        local::detach(srun.as_std_mut());
        let mut srun = srun.spawn().context("cannot run srun")?;
        let mut lines = BufReader::new(srun.stdout.take().context("no pipe")?).split(b'\n');
        let mut outcomes = Outcomes::new();
        let collect = async {
            while outcomes.len() < hosts.len()
                && let Ok(Some(line)) = lines.next_segment().await
            {
                outcomes.extend(Reply::parse(&line));
            }
        };
        // The hosts that have not answered by then are named below.
        let _ = timeout(PATIENCE, collect).await;
        let mut said = String::new();
        errors.rewind().and_then(|()| errors.read_to_string(&mut said))?;
        for host in hosts {
            let silence =
                || Err(cause(&said, host).unwrap_or(anyhow!("srun brought no answer from it")));
            outcomes.entry(host.clone()).or_insert_with(silence);
        }
        Ok(outcomes)
    }
}

/// Why `host` gave no answer. `srun` says which task it had, and labels that task's lines.
fn cause(said: &str, host: &str) -> Option<anyhow::Error> {
    let end = said.lines().find_map(|line| line.split_once(&format!(" {host}: task ")));
    let Some((task, ending)) = end.and_then(|(_, rest)| rest.split_once(": ")) else {
        return last_words(said.lines());
    };
    let own =
        said.lines().filter_map(|line| line.trim_start().strip_prefix(task)?.strip_prefix(':'));
    last_words(own.chain([ending]))
}

/// The hosts of the job that this process is in.
pub(super) async fn hosts() -> Result<Vec<String>> {
    let part = |index| env::var(format!("SLURM_JOB_NODELIST_HET_GROUP_{index}")).ok();
    let mut lists: Vec<_> = (0..).map_while(part).collect();
    if lists.is_empty() {
        lists.push(env::var("SLURM_JOB_NODELIST").context("SLURM_JOB_NODELIST is not set")?);
    }
    let mut seen = BTreeSet::new();
    let hosts = expand(&lists.join(",")).await?.into_iter();
    Ok(hosts.filter(|host| seen.insert(host.clone())).collect())
}

/// How long Slurm lets the processes of a job that has ended live on, if it says.
pub(super) async fn kill_wait() -> Option<Duration> {
    let config = output("scontrol", &["show", "config"]).await.ok()?;
    let line = config.lines().find(|line| line.split_whitespace().next() == Some("KillWait"))?;
    line.split_whitespace().nth(2)?.parse().ok().map(Duration::from_secs)
}

async fn expand(list: &str) -> Result<Vec<String>> {
    if list.is_empty() {
        return Ok(Vec::new());
    }
    Ok(output("scontrol", &["show", "hostnames", list]).await?.lines().map(Into::into).collect())
}

/// The switches or the block above this task's host. Without a topology there are none.
pub(super) fn rack() -> Option<String> {
    let levels = env::var("SLURM_TOPOLOGY_ADDR_PATTERN").ok()?.split('.').count();
    let address = env::var("SLURM_TOPOLOGY_ADDR").ok()?;
    let above: Vec<&str> =
        address.split('.').take(levels - 1).filter(|it| !it.is_empty()).collect();
    (!above.is_empty()).then(|| above.join("."))
}

async fn output(program: &str, arguments: &[&str]) -> Result<String> {
    let mut command = Command::new(program);
    // These would hide jobs.
    for (name, _) in
        env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"SQUEUE_"))
    {
        command.env_remove(name);
    }
    let output = command.args(arguments).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program}: {}", text::safe(output.stderr.trim_ascii()));
    Ok(String::from_utf8(output.stdout)?)
}
