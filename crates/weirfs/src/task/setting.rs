//! What a task is given besides its command line, so that a line from `weir retries` can give it
//! the same, or refuse.

use std::ffi::OsStr;
use std::io::IsTerminal;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, FileType, SeekFrom, StatxFlags};
use rustix::stdio::stdin;
use weir_core::{Name, Setting, Stdin, digest};
use weir_net::{Cluster, NodeSpec};
use weir_process::descriptors::{open_for_reading, open_for_writing};
use weir_process::places::Target;

use super::output::{self, Sharing};

/// What `--needs` takes for standard input. No variable's word lacks a `=`.
pub const INPUT: &str = "stdin";
/// And for standard output, which nothing satisfies.
const OUTPUT: &str = "stdout";
/// And for the inputs on its other descriptors, likewise.
const OTHER_INPUTS: &str = "descriptors";
const IF_IDLE: &str = "If your launcher's pipes bring only logs, as those of srun and ssh do, use `weir retries --ignore-pipes`";
const MOST_VARIABLE_BYTES: usize = 4096;

/// Variables that describe a host, a login or a job, and so differ between the runs of one task.
const INCIDENTAL: &str = "_ COLORTERM COLUMNS CUDA_VISIBLE_DEVICES DISPLAY GPU_DEVICE_ORDINAL HOST HOSTNAME \
    INVOCATION_ID JOB_COMPLETION_INDEX JOURNAL_STREAM KRB5CCNAME LD_PRELOAD LOGNAME LS_COLORS MAIL \
    MAKEFLAGS MAKELEVEL MFLAGS MOTD_SHOWN OLDPWD PATH PS1 PWD ROCR_VISIBLE_DEVICES SHELL SHLVL STY \
    TERM TERMCAP TERMINFO TERMINFO_DIRS TERM_PROGRAM TERM_PROGRAM_VERSION TERM_SESSION_ID TMPDIR TMUX USER \
    WINDOWID ZE_AFFINITY_MASK";
const INCIDENTAL_PREFIXES: &str = "__ _CE_ _CONDA_ _LMFILES_ _ModuleTable AWS_BATCH_ BASH_ DBUS_ HYDRA_ I_MPI_ \
    KUBERNETES_ LSB_ LSF_ OMPI_ PALS_ PBS_ PMI_ PMIX_ SALLOC_ SBATCH_ SGE_ SLURM SRUN_ SSH_ SUDO_ SYSTEMD_ \
    TMUX_ WEIR_ XDG_";
/// Users choose names that start like these too. So each counts only beside a variable that shows its program.
const INCIDENTAL_BESIDE: [(&str, &str); 6] = [
    ("FLUX_", "FLUX_URI"),
    ("JOB_", "SGE_ROOT"),
    ("LINES", "COLUMNS"),
    ("PARALLEL_", "PARALLEL_PID"),
    ("WINDOW", "STY"),
    ("_SLURM", "SLURM_JOB_ID"),
];
/// Starts the name of the one word for all variables that do not fit. The length of their shortest name follows.
const LONG_NAMES: &str = "names-from-";

/// A word for each of this process's variables that is not incidental, with the length of its name, shortest
/// first.
fn variable_words() -> Vec<(usize, String)> {
    let is_incidental = |name: &str, value: &OsStr| {
        INCIDENTAL.split(' ').any(|other| other == name)
            || name == "ENVIRONMENT" && value == "BATCH"
            || INCIDENTAL_PREFIXES.split(' ').any(|prefix| name.starts_with(prefix))
            || INCIDENTAL_BESIDE
                .iter()
                .any(|(prefix, sign)| name.starts_with(prefix) && std::env::var_os(sign).is_some())
            || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
    };
    let mut words = Vec::from_iter(std::env::vars_os().filter_map(|(name, value)| {
        let name = name.to_str().filter(|name| !is_incidental(name, &value))?;
        Some((name.len(), format!("{name}={} ", digest_of(&value))))
    }));
    words.sort();
    words
}

fn digest_of_long_names(least_bytes: usize) -> String {
    let long = variable_words().into_iter().filter(|(bytes, _)| *bytes >= least_bytes);
    digest_of(String::from_iter(long.map(|(_, word)| word)).as_ref())
}

fn variables() -> String {
    let mut all = String::new();
    for (name_bytes, word) in variable_words() {
        if all.len() >= MOST_VARIABLE_BYTES {
            return format!("{all}{LONG_NAMES}{name_bytes}={} ", digest_of_long_names(name_bytes));
        }
        all.push_str(&word);
    }
    all
}

