//! A writer of a series of files, and the reader that follows it.
//!
//! The loops are generic over the transport, so that a system which is not a file system can be
//! measured on the same bytes, with the same checks and the same log.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use memmap2::Mmap;

use crate::clock::now_ns;
use crate::files::{self, CallBuffer};
use crate::log::{Entry, FileTiming, Role};
use crate::pattern::{Noise, mix, uneven_bytes};
use crate::task::{Task, TaskArgs};
use crate::{parse_bytes, parse_call};

/// How long a polling reader sleeps when it has caught up.
const POLL_PAUSE: Duration = Duration::from_micros(500);

#[derive(clap::Args)]
pub struct Args {
    /// Files for each task
    #[arg(long)]
    pub files: u32,
    /// Their size
    #[arg(long, value_parser = parse_bytes)]
    pub size: u64,
    /// Vary the sizes by up to a quarter either way
    #[arg(long)]
    pub uneven: bool,
    /// The size of each call
    #[arg(long, default_value = "1MiB", value_parser = parse_call, value_name = "SIZE")]
    pub call: usize,
    /// What the writer writes in a second; 0 is flat out
    #[arg(long, default_value = "0", value_parser = parse_bytes, value_name = "SIZE")]
    pub pace: u64,
    /// The most that the reader reads in a second; 0 is no limit
    #[arg(long, default_value = "0", value_parser = parse_bytes, value_name = "SIZE")]
    pub read_pace: u64,
    /// Put all tasks' files in one directory, instead of one directory for each task
    #[arg(long)]
    pub one_directory: bool,
    /// Start a second thread, which does nothing
    #[arg(long)]
    pub threaded: bool,
    #[command(flatten)]
    pub task: TaskArgs,
}

#[derive(clap::Args)]
pub struct ReadArgs {
    /// Delete each file once it is read
    #[arg(long)]
    delete: bool,
    /// Poll until each file has its full size, for a file system that does not make readers wait
    #[arg(long)]
    poll: bool,
    /// Read the whole series this many times
    #[arg(long, default_value_t = 1, conflicts_with = "delete")]
    passes: u32,
    /// How each file is read
    #[arg(long, default_value = "read")]
    by: Access,
    #[command(flatten)]
    stream: Args,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Access {
    Read,
    Pread,
    /// Copy from a mapping of the whole file, which must not change meanwhile
    Mmap,
}

impl Args {
    fn start(&self, program: &str) -> Result<Task> {
        if self.threaded {
            std::thread::spawn(|| std::thread::sleep(Duration::MAX));
        }
        self.task.start(program)
    }

    fn size_bytes(&self, file: u32) -> u64 {
        let key = mix(mix(!self.task.seed, self.task.task.into()), file.into());
        if self.uneven { uneven_bytes(self.size, key) } else { self.size }
    }

