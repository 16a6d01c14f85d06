//! Processes that are left of a task that failed, or that ran under an earlier server.
//!
//! They have no `weir run` above them that this server knows. Taken for processes outside any task,
//! they would not wait for their inputs, and could commit what they made of a part.
//!
//! So each task's processes carry a tag, in a resource limit that Linux no longer enforces. Unlike
//! the environment, it is always inherited, and reading it never waits for the process.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::ops::Range;
use std::path::Path;

use parking_lot::Mutex;

use crate::tag;

/// The low bits of a tag tell a mount's tasks apart, and the others tell the mount.
const SERIAL_BITS: u32 = 40;
/// Each takes a bit. What an older task has left is refused, however that ended.
const TASKS_REMEMBERED: u64 = 1 << 24;
const WORD_BITS: u64 = u64::BITS as u64;
const ANCESTORS_SEARCHED: usize = 32;

/// In a Slurm job, `weir run` gives its command this variable, with [`slurm_step`].
pub const SLURM_STEP_VARIABLE: &str = "WEIR_SLURM_STEP";

/// The job and its step, from a process's variables.
pub fn slurm_step(variable: impl Fn(&str) -> Option<String>) -> Option<String> {
    Some(format!("{}.{}", variable("SLURM_JOB_ID")?, variable("SLURM_STEP_ID").unwrap_or_default()))
}

/// `weir run` gives its command this variable, whose third field is its [`launch_mark`]. Open MPI passes the variables with its
/// prefix on to the ranks, and other launchers pass all.
pub const LAUNCH_VARIABLE: &str = "OMPI_WEIR_TASK";
/// The programs that start MPI's ranks on other hosts.
const MPI_DAEMONS: [&str; 6] =
    ["orted", "prted", "hydra_pmi_proxy", "pmi_proxy", "mpispawn", "palsd"];

/// Names the batch job that a process is in, since one that a task submits inherits its variables too.
pub fn launch_mark(variable: impl Fn(&str) -> Option<String>) -> String {
    let job = ["SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"].into_iter().find_map(variable);
    format!("job{}", job.unwrap_or_default())
}

/// The launcher with which a task has started this process, leaving it no `weir run` above it and no tag.
fn launcher_of(pid: u32) -> Option<&'static str> {
    let parent = |&pid: &u32| crate::family(pid).ok().map(|it| it.1).filter(|&parent| parent > 1);
    let ancestors = std::iter::successors(parent(&pid), parent).take(ANCESTORS_SEARCHED);
    let programs = Vec::from_iter(ancestors.map(crate::program));
    let is_in_step = programs.iter().any(|program| program == "slurmstepd");
    let is_rank = programs.iter().any(|program| MPI_DAEMONS.contains(&&**program));
    if !is_in_step && !is_rank {
        return None;
    }
    let all = crate::proc_file(pid, "environ").unwrap_or_default();
    let variable = |name: &str| {
        all.split('\0').find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
    };
    // A rank that was started over ssh knows of no job.
    let own = launch_mark(variable);
    if is_rank
        && variable(LAUNCH_VARIABLE).is_some_and(|tasks| {
            tasks.splitn(3, ':').last() == Some(&own) || own == launch_mark(|_| None)
        })
    {
        return Some("mpirun");
    }
    let job = |step: &str| step.split('.').next().map(str::to_owned);
    let (tasks, own) = variable(SLURM_STEP_VARIABLE).zip(slurm_step(variable))?;
    (is_in_step && tasks != own && job(&tasks) == job(&own)).then_some("srun")
}

fn lowest_tag(mountpoint: &Path) -> u64 {
    let mount = BuildHasherDefault::<DefaultHasher>::new().hash_one(mountpoint);
    // Between 2^62 and 2^63, which no real limit is.
    (mount >> 2 | 1 << 62) >> SERIAL_BITS << SERIAL_BITS
}

/// Whether the server of `mountpoint` has tagged this process.
pub fn runs_on(pid: u32, mountpoint: &Path) -> bool {
    tag::get(pid).is_ok_and(|tag| tag >> SERIAL_BITS == lowest_tag(mountpoint) >> SERIAL_BITS)
}

pub struct Remnants(Mutex<Tags>);

