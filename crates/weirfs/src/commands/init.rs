//! `weir init`.

use std::path::Path;

use anyhow::Result;

use crate::folder::{Place, Recipe};
use crate::{server, text};

#[derive(clap::Args)]
pub struct Args {
    /// A host to run a node on; give three or more, with commas or the flag again. The port is 7744
    /// unless given. "HOST rack=NAME" names its rack
    #[arg(
        long = "host",
        visible_alias = "hosts",
        value_name = "[NAME=]HOST[:PORT]",
        value_delimiter = ',',
        required = true
    )]
    hosts: Vec<Place>,
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    server: server::Options,
}

pub fn run(dir: &Path, args: Args) -> Result<()> {
    let cluster = args.recipe.create(dir, args.hosts, args.recipe.rules(dir)?, None)?;
    args.server.remember(&cluster.dir)?;
    let (nodes, dir) = (text::count(cluster.nodes.len(), "node"), text::path(&cluster.dir));
    println!("Made a cluster of {nodes} in {dir}.");
    println!(
        "Copy that folder to each host that cannot see it, and keep it private: it holds the secret."
    );
    println!("Then run `weir up` on each host, or `weir node` under a service manager.");
    Ok(())
}
