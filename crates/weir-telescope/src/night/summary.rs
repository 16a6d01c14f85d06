//! A night's figures, from the logs of its tasks.

use std::fmt;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::clock::seconds_between;
use crate::log::{Delays, FileTiming, Role};

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// What ingest wrote. Each of these bytes is also written once more and read twice.
    pub raw_bytes: u64,
    pub raw_files: usize,
    /// From the first create to the last image's close.
    pub night_s: f64,
    /// From the first create to the last ingest close.
    pub ingest_s: f64,
    /// From the last call of `close` by ingest to the return of the last image's `close`.
    pub last_close_to_last_image_s: f64,
    /// The CPU time that imaging spent on the last scan, which no file system can hide.
    pub last_scan_work_s: f64,
    /// Raw bytes over the whole night.
    pub gb_per_s: f64,
    /// The slowest create, write or close of any ingest task.
    pub longest_writer_stall_ms: f64,
    /// From ingest's call of `close` to calibration's end-of-file.
    pub close_to_eof: Delays,
    pub scans: Vec<ScanFigures>,
}

/// Where one scan's time went, from the last call of `close` by ingest.
#[derive(Clone, Debug, Serialize)]
pub struct ScanFigures {
    /// To calibration's last end-of-file.
    pub to_last_eof_s: f64,
    /// To the moment that imaging could list the directory.
    pub to_firing_s: f64,
    pub to_image_s: f64,
    pub longest_create_s: f64,
}

impl ScanFigures {
    fn of(files: &[&FileTiming]) -> Self {
        let most = |role, figure: fn(&FileTiming) -> u64| {
            files
                .iter()
                .filter(|file| file.role == role)
                .map(|file| figure(file))
                .max()
                .unwrap_or(0)
        };
        let since_close = |at_ns| seconds_between(most(Role::Ingest, |file| file.ended_ns), at_ns);
        Self {
            to_last_eof_s: since_close(most(Role::Calibrate, |file| file.ended_ns)),
            to_firing_s: since_close(most(Role::Image, |image| image.began_ns)),
            to_image_s: since_close(most(Role::Image, |image| image.done_ns)),
            longest_create_s: most(Role::Ingest, |file| file.create_ns) as f64 / 1e9,
        }
    }
}

impl Summary {
    pub fn of(files: &[FileTiming]) -> Result<Self> {
        let of = |role| files.iter().filter(move |file| file.role == role);
        let [raw, calibrated, imaged] = [Role::Ingest, Role::Calibrate, Role::Image]
            .map(|role| of(role).map(|file| file.bytes).sum::<u64>());
        ensure!(
            raw == calibrated && raw == imaged,
            "the logs are not those of one whole night: they show {raw} bytes ingested, \
             {calibrated} calibrated and {imaged} imaged"
        );
        let last_scan = of(Role::Image).max_by_key(|image| image.series);
        let last_scan = last_scan.context("the logs hold no night")?;
        let latest = |role, time: fn(&FileTiming) -> u64| of(role).map(time).max().unwrap_or(0);
        let start_ns = of(Role::Ingest).map(|file| file.began_ns).min().unwrap_or(0);
        let last_close_ns = latest(Role::Ingest, |file| file.ended_ns);
        let last_image_ns = latest(Role::Image, |image| image.done_ns);
        let night_s = seconds_between(start_ns, last_image_ns);
        let mut by_scan: Vec<_> = files.iter().collect();
        by_scan.sort_by_key(|file| file.series);
        Ok(Self {
            scans: by_scan.chunk_by(|a, b| a.series == b.series).map(ScanFigures::of).collect(),
            raw_bytes: raw,
            raw_files: of(Role::Ingest).count(),
            night_s,
            ingest_s: seconds_between(start_ns, latest(Role::Ingest, |file| file.done_ns)),
            last_close_to_last_image_s: seconds_between(last_close_ns, last_image_ns),
            last_scan_work_s: last_scan.cpu_ns as f64 / 1e9,
            gb_per_s: raw as f64 / 1e9 / night_s,
            longest_writer_stall_ms: latest(Role::Ingest, |file| file.longest_call_ns) as f64 / 1e6,
            close_to_eof: Delays::close_to_end(files, Role::Ingest, Role::Calibrate)?,
        })
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (gb, eof) = (self.raw_bytes as f64 / 1e9, self.close_to_eof);
        writeln!(out, "scan  last close to: last EOF   firing    image   longest create, s")?;
        for (number, scan) in self.scans.iter().enumerate() {
            let ScanFigures { to_last_eof_s: eof, to_firing_s: firing, to_image_s: image, .. } =
                scan;
            let create = scan.longest_create_s;
            writeln!(out, "{number:4}{eof:25.3}{firing:9.3}{image:9.3}{create:20.3}")?;
        }
        writeln!(out, "{gb:.2} GB in {} raw files, every byte checked", self.raw_files)?;
        writeln!(out, "whole night                      {:.3} s", self.night_s)?;
        writeln!(out, "last ingest close to last image  {:.3} s", self.last_close_to_last_image_s)?;
        writeln!(out, "imaging's work on the last scan  {:.3} s", self.last_scan_work_s)?;
        writeln!(out, "speed                            {:.3} GB/s", self.gb_per_s)?;
        writeln!(out, "longest writer stall             {:.2} ms", self.longest_writer_stall_ms)?;
        write!(out, "close to end-of-file, p50 / p99  {:.2} / {:.2} ms", eof.p50_ms, eof.p99_ms)
    }
}
