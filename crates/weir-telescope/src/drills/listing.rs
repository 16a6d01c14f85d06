//! One listing of a large directory.

use std::collections::HashSet;
use std::fs;

use anyhow::{Context, Result, ensure};

use crate::clock::{now_ns, seconds_between};
use crate::log::{Calls, Entry};
use crate::task::TaskArgs;

#[derive(clap::Args)]
pub struct Args {
    /// How many names the directory must have
    #[arg(long)]
    files: u64,
    /// Call stat on each, as `ls -l` does
    #[arg(long)]
    long: bool,
    #[command(flatten)]
    task: TaskArgs,
}

/// Lists the directory that writers fill when they are given `--one-directory`.
pub fn list(args: &Args) -> Result<()> {
    let folder = args.task.root.join("task0");
    let mut task = args.task.start("list")?;
    let list = || {
        let mut names = HashSet::new();
        for entry in fs::read_dir(&folder)? {
            let entry = entry?;
            ensure!(!args.long || entry.metadata()?.is_file(), "{:?} is no file", entry.path());
            ensure!(names.insert(entry.file_name()), "{:?} came twice", entry.path());
        }
        ensure!(names.len() as u64 == args.files, "it has {} of {}", names.len(), args.files);
        Ok(())
    };
    list().with_context(|| format!("cannot list {folder:?}"))?;
    let seconds = seconds_between(task.start_ns, now_ns());
    task.record(&Entry::Calls(Calls { count: args.files, seconds }))?;
    task.flush()
}
