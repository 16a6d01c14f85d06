//! What carries a night's files from one task to the next.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::{Product, Stage};
use crate::files;

pub trait Medium {
    type Input: Read;
    type Output: Write;

    fn create(&self, product: Product) -> Result<Self::Output>;
    fn close(&self, product: Product, output: Self::Output) -> Result<()>;
    fn open(&self, product: Product) -> Result<Self::Input>;
    /// Returns once a scan's `count` chunks are calibrated, or its planes are made.
    fn await_scan(&self, stage: Stage, scan: u32, count: u32) -> Result<()>;
}

/// A folder whose readers wait, as weir's do, or one whose steps run one after another.
pub struct Folder {
    pub root: PathBuf,
}

impl Folder {
    fn path(&self, product: Product) -> PathBuf {
        self.root.join(product.to_string())
    }
}

impl Medium for Folder {
    type Input = File;
    type Output = File;

    fn create(&self, product: Product) -> Result<File> {
        Ok(files::create(&self.path(product))?)
    }

    fn close(&self, _: Product, output: File) -> Result<()> {
        Ok(files::close(output)?)
    }

    fn open(&self, product: Product) -> Result<File> {
        Ok(File::open(self.path(product))?)
    }

    fn await_scan(&self, stage: Stage, scan: u32, count: u32) -> Result<()> {
        let folder = self.path(stage.of(scan, 0)).with_file_name("");
        let listed = fs::read_dir(folder)?.try_fold(0, |count, entry| entry.map(|_| count + 1))?;
        ensure!(listed == count, "it has {listed} of {count} files");
        Ok(())
    }
}
