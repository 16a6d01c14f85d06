//! The night's last step: one image from all the calibrated chunks of a scan.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, ensure};

use super::signal::{Grid, Solution, digest};
use super::{Night, ReadOrder};
use crate::clock::{cpu_ns, now_ns};
use crate::files::{self, CallBuffer};
use crate::log::{FileTiming, Role};
use crate::pattern::{Noise, mix};
use crate::task::TaskArgs;

const POOL_THREADS: usize = 8;

/// Images this task's share of the scans, each from whatever its directory lists.
pub fn image(night: &Night, args: &TaskArgs) -> Result<()> {
    let mut task = args.start_one_of("image", night.imagers)?;
    let imager = Imager { night, root: &args.root, seed: args.seed, noise: Noise::new(args.seed) };
    for scan in (0..night.scans).filter(|&scan| night.imager_of(args.seed, scan) == args.task) {
        let timing = imager.image_scan(scan, night.order_of(scan));
        task.log(timing.with_context(|| format!("cannot image {:?}", imager.folder(scan)))?)?;
    }
    Ok(())
}

struct Imager<'a> {
    night: &'a Night,
    root: &'a Path,
    seed: u64,
    noise: Noise,
}

impl Imager<'_> {
    fn folder(&self, scan: u32) -> PathBuf {
        self.root.join(self.night.scan_path("cal", scan))
    }

    fn image_scan(&self, scan: u32, order: ReadOrder) -> Result<FileTiming> {
        let (began_cpu_ns, listing) = (cpu_ns(), fs::read_dir(self.folder(scan))?);
        let mut timing = FileTiming::begin(Role::Image, scan, 0, 0);
        let mut chunks: Vec<_> =
            listing.map(|entry| chunk_at(entry?.path())).collect::<Result<_>>()?;
        let (listed, writers) = (chunks.len(), self.night.writers);
        ensure!(listed == writers as usize, "it lists {listed} of {writers} chunks");
        match order {
            ReadOrder::Listed | ReadOrder::Each => {}
            ReadOrder::Sorted => chunks.sort(),
            ReadOrder::Shuffled | ReadOrder::Pool => {
                chunks.sort_by_key(|(chunk, _)| mix(self.seed ^ u64::from(scan), (*chunk).into()));
            }
        }
        timing.bytes =
            chunks.iter().map(|(chunk, _)| self.night.chunk_bytes(self.seed, scan, *chunk)).sum();

        let next = AtomicUsize::new(0);
        let work =
            || self.grid(scan, std::iter::from_fn(|| chunks.get(next.fetch_add(1, Relaxed))));
        let grid = std::thread::scope(|scope| {
            let others = if order == ReadOrder::Pool { POOL_THREADS - 1 } else { 0 };
            let others: Vec<_> = (0..others).map(|_| scope.spawn(work)).collect();
            others.into_iter().try_fold(work()?, |grid, other| {
                anyhow::Ok(grid.plus(&other.join().map_err(|_| anyhow!("a thread panicked"))??))
            })
        })?;
        timing.ended_ns = now_ns();
        let (image, path) = (grid.to_fits(), self.root.join(self.night.image_path(scan)));
        timing.digest = digest(&image);
        write(&path, &image)?;
        timing.cpu_ns = cpu_ns() - began_cpu_ns;
        Ok(timing)
    }

    fn grid<'c>(
        &self,
        scan: u32,
        chunks: impl Iterator<Item = &'c (u32, PathBuf)>,
    ) -> Result<Grid> {
        let (mut grid, mut buffer) = (Grid::new(), CallBuffer::new(self.night.call));
        for (chunk, path) in chunks {
            self.grid_chunk(path, scan, *chunk, &mut grid, buffer.get())
                .with_context(|| format!("cannot use {path:?}"))?;
        }
        Ok(grid)
    }

    fn grid_chunk(
        &self,
        path: &Path,
        scan: u32,
        chunk: u32,
        grid: &mut Grid,
        buffer: &mut [u8],
    ) -> Result<()> {
        let size = self.night.chunk_bytes(self.seed, scan, chunk);
        let undo = Solution::new(self.seed, chunk, self.night.calibrate_work).inverse();
        let mut contents = self.noise.file(scan, chunk, size);
        let mut input = File::open(path)?;
        let mut count = buffer.len();
        while count == buffer.len() {
            count = files::read_full(&mut input, buffer)?;
            grid.add(&buffer[..count], self.night.image_work);
            undo.apply(&mut buffer[..count]);
            contents.check(&buffer[..count])?;
        }
        contents.check_end()
    }
}

fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    files::create(path)
        .and_then(|mut file| file.write_all(bytes).and_then(|()| files::close(file)))
        .with_context(|| format!("cannot write {path:?}"))
}

fn chunk_at(path: PathBuf) -> Result<(u32, PathBuf)> {
    let number =
        path.file_stem().and_then(|stem| stem.to_str()?.strip_prefix("chunk")?.parse().ok());
    Ok((number.with_context(|| format!("{path:?} is not a chunk"))?, path))
}
