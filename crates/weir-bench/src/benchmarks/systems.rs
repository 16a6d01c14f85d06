//! The systems that the drills run on, and a writer and reader pair on any of them.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use weir_telescope::clock::seconds_between;
use weir_telescope::log::{Delays, FileTiming, Role};

use crate::report::Table;
use crate::rig::{ClusterSpec, Job, Lab, PYTHON, Program, Site, say};

/// The program that holds the bare FUSE servers and the drills rewritten for ADIOS2.
const PEERS_EXE: &str = "weir-peers";
/// These two are put beside `weir` by `bench/install-peers.sh`.
const ADIOS2_LIBRARY: &str = "peers/adios2/libadios2_c.so";
const MOOSEFS_SCRIPT: &str = "peers/moosefs.sh";

/// The rules for all drills. Each run of one works in a directory of its own.
pub const PIPELINE: &str = r#"
[[files]]
path        = "*/records.dat"
writer      = "write"
readers     = ["read"]
commit      = "close"
stream      = true
short_reads = true

[[files]]
path    = "*/*.dat"
writer  = "write"
readers = ["read"]
commit  = "close"
stream  = true
poll    = true

[[files]]
path      = "*/*/*.dat"
writer    = "write"
readers   = ["read"]
commit    = "close"
stream    = true
poll      = true
read_only = true
"#;

const DECLARATION: &str = "steps = { write.raw_closes = false, read.raw_closes = false }";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum System {
    /// weir with its defaults
    Weir,
    /// weir with --no-encryption
    WeirPlain,
    /// weir with `raw_closes = false` for both steps
    WeirDeclared,
    /// The same with --no-encryption
    WeirDeclaredPlain,
    /// weir with --no-preload
    WeirMount,
    /// weir with --no-preload and --no-encryption
    WeirMountPlain,
    /// A socket between the two programs
    Tcp,
    /// FUSE, TCP and FUSE, with no catalog, checksum or second copy
    Chain,
    /// All writers and then all readers, on the scratch disk
    Staged,
    /// ADIOS2's SST engine, with the programs rewritten for it
    Sst,
    /// MooseFS with two copies, on tmpfs
    Moosefs,
}

impl System {
    pub fn label(self) -> &'static str {
        match self {
            Self::Weir => "weir",
            Self::WeirPlain => "weir, plain",
            Self::WeirDeclared => "weir, declared",
            Self::WeirDeclaredPlain => "weir, declared, plain",
            Self::WeirMount => "weir, mount",
            Self::WeirMountPlain => "weir, mount, plain",
            Self::Tcp => "TCP",
            Self::Chain => "bare chain",
            Self::Staged => "staged",
            Self::Sst => "SST",
            Self::Moosefs => "MooseFS",
        }
    }

    pub fn is_declared(self) -> bool {
        matches!(self, Self::WeirDeclared | Self::WeirDeclaredPlain)
    }

    /// What must be beside `weir` for this system to run.
    fn needs(self) -> &'static [&'static str] {
        match self {
            Self::Chain => &[PEERS_EXE],
            Self::Sst => &[PEERS_EXE, ADIOS2_LIBRARY],
            Self::Moosefs => &[MOOSEFS_SCRIPT],
            _ => &[],
        }
    }

    pub fn start(self, lab: &Lab, nodes: u32, pairs: u32) -> Result<Site<'_>> {
        let weir = |encrypted, preload| {
            let (memory_bytes, spill_bytes) = (2 << 30, 2 << 30);
            let spec = ClusterSpec { nodes, memory_bytes, spill_bytes, encrypted, preload };
            let steps = if self.is_declared() { DECLARATION } else { "" };
            Site::weir(lab, spec, &[steps, PIPELINE].concat())
        };
        match self {
            Self::Weir | Self::WeirDeclared => weir(true, true),
            Self::WeirPlain | Self::WeirDeclaredPlain => weir(false, true),
            Self::WeirMount => weir(true, false),
            Self::WeirMountPlain => weir(false, false),
            Self::Tcp | Self::Staged | Self::Sst => Site::disk(lab),
            Self::Chain => {
                let mut chain = Command::new(lab.beside_weir(PEERS_EXE));
                Site::peer(lab, self.label(), chain.arg("chain").arg(format!("--pairs={pairs}")))
            }
            Self::Moosefs => {
                Site::peer(lab, self.label(), &mut Command::new(lab.beside_weir(MOOSEFS_SCRIPT)))
            }
        }
    }

    /// Runs `measure`, unless the system is not installed. One system's failure does not cost the
    /// figures of the others: it is noted in `table`, and fails the command at the end.
    pub fn attempt<T>(
        self,
        lab: &Lab,
        table: &mut Table,
        measure: impl FnOnce(&mut Table) -> Result<T>,
    ) -> Result<Option<T>> {
        let label = self.label();
        if !self.needs().iter().all(|name| lab.beside_weir(name).exists()) {
            table.note(format!("{label} is left out: bench/install-peers.sh installs it"));
            return Ok(None);
        }
        say(format_args!("{}: {label}", table.name()));
        let result = measure(table);
        lab.check_interrupt()?;
        Ok(result.map_err(|error| table.failures.push(format!("{label}: {error:#}"))).ok())
    }
}

/// A FUSE server that answers every `stat` itself, and does nothing else.
pub fn bare_fuse(lab: &Lab) -> Result<Site<'_>> {
    let mut server = Command::new(lab.beside_weir(PEERS_EXE));
    Site::peer(
        lab,
        "the bare FUSE server",
        server.arg("stat").arg(format!("--threads={}", lab.cores)),
    )
}

