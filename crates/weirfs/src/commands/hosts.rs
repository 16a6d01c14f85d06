//! `weir hosts`, for a task that launches ranks. Its retry must leave out a node that has been lost.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::admin::{Client, NodeState, Survey};

#[derive(clap::Args)]
pub struct Args {
    /// Print the nodes' names, as for `weir run --node`
    #[arg(long)]
    nodes: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let survey = Survey::take(&Client::load(dir)?).await;
    let up = survey.nodes.iter().filter(|it| it.state == NodeState::Up).map(|it| &it.spec);
    let names = Vec::from_iter(up.map(|node| match node.address.rsplit_once(':') {
        Some((host, _)) if !args.nodes => host.trim_matches(['[', ']']),
        _ => &node.name,
    }));
    ensure!(!names.is_empty(), "no node is up; `weir status` says why");
    println!("{}", names.join(","));
    Ok(())
}
