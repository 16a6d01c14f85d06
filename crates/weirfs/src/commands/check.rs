//! `weir check`, and the reading of pipeline files for every command.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use miette::Report;
use weir_rules::Pipeline;

use crate::paths::{self, Mounts};
use crate::text;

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
    let pipeline = read(&file, &Mounts::of(dir))?;
    if args.to_toml {
        print!("{}", pipeline.to_toml());
    } else if args.paths.is_empty() {
        println!("{} is valid", text::path(&file));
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

/// The rules in `file` as servers take them: TOML, with each `save_to` made absolute.
pub fn rules_for_servers(file: &Path, mounts: &Mounts) -> Result<String> {
    let mut pipeline = read(file, mounts)?;
    for save_to in pipeline.files.iter_mut().filter_map(|rule| rule.save_to.as_mut()) {
        let absolute = std::path::absolute(&save_to).context("cannot tell where save_to is")?;
        *save_to = absolute.to_str().context("the path of save_to must be UTF-8")?.to_owned();
    }
    Ok(pipeline.to_toml())
}

/// Reads a pipeline file, and shows its mistakes and warnings with their lines.
fn read(file: &Path, mounts: &Mounts) -> Result<Pipeline> {
    let shown = text::path(file);
    let contents = std::fs::read_to_string(file)
        .with_context(|| format!("cannot read the pipeline file {shown}"))?;
    // Wrapped lines would split a message that a script looks for.
    let _ = miette::set_hook(Box::new(|_| {
        Box::new(miette::MietteHandlerOpts::new().wrap_lines(false).build())
    }));
    match Pipeline::check_for(&file.to_string_lossy(), &contents, &|path| mounts.below(path)) {
        Ok((pipeline, warnings)) => {
            warnings.into_iter().for_each(|warning| eprintln!("{:?}", Report::new(warning)));
            Ok(pipeline)
        }
        Err(invalid) => {
            eprintln!("{:?}", Report::new(invalid));
            bail!("{shown} is not a valid pipeline file")
        }
    }
}
