//! `weir wait`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures_util::StreamExt;
use futures_util::future::Either;
use futures_util::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use weir_core::Name;

use crate::admin::{Ask, Client, NoQuorum, Refused};
use crate::{folder, paths, text};

/// Time to ask at all, so that `--timeout 0` does not deny a file that is committed.
const LEAST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// Files to wait for until they are committed, ruled directories until they fire, and other folders
    /// until no more can come in them and all in them is committed
    #[arg(value_name = "PATH", required_unless_present = "saved")]
    paths: Vec<PathBuf>,
    /// Then wait until they are in their save_to folders. With no PATH, wait for all that is committed
    #[arg(long)]
    saved: bool,
    /// Give up after this long, such as 90s or 10min
    #[arg(long, value_name = "TIME", value_parser = folder::parse_time)]
    timeout: Option<Duration>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let deadline = args.timeout.map(|limit| (limit.max(LEAST_TIMEOUT), std::time::Instant::now()));
    let paths = args.paths.iter().map(|path| paths::inside(&client.cluster, path));
    for path in paths.chain(args.paths.is_empty().then(|| Ok(Name::default()))) {
        let path = path?;
        let left =
            deadline.map_or(Duration::MAX, |(limit, began)| limit.saturating_sub(began.elapsed()));
        match timeout(left, wait_for(&client, &path, &args)).await {
            Ok(waited) => waited.with_context(|| paths::show(&path))?,
            Err(_) if args.saved => {
                bail!("timed out; `weir status` says what is not saved, and why")
            }
            Err(_) => {
                bail!("timed out; `weir why {}` says what it waits for", text::shell_word(&path))
            }
        }
    }
    Ok(())
}

async fn wait_for(client: &Client, path: &Name, args: &Args) -> Result<()> {
    let (saved, is_top) = (args.saved, path.is_empty() && !args.paths.is_empty());
    ask_nodes(client, path, saved, is_top).await
}

/// This process, and all above it.
fn own_ancestors() -> Vec<u32> {
    let parent = |&pid: &u32| Some(weir_process::family(pid).ok()?.1).filter(|&parent| parent > 0);
    std::iter::successors(Some(std::process::id()), parent).collect()
}

/// The loss of the node that is asked only moves the wait to another.
async fn ask_nodes(client: &Client, path: &Name, saved: bool, is_top: bool) -> Result<()> {
    let ancestors = own_ancestors();
    let ask =
        |pid| Ask::Wait { path: path.clone(), saved, is_top, pid, ancestors: ancestors.clone() };
    if let Some(node) = client.node_of_task() {
        let wait = async { client.ask(node, &ask(Some(client.own_pid(node).await))).await };
        match client.while_alive(node, wait).await {
            Err(error) if !error.is::<Refused>() => {}
            answer => return answer,
        }
    }
    let ask = ask(None);
    // A node that seems lost may only be slow, so its wait goes on beside the next one's.
    let mut doubted = FuturesUnordered::new();
    loop {
        let next = async {
            let node = loop {
                match client.serving_node().await {
                    Err(error) if error.is::<NoQuorum>() => {}
                    node => break node?,
                }
            };
            let mut wait = Box::pin(client.ask(node, &ask));
            tokio::select! {
                answer = &mut wait => anyhow::Ok(Either::Left(answer)),
                () = client.doubt(node) => Ok(Either::Right(client.while_alive(node, wait))),
            }
        };
        let next = tokio::select! {
            Some(answer) = doubted.next() => Either::Left(answer),
            next = next => next?,
        };
        match next {
            Either::Left(Err(error)) if !error.is::<Refused>() => {
                sleep(Duration::from_millis(100)).await
            }
            Either::Left(answer) => return answer,
            Either::Right(wait) if doubted.is_empty() => doubted.push(wait),
            Either::Right(_) => {}
        }
    }
}