struct Tags {
    /// The latest that this server has given out. Each server starts somewhere else.
    given: Range<u64>,
    /// A bit for each of those, which is set if its task has succeeded.
    succeeded: VecDeque<u64>,
}

impl Tags {
    fn give(&mut self) -> u64 {
        if self.given.end - self.given.start == TASKS_REMEMBERED {
            self.succeeded.pop_front();
            self.given.start += WORD_BITS;
        }
        if (self.given.end - self.given.start).is_multiple_of(WORD_BITS) {
            self.succeeded.push_back(0);
        }
        self.given.end += 1;
        self.given.end - 1
    }

    /// The word and the mask.
    fn bit(&mut self, tag: u64) -> Option<(&mut u64, u64)> {
        let nth = self.given.contains(&tag).then(|| tag - self.given.start)?;
        Some((&mut self.succeeded[(nth / WORD_BITS) as usize], 1 << (nth % WORD_BITS)))
    }
}

impl Remnants {
    pub fn new(mountpoint: &Path) -> Self {
        let first =
            lowest_tag(mountpoint) + RandomState::new().hash_one(()) % (1 << (SERIAL_BITS - 1));
        Self(Mutex::new(Tags { given: first..first, succeeded: VecDeque::new() }))
    }

    /// Tags a `weir run` that has yet to start its command.
    pub fn tag(&self, pid: u32) -> u64 {
        let new = self.0.lock().give();
        if let Err(error) = tag::set(pid, new) {
            tracing::warn!("cannot tag the task of process {pid} with `ulimit -x`: {error}");
        }
        new
    }

    /// What this task leaves running is like any other process from now on.
    pub fn succeeded(&self, tag: u64) {
        if let Some((word, mask)) = self.0.lock().bit(tag) {
            *word |= mask;
        }
    }

    /// The `weir run` above a process, if that runs its task on another of this host's mounts.
    pub fn run_elsewhere(&self, pid: u32) -> Option<u32> {
        let mount = self.0.lock().given.start >> SERIAL_BITS;
        let tag = tag::get(pid).ok().filter(|tag| tag >> 62 == 1 && tag >> SERIAL_BITS != mount)?;
        let parent = |&pid: &u32| crate::family(pid).ok().map(|it| it.1);
        let ancestors = std::iter::successors(parent(&pid), parent).take(ANCESTORS_SEARCHED);
        let first = ancestors.take_while(|&pid| tag::get(pid).ok() == Some(tag)).last()?;
        // Otherwise a task that is over has left them behind.
        (crate::program(first) == crate::program(std::process::id())).then_some(first)
    }

    /// For a process that is in no running task.
    pub fn contains(&self, pid: u32) -> bool {
        if let Some(launcher) = launcher_of(pid) {
            tracing::warn!(
                "process {pid} is refused: a task started it with {launcher}, so it is in no step; \
                 write {launcher} … weir run --join -- CMD"
            );
            return true;
        }
        tag::get(pid).is_ok_and(|tag| {
            let mut tags = self.0.lock();
            tag >> SERIAL_BITS == tags.given.start >> SERIAL_BITS
                && tags.bit(tag).is_none_or(|(word, mask)| *word & mask == 0)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn what_a_barred_task_has_left_is_refused_however_many_come_after_it() {
        let remnants = Remnants::new(Path::new("/mount"));
        let start = || Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let mut daemons = [start(), start(), start()];
        let [barred, free, later] = daemons.each_ref().map(|it| it.id());
        remnants.tag(barred);
        remnants.succeeded(remnants.tag(free));
        (0..100_000).for_each(|_| _ = remnants.tag(later));
        assert_eq!([barred, free, later].map(|it| remnants.contains(it)), [true, false, true]);
        let mut tags = remnants.0.lock();
        (0..TASKS_REMEMBERED).for_each(|_| _ = tags.give());
        assert_eq!(tags.succeeded.len() as u64, TASKS_REMEMBERED / WORD_BITS);
        drop(tags);
        remnants.succeeded(remnants.tag(later));
        assert_eq!([barred, free, later].map(|it| remnants.contains(it)), [true, true, false]);
        daemons.iter_mut().for_each(|it| drop(it.wait()));
    }
}
