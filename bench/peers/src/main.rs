//! What `weir bench` compares weir with. This program is not installed with weir.

mod bare;
mod link;
mod sst;

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use clap::Parser;
use serde_json::json;

use bare::Bare;

/// What `weir bench` compares weir with.
///
/// The servers mount below FOLDER, list their mounts in FOLDER/ready.json, and stop when standard
/// input ends.
#[derive(Parser)]
enum Peer {
    /// The bare chain: FUSE, TCP and FUSE, with no catalog, checksum or second copy
    Chain {
        /// Each pair gets two mounts and a connection of its own
        #[arg(long)]
        pairs: usize,
        folder: PathBuf,
    },
    /// A FUSE server that answers every stat itself
    Stat {
        #[arg(long)]
        threads: usize,
        folder: PathBuf,
    },
    /// The telescope's write drill, on ADIOS2's SST engine
    SstWrite(sst::Args),
    /// The telescope's read drill, on ADIOS2's SST engine
    SstRead(sst::Args),
}

fn main() -> Result<()> {
    match Peer::parse() {
        Peer::Chain { pairs, folder } => {
            let links = (0..pairs).map(|_| link::new()).collect::<io::Result<Vec<_>>>()?;
            let (senders, receivers): (Vec<_>, Vec<_>) = links.into_iter().unzip();
            let writers = senders.into_iter().map(|sender| Bare::Writing(sender.into()));
            let readers = receivers.into_iter().map(|receiver| Bare::Reading(receiver.into()));
            serve(&folder, writers.chain(readers), 1)
        }
        Peer::Stat { threads, folder } => serve(&folder, [Bare::Names], threads),
        Peer::SstWrite(args) => sst::write(&args),
        Peer::SstRead(args) => sst::read(&args),
    }
}

fn serve(folder: &Path, servers: impl IntoIterator<Item = Bare>, threads: usize) -> Result<()> {
    let mut config = fuser::Config::default();
    (config.n_threads, config.clone_fd) = (Some(threads), threads > 1);
    let (mut sessions, mut nodes) = (Vec::new(), Vec::new());
    for (index, server) in servers.into_iter().enumerate() {
        let mount = folder.join(format!("mount{index}"));
        fs::create_dir(&mount)?;
        let session = fuser::spawn_mount(server, &mount, &config);
        sessions.push(session.with_context(|| format!("cannot mount {mount:?}"))?);
        nodes.push(json!({ "mount": mount }));
    }
    let ready = json!({ "nodes": nodes, "other_pids": [std::process::id()] });
    fs::write(folder.join("ready.tmp"), ready.to_string())?;
    fs::rename(folder.join("ready.tmp"), folder.join("ready.json"))?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(())
}
