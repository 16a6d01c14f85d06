//! Ingest and calibration. Like imaging, neither waits, polls or retries: where its input is not
//! there yet, it relies on the file system to block it. Only a limit on the backlog makes one poll.

use std::fs::{self, File};
use std::io::Write;
use std::mem::ManuallyDrop;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

use super::Night;
use super::signal::Solution;
use crate::clock::{Pace, now_ns};
use crate::files::{self, CallBuffer};
use crate::log::{FileTiming, Role};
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
            let path = args.root.join(night.image_path(unimaged));
            await_image(&path).with_context(|| format!("cannot read {path:?}"))?;
            unimaged += 1;
        }
        let path = args.root.join(night.chunk_path("raw", scan, args.task));
        let timing = step.record_chunk(&path, scan, sky_bytes);
        step.task.log(timing.with_context(|| format!("cannot write {path:?}"))?)?;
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
    let of_scan = |scan| std::iter::repeat(scan).zip(night.chunks_of(args.seed, scan, args.task));
    for (scan, chunk) in (0..night.scans).flat_map(of_scan) {
        let timing = step.calibrate_chunk(scan, chunk).with_context(|| {
            format!("cannot calibrate {:?}", args.root.join(night.chunk_path("raw", scan, chunk)))
        })?;
        step.task.log(timing)?;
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
        let (noise, buffer) = (Noise::new(args.seed), CallBuffer::new(night.call));
        Ok(Self { night, args, noise, buffer, task: args.start_one_of(name, tasks)? })
    }

    fn create(&self, path: &Path) -> std::io::Result<File> {
        if self.night.scheduled {
            path.parent().map_or(Ok(()), fs::create_dir_all)?;
        }
        files::create(path)
    }

    /// A scan lasts as long for every antenna, whatever the size of its chunk. `sky_bytes` is the
    /// sum of the earlier scans' mean sizes, which the pace turns into this scan's start.
    fn record_chunk(&mut self, path: &Path, scan: u32, sky_bytes: u64) -> Result<FileTiming> {
        let size = self.night.chunk_bytes(self.args.seed, scan, self.args.task);
        let sky_per_byte = self.night.mean_chunk_bytes(scan) as f64 / size as f64;
        let pace = self.task.pace(self.night.pace);
        let mut contents = self.noise.file(scan, self.args.task, size);
        pace.wait_for(sky_bytes);
        let mut timing = FileTiming::begin(Role::Ingest, scan, self.args.task, size);
        let mut file = timed(&mut timing.create_ns, || self.create(path))?;
        timing.longest_call_ns = timing.create_ns;
        let longest_ns = &mut timing.longest_call_ns;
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

        let mut input = File::open(root.join(self.night.chunk_path("raw", scan, chunk)))?;
        let mut timing = FileTiming::begin(Role::Calibrate, scan, chunk, size);
        let pace = Pace { start_ns: timing.began_ns, bytes_per_s: self.night.calibrate_pace };
        // After an error the output stays open until the process exits non-zero, which fails it.
        // Closing it on the way out would commit half a chunk.
        let output = timed(&mut timing.create_ns, || {
            self.create(&root.join(self.night.chunk_path("cal", scan, chunk)))
        });
        let mut output = ManuallyDrop::new(output.context("cannot create its output")?);
        let buffer = self.buffer.get();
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
}

/// Makes a call, and raises `longest_ns` to its duration.
fn timed<T>(longest_ns: &mut u64, call: impl FnOnce() -> T) -> T {
    let before = std::time::Instant::now();
    let result = call();
    *longest_ns = (before.elapsed().as_nanos() as u64).max(*longest_ns);
    result
}
