//! How `weir run` was started, which is what tells its task from others.

use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

use weir_core::{Launch, Name};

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

/// Those of the launchers' variables that this process has.
pub fn variables_set() -> impl Iterator<Item = &'static str> {
    ARRAY_INDEX.iter().chain(RANK).copied().filter(|name| std::env::var_os(name).is_some())
}

pub fn describe(step: &str, id: Option<&OsStr>, command: &[OsString]) -> Launch {
    let name = |word: &OsStr| Name::from(word.as_bytes());
    let first_set = |variables: &[&str]| {
        variables.iter().find_map(|&variable| {
            let value = std::env::var(variable).ok()?;
            value.parse::<u64>().is_ok().then(|| (variable.to_owned(), value.as_str().into()))
        })
    };
    let rank = [ARRAY_INDEX, RANK].into_iter().filter_map(first_set).collect();
    let dir = name(std::env::current_dir().unwrap_or_default().as_os_str());
    Launch::new(step, id.map(name), rank, command.iter().map(|word| name(word)).collect(), dir)
}
