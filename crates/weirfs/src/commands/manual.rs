//! `weir completions` and `weir man`, which are made from the commands' own help.

use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::text;

#[derive(clap::Args)]
pub struct CompletionsArgs {
    shell: clap_complete::Shell,
}

#[derive(clap::Args)]
pub struct ManArgs {
    /// The folder to write the pages to, such as /usr/local/share/man/man1
    dir: PathBuf,
}

pub fn completions(args: CompletionsArgs, mut weir: clap::Command) -> Result<()> {
    clap_complete::generate(args.shell, &mut weir, "weir", &mut std::io::stdout());
    Ok(())
}

pub fn man(ManArgs { dir }: ManArgs, weir: clap::Command) -> Result<()> {
    let written = std::fs::create_dir_all(&dir).and_then(|()| clap_mangen::generate_to(weir, &dir));
    written.with_context(|| format!("cannot write man pages in {}", text::path(&dir)))
}
