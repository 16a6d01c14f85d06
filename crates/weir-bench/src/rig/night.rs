//! One run of a night, with its images checked.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use weir_telescope::log::{FileTiming, Role};
use weir_telescope::night::{self, Night, Summary};

use super::{Job, Program, Side, Site};

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// All steps at once, which needs a file system that makes readers wait.
    Together,
    /// The same, and each imaging task says beforehand which scans it will read.
    Announced,
    /// Each step after the one before it has ended.
    Staged,
}

/// Called about every 10 ms with the folder of the tasks' logs.
pub type Watcher<'a> = &'a mut dyn FnMut(&Path) -> Result<()>;

pub struct NightRun {
    pub summary: Summary,
    pub files: Vec<FileTiming>,
    pub cpu_s: f64,
}

impl NightRun {
    pub fn of(site: &Site, night: &Night, seed: u64, order: Order) -> Result<Self> {
        Self::watched(site, night, seed, order, &mut |_| Ok(()))
    }

    pub fn watched(
        site: &Site,
        night: &Night,
        seed: u64,
        order: Order,
        watch: Watcher,
    ) -> Result<Self> {
        let mut job = Job::new(site, "", seed)?;
        let inputs =
            |task| night.imaged_by(seed, task).filter(|_| order == Order::Announced).collect();
        let will_read = (0..night.imagers).map(inputs).collect();
        let steps = [
            Program::step("ingest", Side::Writers, night.writers).gated(),
            Program::step("calibrate", Side::Readers, night.calibrators),
            Program { will_read, ..Program::step("image", Side::Readers, night.imagers) },
        ];
        for step in steps {
            job.start(&step.with(night.to_args()))?;
            if order == Order::Staged {
                job.release();
                job.wait(&mut *watch)?;
            }
        }
        job.release();
        job.wait(watch)?;
        let outcome = job.finish()?;
        let files = outcome.logs.files;
        let run = Self { summary: Summary::of(&files)?, files, cpu_s: outcome.cpu_s };
        run.check_images(site, night)?;
        Ok(run)
    }

    fn image_digests(&self) -> BTreeMap<u32, u64> {
        let images = self.files.iter().filter(|file| file.role == Role::Image);
        images.map(|image| (image.series, image.digest)).collect()
    }

    /// Reads each image back on a node that did not write it.
    fn check_images(&self, site: &Site, night: &Night) -> Result<()> {
        for (scan, digest) in self.image_digests() {
            site.lab.check_interrupt()?;
            let path = site.mount(Side::Writers, scan).join(night.image_path(scan));
            let image = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
            ensure!(night::digest(&image) == digest, "{path:?} is not what imaging wrote");
        }
        Ok(())
    }

    pub fn check_same_images(&self, other: &Self) -> Result<()> {
        ensure!(self.image_digests() == other.image_digests(), "the two runs' images differ");
        Ok(())
    }
}
