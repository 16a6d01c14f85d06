//! `weir check`.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use weir_rules::{Pipeline, Retry};

use crate::paths::{self, Mounts};
use crate::{rules, text};

#[derive(clap::Args)]
pub struct Args {
    /// The pipeline file: TOML, or CAPIO-CL JSON
    #[arg(required_unless_present = "schema")]
    file: Option<PathBuf>,
    /// Paths, relative to the mount, whose rules to show
    paths: Vec<PathBuf>,
    /// Print the file as weir's own TOML
    #[arg(long, conflicts_with = "paths")]
    to_toml: bool,
    /// Print the JSON schema of pipeline files, for editors
    #[arg(long, conflicts_with_all = ["file", "to_toml"])]
    schema: bool,
}

pub fn run(dir: &Path, args: Args) -> Result<()> {
    let Some(file) = args.file else {
        println!("{}", Pipeline::json_schema());
        return Ok(());
    };
    let pipeline = rules::read(&file, &Mounts::of(dir))?;
    if args.to_toml {
        print!("{}", pipeline.to_toml());
    } else if args.paths.is_empty() {
        println!("{} is valid", text::path(&file));
        for (name, step) in pipeline.steps.iter().filter(|it| it.1.retry == Retry::Clean) {
            println!("  step {}: a retry {}", text::printable(name), step.retry);
        }
        pipeline.files.iter().for_each(|rule| println!("  {rule}"));
        pipeline.directories.iter().for_each(|rule| println!("  {rule}"));
    }
    for path in &args.paths {
        let inside = paths::normalize(path)?;
        let is_dir = path.as_os_str().as_bytes().ends_with(b"/");
        let file_rule = pipeline.file_rule(&inside).filter(|_| !is_dir).map(ToString::to_string);
        let rules: Vec<_> = file_rule
            .into_iter()
            .chain(pipeline.dir_rule(&inside).map(ToString::to_string))
            .collect();
        match &rules[..] {
            [] if is_dir => println!("{inside}: no rule; an ordinary directory"),
            [] => println!(
                "{inside}: no rule; commits when its task exits 0 or another task opens it closed, is not streamed, and nobody waits for it to appear"
            ),
            rules => rules.iter().for_each(|rule| println!("{inside}: {rule}")),
        }
    }
    Ok(())
}
