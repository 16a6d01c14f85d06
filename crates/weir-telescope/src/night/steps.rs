//! The three programs of a night. None of them waits, polls or retries: where its input is not
//! there yet, it relies on the file system to block it. Only a limit on the backlog makes one poll.

use std::fs::{self, File};
use std::io::Write;
use std::mem::ManuallyDrop;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use super::signal::{Grid, Solution, digest};
use super::{Night, chunk_path, image_path, scan_path};
use crate::clock::{Pace, cpu_ns, now_ns};
use crate::files::{self, CallBuffer};
use crate::log::{Entry, FileTiming, Role};
use crate::pattern::Noise;
use crate::task::{Task, TaskArgs};

/// Writes this antenna's chunk of every scan, as the sky's clock delivers it.
pub fn ingest(night: &Night, args: &TaskArgs) -> Result<()> {
    let mut step = Step::start(night, args, "ingest", night.writers)?;
    let (mut sky_bytes, mut unimaged) = (0, 0);
    for scan in 0..night.scans {
        while night.backlog > 0
            && unimaged < scan
            && night.bytes_of(unimaged..scan + 1) > night.backlog
        {
            let path = args.root.join(image_path(unimaged));
            await_image(&path).with_context(|| format!("cannot read {path:?}"))?;
            unimaged += 1;
        }
        let path = args.root.join(chunk_path("raw", scan, args.task));
        let timing = step.record_chunk(&path, scan, sky_bytes);
        step.log(timing.with_context(|| format!("cannot write {path:?}"))?)?;
        sky_bytes += night.mean_chunk_bytes(scan);
    }
    Ok(())
}

fn await_image(path: &Path) -> std::io::Result<()> {
    while !fs::exists(path)? {
        std::thread::sleep(Duration::from_millis(1));
    }
    // On weir, this waits for its commit.
    fs::read(path).map(drop)
}

/// Follows this task's share of the raw chunks, and writes a calibrated copy of each.
pub fn calibrate(night: &Night, args: &TaskArgs) -> Result<()> {
    let mut step = Step::start(night, args, "calibrate", night.calibrators)?;
    let chunks = (0..night.scans).flat_map(|scan| (0..night.writers).map(move |i| (scan, i)));
    for (scan, chunk) in chunks.skip(args.task as usize).step_by(night.calibrators as usize) {
        let timing = step.calibrate_chunk(scan, chunk).with_context(|| {
            format!("cannot calibrate {:?}", args.root.join(chunk_path("raw", scan, chunk)))
        })?;
        step.log(timing)?;
    }
    Ok(())
}

/// Images this task's share of the scans, each from whatever its directory lists.
pub fn image(night: &Night, args: &TaskArgs) -> Result<()> {
    let mut step = Step::start(night, args, "image", night.imagers)?;
    for scan in (args.task..night.scans).step_by(night.imagers as usize) {
        let folder = args.root.join(scan_path("cal", scan));
        let timing = step.image_scan(&folder, scan);
        step.log(timing.with_context(|| format!("cannot image {folder:?}"))?)?;
    }
    Ok(())
}

struct Step<'a> {
    night: &'a Night,
    args: &'a TaskArgs,
    noise: Noise,
    buffer: CallBuffer,
    task: Task,
}

impl<'a> Step<'a> {
    fn start(night: &'a Night, args: &'a TaskArgs, name: &str, tasks: u32) -> Result<Self> {
        ensure!(args.task < tasks, "--task counts from 0, and {name} has {tasks} tasks");
        let (noise, buffer) = (Noise::new(args.seed), CallBuffer::new(night.call));
        Ok(Self { night, args, noise, buffer, task: args.start(name)? })
    }

    fn log(&mut self, mut timing: FileTiming) -> Result<()> {
        timing.done_ns = now_ns();
        self.task.record(&Entry::File(timing))?;
        self.task.flush()
    }

