//! Small records, timed from just before the `write` to just after the `read`.

use std::fs::File;
use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};

use crate::clock::now_ns;
use crate::files;
use crate::log::Entry;
use crate::pattern::Noise;
use crate::task::TaskArgs;

/// A record is the time at which it was sent, and then checked filler.
const STAMP_BYTES: usize = 8;
const RECORD_BYTES: usize = 64;
const NAME: &str = "records.dat";

#[derive(clap::Args)]
pub struct Args {
    /// How many records there are
    #[arg(long)]
    records: u32,
    /// How many are sent in a second
    #[arg(long, default_value_t = 1000)]
    rate: u64,
    #[command(flatten)]
    task: TaskArgs,
}

pub fn send(args: &Args) -> Result<()> {
    let (noise, path) = (Noise::new(args.task.seed), args.task.root.join(NAME));
    let pace = args.task.start("send")?.pace(args.rate);
    let send = || {
        let mut file = files::create(&path)?;
        let (mut filler, mut record) = (noise.file(0, 0, u64::MAX), [0; RECORD_BYTES]);
        for index in 1..=args.records {
            filler.make(&mut record[STAMP_BYTES..]);
            pace.wait_for(index.into());
            record[..STAMP_BYTES].copy_from_slice(&now_ns().to_le_bytes());
            file.write_all(&record)?;
        }
        files::close(file)
    };
    send().with_context(|| format!("cannot write {path:?}"))
}

pub fn receive(args: &Args) -> Result<()> {
    let (noise, path) = (Noise::new(args.task.seed), args.task.root.join(NAME));
    let mut task = args.task.start("receive")?;
    let mut receive = || {
        let mut file = File::open(&path)?;
        let (mut filler, mut record) = (noise.file(0, 0, u64::MAX), [0; RECORD_BYTES]);
        for _ in 0..args.records {
            file.read_exact(&mut record)?;
            let arrived_ns = now_ns();
            let sent_ns = u64::from_le_bytes(record[..STAMP_BYTES].try_into()?);
            filler.check(&record[STAMP_BYTES..])?;
            task.record(&Entry::DelayNs(arrived_ns.saturating_sub(sent_ns)))?;
        }
        ensure!(file.read(&mut record)? == 0, "it has more than {} records", args.records);
        Ok(())
    };
    receive().with_context(|| format!("cannot read {path:?}"))?;
    task.flush()
}
