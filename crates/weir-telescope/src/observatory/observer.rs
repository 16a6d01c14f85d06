//! The work of each step. Every byte that is read is checked.

use std::io::Write;
use std::mem::ManuallyDrop;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::plane::Plane;
use super::{Medium, Product, Sky, Stage};
use crate::clock::{now_ns, sleep_until};
use crate::files::{CallBuffer, read_full};
use crate::pattern::{Contents, Noise};

/// What one task does. Everything counts from 0.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum Duty {
    /// Record one band of every scan
    Ingest { band: u32 },
    /// Calibrate the chunks that are dealt to one task, all night
    Calibrate { task: u32 },
    /// Calibrate one chunk
    Chunk { scan: u32, band: u32 },
    /// Wait for a scan, check one rank's share of it, and write a plane
    Rank { scan: u32, rank: u32 },
    /// Check one rank's plane of every scan
    Planes { rank: u32 },
    /// Check the calibrated chunks that one part of a scan is given, and write a plane
    Part { scan: u32, part: u32, chunks: Vec<PathBuf> },
    /// Wait for a scan's planes, add them, and check the image
    Sum { scan: u32 },
    /// Check every scan's image
    Images,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Ingest,
    Calibrate,
    /// Or a part, which begins with its listing.
    Rank,
    Sum,
    /// Whatever started a rank, which notes only `done_us`.
    Launcher,
}

/// The making of one file. Times are microseconds from the night's start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Record {
    pub step: Step,
    pub scan: u32,
    /// The band or the rank.
    pub index: u32,
    /// Before the create, or before a rank's wait for its scan.
    pub began_us: i64,
    /// After that.
    pub opened_us: i64,
    /// When ingest calls `close`, and when the others have read all their input.
    pub ended_us: i64,
    /// When `close` has returned.
    pub done_us: i64,
    /// Ingest's longest `write`, or a rank's time for its slowest file.
    pub longest_us: i64,
    /// What a rank has read.
    pub bytes: u64,
}

impl Record {
    /// A record in which everything happens at once.
    pub fn at(step: Step, scan: u32, index: u32, us: i64) -> Self {
        let (began_us, opened_us, ended_us, done_us) = (us, us, us, us);
        Self { step, scan, index, began_us, opened_us, ended_us, done_us, longest_us: 0, bytes: 0 }
    }
}

pub struct Observer<'a, M> {
    sky: &'a Sky,
    medium: &'a M,
    noise: Noise,
    start_ns: u64,
}

impl<'a, M: Medium> Observer<'a, M> {
    pub fn new(sky: &'a Sky, medium: &'a M, start_ns: u64) -> Self {
        Self { sky, medium, noise: Noise::new(sky.seed), start_ns }
    }

    pub fn run(&self, duty: Duty, log: &mut dyn FnMut(Record) -> Result<()>) -> Result<()> {
        let mut buffer = CallBuffer::new(self.sky.call_bytes());
        let (buffer, mut scans) = (buffer.get(), 0..self.sky.scans);
        let mut make = |product: Product| {
            let record = match product.stage {
                Stage::Raw => self.ingest(product, buffer),
                Stage::Calibrated => self.calibrate(product, buffer),
                Stage::Plane => self.image(product, &duty, buffer),
                Stage::Image => self.sum(product),
            };
            log(record.with_context(|| format!("cannot make {product}"))?)
        };
        match duty {
            Duty::Ingest { band } => scans.try_for_each(|scan| make(Stage::Raw.of(scan, band))),
            Duty::Calibrate { task } => scans.try_for_each(|scan| {
                let band = self.sky.calibrators_of(scan).iter().position(|owner| *owner == task);
                band.map_or(Ok(()), |band| make(Stage::Calibrated.of(scan, band as u32)))
            }),
            Duty::Chunk { scan, band } => make(Stage::Calibrated.of(scan, band)),
            Duty::Rank { scan, rank } | Duty::Part { scan, part: rank, .. } => {
                make(Stage::Plane.of(scan, rank))
            }
            Duty::Sum { scan } => make(Stage::Image.of(scan, 0)),
            Duty::Planes { rank } => scans.try_for_each(|scan| {
                self.add_up(&[Stage::Plane.of(scan, rank)], &self.sky.share(scan, rank)).map(drop)
            }),
            Duty::Images => scans.try_for_each(|scan| {
                self.add_up(&[Stage::Image.of(scan, 0)], &self.chunks(scan)).map(drop)
            }),
        }
    }

    fn ingest(&self, raw: Product, buffer: &mut [u8]) -> Result<Record> {
        let (start_us, pieces) = (self.sky.start_us(raw.scan), self.sky.pieces);
        self.wait_until(start_us);
        let mut record = Record::at(Step::Ingest, raw.scan, raw.index, self.now_us());
        let mut output = self.create(raw)?;
        record.opened_us = self.now_us();
        let (mut contents, bytes) = (self.contents(raw), self.sky.bytes(raw));
        for nth in 1..=pieces {
            self.wait_until(start_us + self.sky.scan_us * i64::from(nth) / i64::from(pieces));
            let due_bytes = bytes * u64::from(nth) / u64::from(pieces);
            while contents.offset() < due_bytes {
                let count = (due_bytes - contents.offset()).min(buffer.len() as u64) as usize;
                let piece = contents.make(&mut buffer[..count]).unwrap_or_default();
                let called_us = self.now_us();
                output.write_all(piece)?;
                record.longest_us = record.longest_us.max(self.now_us() - called_us);
            }
        }
        record.ended_us = self.now_us();
        self.medium.close(raw, ManuallyDrop::into_inner(output))?;
        Ok(Record { done_us: self.now_us(), ..record })
    }

