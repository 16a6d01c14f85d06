//! The programs of a whole observatory's night, which `weir bench night` runs on many hosts.
//!
//! ```text
//! ingest ─▶ raw/SCAN/BAND.vis ─▶ calibrate ─▶ cal/SCAN/BAND.vis ─▶ ranks ─▶ planes/SCAN/RANK.fits
//! ```
//!
//! Parts may take the place of the ranks, and a last step then adds their planes into images/SCAN/0000.fits.
//!
//! The [`Sky`] says who handles which bytes, and when. An [`Observer`] does that work through a
//! [`Medium`], so a mount and plain TCP get the same programs.

mod medium;
mod observer;
mod plane;
mod sky;

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};

pub use medium::{Folder, Medium};
pub use observer::{Duty, Observer, Record, Step};
pub use sky::{Product, Sky, Stage};

#[derive(clap::Args)]
pub struct Args {
    /// The night's sky.json
    #[arg(long, value_name = "FILE")]
    sky: PathBuf,
    /// The directory that holds the files
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// When the first scan begins, in nanoseconds since 1970 on this host's clock
    #[arg(long, value_name = "TIME")]
    start_ns: u64,
    /// A file outside the root, to which a line is added for each file that is written
    #[arg(long, value_name = "FILE")]
    log: PathBuf,
    #[command(subcommand)]
    duty: Duty,
}

pub fn run(args: Args) -> Result<()> {
    let json = fs::read(&args.sky).with_context(|| format!("cannot read {:?}", args.sky))?;
    let sky: Sky = serde_json::from_slice(&json).context("that is no night's sky")?;
    sky.check()?;
    let log = OpenOptions::new().create(true).append(true).open(&args.log);
    let mut log = log.with_context(|| format!("cannot write {:?}", args.log))?;
    let folder = Folder { root: args.root };
    // One call for each line, since a host's tasks share the log.
    Observer::new(&sky, &folder, args.start_ns).run(args.duty, &mut |record| {
        Ok(log.write_all((serde_json::to_string(&record)? + "\n").as_bytes())?)
    })
}
