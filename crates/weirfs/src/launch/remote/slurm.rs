//! Reaching the hosts of a Slurm job, with one job step for all of them.

use std::collections::BTreeSet;
use std::env;
use std::io::{Read, Seek, Write};
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, anyhow, ensure};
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

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Job {
    pub id: u64,
    /// A job that is requeued keeps its id, but not its hosts.
    restarts: u32,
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

    pub async fn is_running(&self) -> bool {
        match Self::current() {
            Some(current) if current.id == self.id => current == *self,
            _ => output("squeue", &["--noheader", "--states=R,S", &format!("--jobs={}", self.id)])
                .await
                .is_ok_and(|listed| !listed.is_empty()),
        }
    }

    /// The step stays for as long as any of its tasks does.
    pub(super) async fn send<T: DeserializeOwned>(
        &self,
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
        srun.args(STEP_OPTIONS).arg(format!("--jobid={}", self.id));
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
    let list = env::var("SLURM_JOB_NODELIST").context("SLURM_JOB_NODELIST is not set")?;
    Ok(output("scontrol", &["show", "hostnames", &list]).await?.lines().map(Into::into).collect())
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
    let output = Command::new(program).args(arguments).output().await;
    let output = output.with_context(|| format!("cannot run {program}"))?;
    ensure!(output.status.success(), "{program}: {}", text::safe(output.stderr.trim_ascii()));
    Ok(String::from_utf8(output.stdout)?)
}