    fn calibrate(&self, calibrated: Product, buffer: &mut [u8]) -> Result<Record> {
        let raw = Product { stage: Stage::Raw, ..calibrated };
        let mut input = self.medium.open(raw).with_context(|| format!("cannot open {raw}"))?;
        let mut record = Record::at(Step::Calibrate, raw.scan, raw.index, self.now_us());
        let mut output = self.create(calibrated)?;
        record.opened_us = self.now_us();
        let (mut expected, mut contents) = (self.contents(raw), self.contents(calibrated));
        let mut count = buffer.len();
        while count == buffer.len() {
            count = read_full(&mut input, buffer).with_context(|| format!("cannot read {raw}"))?;
            record.ended_us = self.now_us();
            expected.check(&buffer[..count]).with_context(|| format!("{raw} is wrong"))?;
            output.write_all(contents.make(&mut buffer[..count]).unwrap_or_default())?;
        }
        expected.check_end().with_context(|| format!("{raw} is wrong"))?;
        self.medium.close(calibrated, ManuallyDrop::into_inner(output))?;
        Ok(Record { done_us: self.now_us(), ..record })
    }

    fn image(&self, plane: Product, duty: &Duty, buffer: &mut [u8]) -> Result<Record> {
        let mut record = Record::at(Step::Rank, plane.scan, plane.index, self.now_us());
        let share = if let Duty::Part { chunks, .. } = duty {
            let band = |path: &PathBuf| path.file_stem()?.to_str()?.parse().ok();
            let chunk = |path| Some(Stage::Calibrated.of(plane.scan, band(path)?));
            chunks.iter().map(chunk).collect::<Option<_>>().context("a name is no band's")?
        } else {
            let share = self.sky.share(plane.scan, plane.index);
            let listed = self.medium.await_scan(Stage::Calibrated, plane.scan, self.sky.bands);
            listed.context("cannot list its scan")?;
            record.opened_us = self.now_us();
            share
        };
        for &input in &share {
            let began_us = self.now_us();
            self.check(input, buffer)?;
            record.ended_us = self.now_us();
            record.longest_us = record.longest_us.max(record.ended_us - began_us);
            record.bytes += self.sky.bytes(input);
        }
        self.write(plane, &Plane::of(self.sky, &share), record)
    }

    fn sum(&self, image: Product) -> Result<Record> {
        let (scan, ranks) = (image.scan, self.sky.ranks);
        let mut record = Record::at(Step::Sum, scan, 0, self.now_us());
        self.medium.await_scan(Stage::Plane, scan, ranks).context("cannot list its planes")?;
        record.opened_us = self.now_us();
        let planes = Vec::from_iter((0..ranks).map(|rank| Stage::Plane.of(scan, rank)));
        let sum = self.add_up(&planes, &self.chunks(scan))?;
        self.write(image, &sum, Record { ended_us: self.now_us(), ..record })
    }

    fn chunks(&self, scan: u32) -> Vec<Product> {
        (0..self.sky.bands).map(|band| Stage::Calibrated.of(scan, band)).collect()
    }

    /// Gives the sum of `planes`, which must have been made from exactly these `chunks`.
    fn add_up(&self, planes: &[Product], chunks: &[Product]) -> Result<Plane> {
        let mut sum = Plane::of(self.sky, &[]);
        for &plane in planes {
            let input = self.medium.open(plane).with_context(|| format!("cannot open {plane}"))?;
            sum.add(input).with_context(|| format!("{plane} is wrong, or cannot be read"))?;
        }
        let is_right = sum == Plane::of(self.sky, chunks);
        ensure!(
            is_right,
            "{} is wrong, or the others with it: a band is not in there once",
            planes[0]
        );
        Ok(sum)
    }

    fn write(&self, product: Product, plane: &Plane, record: Record) -> Result<Record> {
        let mut output = self.create(product)?;
        output.write_all(&plane.bytes())?;
        self.medium.close(product, ManuallyDrop::into_inner(output))?;
        Ok(Record { done_us: self.now_us(), ..record })
    }

    /// After an error the output stays open until the process exits non-zero, which fails it. Closing
    /// it on the way out would commit half of it.
    fn create(&self, product: Product) -> Result<ManuallyDrop<M::Output>> {
        self.medium.create(product).map(ManuallyDrop::new)
    }

    fn check(&self, product: Product, buffer: &mut [u8]) -> Result<()> {
        let input = self.medium.open(product);
        let mut input = input.with_context(|| format!("cannot open {product}"))?;
        let (mut expected, mut count) = (self.contents(product), buffer.len());
        while count == buffer.len() {
            count =
                read_full(&mut input, buffer).with_context(|| format!("cannot read {product}"))?;
            expected.check(&buffer[..count]).with_context(|| format!("{product} is wrong"))?;
        }
        expected.check_end().with_context(|| format!("{product} is wrong"))
    }

    fn contents(&self, product: Product) -> Contents<'_> {
        let series = product.scan.wrapping_mul(3).wrapping_add(product.stage as u32);
        self.noise.file(series, product.index, self.sky.bytes(product))
    }

    fn now_us(&self) -> i64 {
        (now_ns() as i64 - self.start_ns as i64) / 1000
    }

    fn wait_until(&self, us: i64) {
        sleep_until(self.start_ns.saturating_add_signed(us * 1000));
    }
}
