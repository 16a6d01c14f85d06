//! The work of each step. Every byte that is read is checked.

use std::io::Write;
use std::mem::ManuallyDrop;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::{Medium, Product, Sky, Stage};
use crate::clock::{now_ns, sleep_until};
use crate::files::{CallBuffer, read_full};
use crate::pattern::{Contents, Noise};

/// What one task does. Everything counts from 0.
#[derive(Clone, Copy, Debug, clap::Subcommand)]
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Ingest,
    Calibrate,
    Rank,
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
}

impl Record {
    /// A record in which everything happens at once.
    pub fn at(step: Step, scan: u32, index: u32, us: i64) -> Self {
        let (began_us, opened_us, ended_us, done_us) = (us, us, us, us);
        Self { step, scan, index, began_us, opened_us, ended_us, done_us, longest_us: 0 }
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
                Stage::Plane => self.image(product, buffer),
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
            Duty::Rank { scan, rank } => make(Stage::Plane.of(scan, rank)),
            Duty::Planes { rank } => {
                scans.try_for_each(|scan| self.check(Stage::Plane.of(scan, rank), buffer))
            }
        }
    }

    fn ingest(&self, raw: Product, buffer: &mut [u8]) -> Result<Record> {
        let (start_us, parts) = (self.sky.start_us(raw.scan), self.sky.parts);
        self.wait_until(start_us);
        let mut record = Record::at(Step::Ingest, raw.scan, raw.index, self.now_us());
        let mut output = self.create(raw)?;
        record.opened_us = self.now_us();
        let (mut contents, bytes) = (self.contents(raw), self.sky.bytes(raw));
        for part in 1..=parts {
            self.wait_until(start_us + self.sky.scan_us * i64::from(part) / i64::from(parts));
            let due_bytes = bytes * u64::from(part) / u64::from(parts);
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

    fn image(&self, plane: Product, buffer: &mut [u8]) -> Result<Record> {
        let share = self.sky.share(plane.scan, plane.index);
        let mut record = Record::at(Step::Rank, plane.scan, plane.index, self.now_us());
        self.medium.await_scan(plane.scan).context("cannot list its scan")?;
        record.opened_us = self.now_us();
        for input in share {
            let began_us = self.now_us();
            self.check(input, buffer)?;
            record.ended_us = self.now_us();
            record.longest_us = record.longest_us.max(record.ended_us - began_us);
        }
        let (mut output, mut contents) = (self.create(plane)?, self.contents(plane));
        while let Some(piece) = contents.make(buffer) {
            output.write_all(piece)?;
        }
        self.medium.close(plane, ManuallyDrop::into_inner(output))?;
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
