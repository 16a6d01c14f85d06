//! How `weir run` was started, which is what tells its task from others.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use weir_core::{Launch, Name};
use weir_net::Cluster;

use super::setting;

/// Slurm, PBS, Torque, LSF, Grid Engine, Kubernetes and AWS Batch.
const ARRAY_INDEX: &[&str] = &[
    "SLURM_ARRAY_TASK_ID",
    "PBS_ARRAY_INDEX",
    "PBS_ARRAYID",
    "LSB_JOBINDEX",
    "SGE_TASK_ID",
    "JOB_COMPLETION_INDEX",
    "AWS_BATCH_JOB_ARRAY_INDEX",
];

/// MPI's come first: under `mpirun` in a Slurm job, Slurm's is that of a daemon.
const RANK: &[&str] = &[
    "OMPI_COMM_WORLD_RANK",
    "PMIX_RANK",
    "PMI_RANK",
    "PALS_RANKID",
    "FLUX_TASK_RANK",
    "SLURM_PROCID",
];

/// A program may work out its share from these.
const COUNTS: &[&str] = &[
    "SLURM_NTASKS",
    "SLURM_NPROCS",
    "SLURM_ARRAY_TASK_COUNT",
    "SLURM_ARRAY_TASK_MIN",
    "SLURM_ARRAY_TASK_MAX",
    "SLURM_ARRAY_TASK_STEP",
    "OMPI_COMM_WORLD_SIZE",
    "PMI_SIZE",
];

/// Those of the launchers' variables that this process has.
pub fn variables_set() -> impl Iterator<Item = &'static str> {
    let all = ARRAY_INDEX.iter().chain(RANK).chain(COUNTS);
    all.copied().filter(|name| std::env::var_os(name).is_some())
}

pub fn describe(cluster: &Cluster, step: &str, id: Option<&OsStr>, command: &[OsString]) -> Launch {
    let name = |word: &OsStr| Name::from(word.as_bytes());
    let first_set = |variables: &[&str]| {
        variables.iter().find_map(|&variable| {
            let value = std::env::var(variable).ok()?;
            value.parse::<u64>().is_ok().then(|| (variable.to_owned(), value.as_str().into()))
        })
    };
    let rank = [ARRAY_INDEX, RANK].into_iter().filter_map(first_set).collect();
    let dir = std::env::current_dir().unwrap_or_default();
    let command = command.iter().map(|word| name(word)).collect();
    let mut launch = Launch::new(step, id.map(name), rank, command, name(dir.as_os_str()));
    launch.setting = setting::describe(cluster, &dir);
    let others = variables_set().filter(|other| launch.rank.iter().all(|it| it.0 != *other));
    launch.setting.launcher = others.filter_map(|other| first_set(&[other])).collect();
    launch
}