/// A fresh directory name and seed for one run of a drill.
pub fn fresh_run() -> (String, u64) {
    let seed = fastrand::u64(..);
    (format!("{seed:016x}"), seed)
}

/// Writers that each write a series of files, and as many readers that follow them.
#[derive(Clone, Copy)]
pub struct Pairs {
    pub pairs: u32,
    pub files: u32,
    pub size_bytes: u64,
    pub call_bytes: usize,
    pub pace_bytes_per_s: u64,
    /// Whether sizes vary and readers delete what they have read, as suits large files.
    pub bulk: bool,
    pub threaded: bool,
    pub python: bool,
}

pub struct PairsRun {
    files: Vec<FileTiming>,
    gb: f64,
    /// From the first create to the last end-of-file.
    pub seconds: f64,
    cpu_s: f64,
}

impl Pairs {
    pub fn options(&self) -> Vec<String> {
        let mut options = vec![
            format!("--files={}", self.files),
            format!("--size={}", self.size_bytes),
            format!("--call={}", self.call_bytes),
            format!("--pace={}", self.pace_bytes_per_s),
        ];
        options.extend(self.bulk.then(|| "--uneven".to_owned()));
        options.extend(self.threaded.then(|| "--threaded".to_owned()));
        options
    }

    pub fn run(&self, system: System, site: &Site) -> Result<PairsRun> {
        let (writer, reader) = self.programs(system, site.lab());
        let (root, seed) = fresh_run();
        let mut job = Job::new(site, root, seed)?;
        if system == System::Staged {
            job.start(&writer)?;
            job.release();
            job.wait(|_| Ok(()))?;
        }
        let together = (system != System::Staged).then_some(writer);
        let outcome = job.run([reader].into_iter().chain(together))?;
        PairsRun::of(outcome.logs.files, Role::Write, Role::Read, outcome.cpu_s)
    }

    /// The median of `repeats` runs that each last about `length`. The runs that find how many files
    /// that takes, up to `self.files`, also warm the system up.
    pub fn run_for(
        &self,
        length: Duration,
        repeats: u32,
        system: System,
        site: &Site,
    ) -> Result<PairsRun> {
        let mut trial = Self { files: 1, ..*self };
        let mut seconds = trial.run(system, site)?.seconds;
        while seconds < length.as_secs_f64() / 2.0 && trial.files < self.files {
            let files = f64::from(trial.files) * (length.as_secs_f64() / seconds).min(100.0);
            trial.files = (files as u32).min(self.files);
            seconds = trial.run(system, site)?.seconds;
        }
        let mut runs = (0..repeats).map(|_| trial.run(system, site)).collect::<Result<Vec<_>>>()?;
        runs.sort_by(|a, b| a.gb_per_s().total_cmp(&b.gb_per_s()));
        runs.into_iter().nth(repeats.saturating_sub(1) as usize / 2).context("nothing was run")
    }

    fn programs(&self, system: System, lab: &Lab) -> (Program, Program) {
        let (mut writer, mut reader) =
            (Program::writer("write", self.pairs), Program::reader("read", self.pairs));
        match system {
            System::Tcp => {
                writer.args = vec!["drill".into(), "tcp-write".into()];
                reader.args = vec!["drill".into(), "tcp-read".into()];
            }
            System::Sst => {
                let library = format!("--library={}", lab.beside_weir(ADIOS2_LIBRARY).display());
                (writer.exe, writer.args) = (PEERS_EXE, vec!["sst-write".into(), library.clone()]);
                (reader.exe, reader.args) = (PEERS_EXE, vec!["sst-read".into(), library]);
            }
            _ => {
                for program in [&mut writer, &mut reader].into_iter().filter(|_| self.python) {
                    let args = ["-c", include_str!("pairs.py"), program.name];
                    (program.exe, program.args) = (PYTHON, args.map(String::from).into());
                }
                reader = reader.with(self.bulk.then_some("--delete"));
                reader = reader.with((system == System::Moosefs).then_some("--poll"));
            }
        }
        (writer.with(self.options()), reader.with(self.options()))
    }
}

impl PairsRun {
    /// A run that lasts from the first file that `first` began to the last that `last` ended.
    pub fn of(files: Vec<FileTiming>, first: Role, last: Role, cpu_s: f64) -> Result<Self> {
        let of = |role| files.iter().filter(move |file| file.role == role);
        let began_ns = of(first).map(|file| file.began_ns).min().context("no file was begun")?;
        let ended_ns = of(last).map(|file| file.ended_ns).max().context("no file was ended")?;
        let gb = of(last).map(|file| file.bytes).sum::<u64>() as f64 / 1e9;
        Ok(Self { files, gb, seconds: seconds_between(began_ns, ended_ns), cpu_s })
    }

    pub fn gb_per_s(&self) -> f64 {
        self.gb / self.seconds
    }

    pub fn cpu_s_per_gb(&self) -> f64 {
        self.cpu_s / self.gb
    }

    pub fn files_per_s(&self) -> f64 {
        self.files.iter().filter(|file| file.role == Role::Write).count() as f64 / self.seconds
    }

    pub fn close_to_eof(&self) -> Result<Delays> {
        Delays::close_to_end(&self.files, Role::Write, Role::Read)
    }
}