    /// A scan lasts as long for every antenna, whatever the size of its chunk. `sky_bytes` is the
    /// sum of the earlier scans' mean sizes, which the pace turns into this scan's start.
    fn record_chunk(&mut self, path: &Path, scan: u32, sky_bytes: u64) -> Result<FileTiming> {
        let size = self.night.chunk_bytes(self.args.seed, scan, self.args.task);
        let sky_per_byte = self.night.mean_chunk_bytes(scan) as f64 / size as f64;
        let pace = self.task.pace(self.night.pace);
        let mut contents = self.noise.file(scan, self.args.task, size);
        let mut timing = FileTiming::begin(Role::Ingest, scan, self.args.task, size);
        let longest_ns = &mut timing.longest_call_ns;

        let mut file = timed(longest_ns, || files::create(path))?;
        while let Some(bytes) = contents.make(self.buffer.get()) {
            pace.wait_for(sky_bytes + (contents.offset() as f64 * sky_per_byte) as u64);
            timed(longest_ns, || file.write_all(bytes))?;
        }
        timing.ended_ns = now_ns();
        timed(longest_ns, || files::close(file))?;
        Ok(timing)
    }

    fn calibrate_chunk(&mut self, scan: u32, chunk: u32) -> Result<FileTiming> {
        let TaskArgs { root, seed, .. } = self.args;
        let size = self.night.chunk_bytes(*seed, scan, chunk);
        let solution = Solution::new(*seed, chunk, self.night.calibrate_work);
        let mut contents = self.noise.file(scan, chunk, size);
        let buffer = self.buffer.get();

        let mut input = File::open(root.join(chunk_path("raw", scan, chunk)))?;
        let mut timing = FileTiming::begin(Role::Calibrate, scan, chunk, size);
        let pace = Pace { start_ns: timing.began_ns, bytes_per_s: self.night.calibrate_pace };
        // After an error the output stays open until the process exits non-zero, which fails it.
        // Closing it on the way out would commit half a chunk.
        let output = files::create(&root.join(chunk_path("cal", scan, chunk)));
        let mut output = ManuallyDrop::new(output.context("cannot create its output")?);
        let mut count = buffer.len();
        while count == buffer.len() {
            count = files::read_full(&mut input, buffer)?;
            timing.ended_ns = now_ns();
            contents.check(&buffer[..count])?;
            solution.apply(&mut buffer[..count]);
            output.write_all(&buffer[..count]).context("cannot write its output")?;
            pace.wait_for(contents.offset());
        }
        contents.check_end()?;
        let output = ManuallyDrop::into_inner(output);
        files::close(output).context("cannot close its output")?;
        Ok(timing)
    }

    fn image_scan(&mut self, folder: &Path, scan: u32) -> Result<FileTiming> {
        let began_cpu_ns = cpu_ns();
        let mut paths: Vec<_> =
            fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
        let mut timing = FileTiming::begin(Role::Image, scan, 0, 0);
        let (listed, writers) = (paths.len(), self.night.writers);
        ensure!(listed == writers as usize, "it lists {listed} of {writers} chunks");
        paths.sort();

        let mut grid = Grid::new();
        for (chunk, path) in (0..).zip(paths) {
            let bytes = self.grid_chunk(&path, scan, chunk, &mut grid);
            timing.bytes += bytes.with_context(|| format!("cannot use {path:?}"))?;
        }
        timing.ended_ns = now_ns();
        let (image, path) = (grid.to_fits(), self.args.root.join(image_path(scan)));
        timing.digest = digest(&image);
        files::create(&path)
            .and_then(|mut file| file.write_all(&image).and_then(|()| files::close(file)))
            .with_context(|| format!("cannot write {path:?}"))?;
        timing.cpu_ns = cpu_ns() - began_cpu_ns;
        Ok(timing)
    }

    fn grid_chunk(&mut self, path: &Path, scan: u32, chunk: u32, grid: &mut Grid) -> Result<u64> {
        let size = self.night.chunk_bytes(self.args.seed, scan, chunk);
        let undo = Solution::new(self.args.seed, chunk, self.night.calibrate_work).inverse();
        let mut contents = self.noise.file(scan, chunk, size);
        let buffer = self.buffer.get();

        let mut input = File::open(path)?;
        let mut count = buffer.len();
        while count == buffer.len() {
            count = files::read_full(&mut input, buffer)?;
            grid.add(&buffer[..count], self.night.image_work);
            undo.apply(&mut buffer[..count]);
            contents.check(&buffer[..count])?;
        }
        contents.check_end()?;
        Ok(size)
    }
}

/// Makes a call, and raises `longest_ns` to its duration.
fn timed<T>(longest_ns: &mut u64, call: impl FnOnce() -> T) -> T {
    let before = std::time::Instant::now();
    let result = call();
    *longest_ns = (before.elapsed().as_nanos() as u64).max(*longest_ns);
    result
}