    fn path(&self, file: u32) -> PathBuf {
        let task = self.task.task;
        let folder = if self.one_directory { 0 } else { task };
        self.task.root.join(format!("task{folder}/{task}-{file}.dat"))
    }
}

/// Where a writer's bytes go.
pub trait Outlet {
    type Open: Write;
    fn open(&mut self, file: u32) -> Result<Self::Open>;
    fn close(&mut self, open: Self::Open) -> Result<()>;
}

/// Where a reader's bytes come from.
pub trait Inlet {
    type Open: Read;
    fn open(&mut self, file: u32, size_bytes: u64) -> Result<Self::Open>;
    /// Called once the file has been read and checked.
    fn close(&mut self, _file: u32, _open: Self::Open) -> Result<()> {
        Ok(())
    }
}

/// Runs a writing task.
pub fn write_to(args: &Args, outlet: &mut impl Outlet) -> Result<()> {
    let (noise, mut buffer) = (Noise::new(args.task.seed), CallBuffer::new(args.call));
    let mut task = args.start("write")?;
    let (pace, mut total_bytes) = (task.pace(args.pace), 0);
    for file in 0..args.files {
        let mut timing =
            FileTiming::begin(Role::Write, args.task.task, file, args.size_bytes(file));
        let mut contents = noise.file(timing.series, file, timing.bytes);
        let mut write = || {
            let mut open = outlet.open(file)?;
            while let Some(bytes) = contents.make(buffer.get()) {
                pace.wait_for(total_bytes + contents.offset());
                open.write_all(bytes)?;
            }
            timing.ended_ns = now_ns();
            outlet.close(open)
        };
        write().with_context(|| format!("cannot write {:?}", args.path(file)))?;
        timing.done_ns = now_ns();
        total_bytes += timing.bytes;
        task.record(&Entry::File(timing))?;
    }
    task.flush()
}

/// Runs a reading task, which goes through the series `passes` times.
pub fn read_from(args: &Args, passes: u32, inlet: &mut impl Inlet) -> Result<()> {
    let (noise, mut buffer) = (Noise::new(args.task.seed), CallBuffer::new(args.call));
    let mut task = args.start("read")?;
    let (pace, mut total_bytes) = (task.pace(args.read_pace), 0);
    for file in (0..passes).flat_map(|_| 0..args.files) {
        let size = args.size_bytes(file);
        let mut read = || -> Result<FileTiming> {
            let mut open = inlet.open(file, size)?;
            let mut timing = FileTiming::begin(Role::Read, args.task.task, file, size);
            let (mut contents, buffer) = (noise.file(timing.series, file, size), buffer.get());
            while let count @ 1.. = open.read(buffer)? {
                contents.check(&buffer[..count])?;
                total_bytes += count as u64;
                pace.wait_for(total_bytes);
            }
            timing.ended_ns = now_ns();
            contents.check_end()?;
            inlet.close(file, open)?;
            timing.done_ns = now_ns();
            Ok(timing)
        };
        let timing = read().with_context(|| format!("cannot read {:?}", args.path(file)))?;
        task.record(&Entry::File(timing))?;
    }
    task.flush()
}

pub(crate) fn write_files(args: &Args) -> Result<()> {
    write_to(args, &mut FileOutlet(args))
}

pub(crate) fn read_files(args: &ReadArgs) -> Result<()> {
    read_from(&args.stream, args.passes, &mut FileInlet(args))
}

struct FileOutlet<'a>(&'a Args);

impl Outlet for FileOutlet<'_> {
    type Open = File;

    fn open(&mut self, file: u32) -> Result<File> {
        Ok(files::create(&self.0.path(file))?)
    }

    fn close(&mut self, open: File) -> Result<()> {
        Ok(files::close(open)?)
    }
}

struct FileInlet<'a>(&'a ReadArgs);

struct Opened {
    file: File,
    by: Access,
    mapping: Option<Mmap>,
    offset: usize,
}

impl Read for Opened {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = match (&self.mapping, self.by) {
            (Some(mapping), _) => (&mapping[self.offset..]).read(buffer),
            (None, Access::Pread) => self.file.read_at(buffer, self.offset as u64),
            (None, _) => self.file.read(buffer),
        }?;
        self.offset += count;
        Ok(count)
    }
}

impl Inlet for FileInlet<'_> {
    type Open = Opened;

    fn open(&mut self, file: u32, size_bytes: u64) -> Result<Opened> {
        let path = self.0.stream.path(file);
        while self.0.poll && !has_reached(&path, size_bytes)? {
            std::thread::sleep(POLL_PAUSE);
        }
        let (file, by) = (File::open(path)?, self.0.by);
        // SAFETY: a drill's file is written once, and whoever asks for a mapping has waited for that.
        let mapping =
            matches!(by, Access::Mmap).then(|| unsafe { Mmap::map(&file) }).transpose()?;
        Ok(Opened { file, by, mapping, offset: 0 })
    }

    fn close(&mut self, file: u32, open: Opened) -> Result<()> {
        drop(open.mapping);
        files::close(open.file)?;
        if self.0.delete {
            fs::remove_file(self.0.stream.path(file))?;
        }
        Ok(())
    }
}

fn has_reached(path: &Path, size_bytes: u64) -> io::Result<bool> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        metadata => Ok(metadata?.len() >= size_bytes),
    }
}