fn name(path: &Path) -> Name {
    path.as_os_str().as_bytes().into()
}

fn digest_of(value: &OsStr) -> String {
    format!("{:06x}", digest(0, [value.as_bytes()]) >> 40)
}

fn path_of(descriptor: u8) -> Option<PathBuf> {
    Target::of(&format!("/proc/self/fd/{descriptor}"))?.present_path()
}

/// Changes when standard input is read. An empty pipe has none, since it is just as empty after a read.
pub fn input_position() -> Option<u64> {
    let offset = rustix::fs::seek(stdin(), SeekFrom::Current(0));
    offset.ok().or_else(|| rustix::io::ioctl_fionread(stdin()).ok().filter(|&bytes| bytes > 0))
}

/// The same, if it may be the list of a loop that has started this task. A repeat needs any other input, even if
/// the task failed before it read that.
pub fn position_in_callers_list() -> Option<u64> {
    // A loop that starts its tasks with `&` may have closed its file by now.
    let is_shared = !output::is_pipe(stdin()) || output::is_inherited(0);
    input_position().filter(|&position| position > 0 && is_shared)
}

fn input() -> Stdin {
    match (path_of(0), rustix::fs::seek(stdin(), SeekFrom::Current(0))) {
        (Some(path), _) if path == Path::new("/dev/null") || std::io::stdin().is_terminal() => {
            Stdin::Empty
        }
        (Some(path), Ok(0)) => Stdin::File(name(&path)),
        (None, Err(_)) if input_position().is_none() && !output::is_fed() => Stdin::Empty,
        _ => Stdin::Spent,
    }
}

/// Whether it has inherited a descriptor above 2 that only reads, from a pipe or a file with bytes. A pipe of which it
/// has both ends only passes tokens, as `make` does.
fn has_other_inputs() -> bool {
    let numbers = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let numbers = numbers.filter_map(|it| it.file_name().to_str()?.parse().ok());
    let is_input = |number: i32| {
        // SAFETY: these calls take only numbers, and fail for a descriptor that has been closed.
        let (own, flags) =
            unsafe { (libc::fcntl(number, libc::F_GETFD), libc::fcntl(number, libc::F_GETFL)) };
        let link = format!("/proc/self/fd/{number}");
        // A look that asked the mount could wait for a growing file.
        let found = || {
            rustix::fs::statx(
                CWD,
                &link,
                AtFlags::STATX_DONT_SYNC,
                StatxFlags::TYPE | StatxFlags::SIZE,
            )
        };
        let is_written = || {
            std::fs::read_link(&link)
                .is_ok_and(|it| open_for_writing(std::process::id()).contains(&it))
        };
        own == 0
            && flags & (libc::O_ACCMODE | libc::O_PATH) == libc::O_RDONLY
            && found().is_ok_and(|it| match FileType::from_raw_mode(it.stx_mode.into()) {
                FileType::RegularFile => it.stx_size > 0,
                FileType::Fifo => !is_written(),
                _ => false,
            })
    };
    numbers.filter(|&number| number > 2).any(is_input)
}

/// Its standard output, if that is in a mount.
pub fn output(cluster: &Cluster) -> Option<PathBuf> {
    in_mount(cluster, 1)
}

/// Whether its standard output or error is.
pub fn prints_into_mount(cluster: &Cluster) -> bool {
    in_mount(cluster, 1).or_else(|| in_mount(cluster, 2)).is_some()
}

/// A task's node cannot mark or fail what is open in another one's mount.
pub fn refuse_other_mounts(cluster: &Cluster, own: &NodeSpec) -> Result<()> {
    check_mount(own)?;
    let pid = std::process::id();
    for path in [open_for_reading(pid), open_for_writing(pid)].concat() {
        let other = cluster.nodes.iter().find(|node| path.starts_with(&node.mount));
        if let Some(NodeSpec { name, .. }) = other.filter(|_| !path.starts_with(&own.mount)) {
            bail!(
                "{} is open in the mount of node {name}, and the task would run on {}; \
                 give --node {name}, or redirect inside the task, through $WEIR_MOUNT",
                crate::text::path(&path),
                own.name
            );
        }
    }
    Ok(())
}

/// Refuses a task that would not find its node's mount at `$WEIR_MOUNT`, and so would write to a local folder.
/// A container with its own table of mounts loses the mount when the server is restarted.
fn check_mount(node: &NodeSpec) -> Result<()> {
    if !crate::mountpoint::is_weirs(&node.mount) {
        bail!(
            "node {} is not mounted on {} here; if this is a container, bind the mount into it, \
             or start it again if the node has been restarted",
            node.name,
            crate::text::path(&node.mount)
        );
    }
    Ok(())
}

fn in_mount(cluster: &Cluster, descriptor: u8) -> Option<PathBuf> {
    path_of(descriptor)
        .filter(|path| cluster.nodes.iter().any(|node| path.starts_with(&node.mount)))
}

/// Its standard output, if that is a file on another disk and no job's log, and whether a repeat is to add
/// to it. That is so for a log, and where it has added to the file itself.
fn output_elsewhere() -> Option<(PathBuf, bool)> {
    let kind = FileType::from_raw_mode(rustix::fs::fstat(rustix::stdio::stdout()).ok()?.st_mode);
    let path = path_of(1).filter(|_| kind == FileType::RegularFile && !output::is_callers_log())?;
    let is_log = path_of(2).as_ref() == Some(&path) || output::prints_into_callers_log();
    Some((path, is_log || output::appends()))
}

/// This process's, with none of its launchers' variables.
pub fn describe(cluster: &Cluster, dir: &Path) -> Setting {
    let inside = |path: &Path| {
        cluster.nodes.iter().find_map(|node| path.strip_prefix(&node.mount).ok()).map(name)
    };
    let printed = output(cluster).map(|path| (path, output::appends()));
    let from_start = printed.as_ref().filter(|(_, appends)| !appends);
    let sharing = from_start.map(|(path, _)| output::sharing(path)).or_else(output::piping);
    let sharing = sharing.unwrap_or(Sharing::Nobody);
    let (in_mount, input) = (inside(dir), input());
    Setting {
        place: digest(0, [&in_mount.clone().unwrap_or_else(|| name(dir))[..]]),
        in_mount,
        launcher: Vec::new(),
        variables: variables(),
        may_be_fed: input == Stdin::Empty && super::feeding::may_be_fed(),
        was_fed: input == Stdin::Spent && output::is_pipe(stdin()),
        has_other_inputs: has_other_inputs(),
        input,
        shares_output: matches!(sharing, Sharing::InTurn | Sharing::AtOnce),
        shares_at_once: matches!(sharing, Sharing::AtOnce | Sharing::Unknown),
        output: printed.or_else(output_elsewhere).map(|(path, appends)| (name(&path), appends)),
    }
}

/// The words for `--needs`: what a task had, and a line that this process's shell runs would lack.
pub fn lacking(setting: &Setting) -> Vec<String> {
    let words = setting.variables().map(|(name, digest)| format!("{name}={digest}"));
    let input = (setting.input == Stdin::Spent).then(|| INPUT.to_owned());
    let output = setting.shares_output.then(|| OUTPUT.to_owned());
    let others = setting.has_other_inputs.then(|| OTHER_INPUTS.to_owned());
    words.filter(|word| check(word).is_err()).chain(input).chain(others).chain(output).collect()
}

/// Refuses unless this process has what a word of `--needs` stands for.
pub fn check(need: &str) -> Result<()> {
    match need.split_once('=') {
        Some((name, digest)) if let Some(bytes) = name.strip_prefix(LONG_NAMES) => ensure!(
            bytes.parse().is_ok_and(|bytes| digest_of_long_names(bytes) == digest),
            "the failed task had other variables among those whose names have {bytes} letters or more; \
             set those, or leave out `--needs {need}`"
        ),
        Some((name, digest)) => ensure!(
            std::env::var_os(name).is_some_and(|value| digest_of(&value) == digest),
            "the failed task had another value of {name}; set that, or leave out `--needs {need}`"
        ),
        None if need == INPUT => ensure!(
            input() != Stdin::Empty,
            "the failed task had standard input that weir cannot give it again; \
             redirect it from a file, or leave out `--needs {INPUT}`. {IF_IDLE}"
        ),
        None if need == OTHER_INPUTS => bail!(
            "the failed task could read a descriptor above 2; give it the same, and leave out `--needs {OTHER_INPUTS}`. {IF_IDLE}"
        ),
        None if need == OUTPUT => bail!(
            "the failed task's standard output was a pipe, or a file that other tasks may have printed into; \
             send it there, with `>>` to add to a file or `>` to replace it, and leave out `--needs {OUTPUT}`. \
             To add to a failed file, `weir salvage --restore` or `weir accept` it first. \
             If an accepted file has this task's output already, give the task up with `weir write-off`. {IF_IDLE}"
        ),
        None => bail!("--needs takes the words that `weir retries` prints, not {need:?}"),
    }
    Ok(())
}
