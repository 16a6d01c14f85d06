//! `weir apply`, `weir expect`, `weir finish` and `weir reset`: changing a night while it runs.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};
use weir_core::{RootOp, StepReport};
use weir_net::Cluster;

use crate::admin::{Ask, Client, Facts, Overview};
use crate::{folder, paths, rules, text};

#[derive(clap::Args)]
pub struct ApplyArgs {
    /// The pipeline file that replaces the one in force
    file: PathBuf,
}

#[derive(clap::Args)]
pub struct ExpectArgs {
    /// A directory that has a rule
    dir: PathBuf,
    /// How many committed files make it fire
    #[arg(long, value_name = "N")]
    files: u64,
}

#[derive(clap::Args)]
pub struct FinishArgs {
    /// The step that has ended
    step: String,
    /// It has failed, rather than succeeded
    #[arg(long)]
    failed: bool,
}

#[derive(clap::Args)]
pub struct ResetArgs {
    /// The steps to start afresh [default: all]
    #[arg(value_name = "STEP")]
    steps: Vec<String>,
}

pub async fn apply(dir: &Path, args: ApplyArgs) -> Result<()> {
    let rules = rules::for_servers(
        &args.file,
        dir,
        &paths::Mounts::of(dir),
        Cluster::load(dir).ok().as_ref(),
    )?;
    let client = Client::load(dir)?;
    if !put_in_force(&client, rules).await? {
        println!("These rules are already in force.");
    }
    remember(&client).await
}

/// Whichever of two commands comes here last finds the rules that won.
pub async fn remember(client: &Client) -> Result<()> {
    let _lock = folder::lock(&client.cluster.dir)?;
    remember_rules(&client.cluster, client.any_overview().await.ok().as_ref());
    Ok(())
}

/// Copies the rules in force to the cluster's folder, whose lock the caller holds. That copy only
/// matters after `weir down --discard`.
pub fn remember_rules(cluster: &Cluster, overview: Option<&Overview>) {
    let Some(overview) = overview.filter(|overview| overview.is_complete()) else { return };
    folder::mark_if_saving(cluster, &overview.rules.text);
    if let Err(error) = cluster.keep_rules(&overview.rules.text, overview.rules_date) {
        eprintln!("weir: the cluster's folder keeps the old rules: {error:#}");
    }
}

/// Returns whether `rules` were new, once every shard and every growing file goes by them.
pub async fn put_in_force(client: &Client, rules: String) -> Result<bool> {
    let overview = client.any_overview().await?;
    if overview.is_complete() && *overview.rules.text == rules {
        return Ok(false);
    }
    // A server that misses this compiles them when they come, and holds up its catalog meanwhile.
    let compile = Ask::Compile(rules.as_str().into());
    let live = overview.members.iter().filter(|(_, member)| member.is_live());
    let mut kept = join_all(live.map(async |(&node, _)| {
        let compiled = async {
            let mut conn = client.open(node, &compile).await?;
            crate::admin::next_frame::<()>(&mut conn).await.map(|()| conn)
        };
        client.while_alive(node, compiled).await
    }))
    .await;
    let is_refused = |answer: &mut Result<_>| {
        answer.as_ref().is_err_and(|error| error.is::<crate::admin::Refused>())
    };
    kept.extract_if(.., is_refused).next().transpose()?;
    client.change(&Ask::Change(RootOp::Apply { rules: rules.into() })).await?;
    let deadline = Instant::now() + client.catalog_limit();
    loop {
        let overview = client.any_overview().await?;
        if overview.is_complete()
            && overview.answered().all(|shard| shard.rules_version >= overview.rules.version)
            && do_all_follow(client, &overview).await
        {
            println!("The new rules are in force.");
            return Ok(true);
        }
        ensure!(
            Instant::now() < deadline,
            "the rules are logged, but a node or a part of the catalog has yet to take them up; see `weir status`"
        );
        sleep(Duration::from_millis(20)).await;
    }
}

/// Whether each member has judged its growing files again. Those of one that is down have failed.
async fn do_all_follow(client: &Client, overview: &Overview) -> bool {
    const RELAYS: usize = 3;
    let ask = || Ask::FollowsRules(overview.rules.version);

    let live = overview.members.iter().filter(|(_, member)| member.is_live());
    let answers =
        join_all(live.map(async |(&node, _)| (node, client.ask_soon::<()>(node, &ask()).await)))
            .await;
    // Only this host's link to a silent one may be cut.
    let relays = fastrand::choose_multiple(answers.iter().filter(|(_, it)| it.is_ok()), RELAYS);
    let follows = async |node, error| {
        let relayed = Ask::Relay(node, Box::new(ask()));
        let answers =
            join_all(relays.iter().map(|(relay, _)| client.ask_soon::<()>(*relay, &relayed)));
        answers.await.iter().any(Result::is_ok) || Client::is_down(error)
    };
    let silent = answers.iter().filter_map(|(node, it)| Some(follows(*node, it.as_ref().err()?)));
    !join_all(silent).await.contains(&false)
}

pub async fn expect(dir: &Path, args: ExpectArgs) -> Result<()> {
    let client = Client::load(dir)?;
    let path = paths::inside(&client.cluster, &args.dir)?;
    client.change(&Ask::Expect { dir: path.clone(), files: args.files }).await?;
    if let Facts::Dir(info) = client.query(&Ask::Inspect(path.clone())).await? {
        let (shown, tally) = (paths::show(&path), info.tally);
        if info.fired {
            println!("{shown} has fired with {}.", text::count(tally.committed, "file"));
        } else if info.expected_files.is_none() {
            println!("{shown} has no directory rule, and is taken as it is.");
        } else {
            let files = text::count(args.files, "committed file");
            println!(
                "{shown} fires at {files}. It has {}, with {} growing and {} failed.",
                tally.committed, tally.growing, tally.failed
            );
        }
        if !info.fired && tally.failed > 0 {
            println!("It cannot fire until the failed files are written again or deleted.");
        }
    }
    Ok(())
}

pub async fn finish(dir: &Path, args: FinishArgs) -> Result<()> {
    let client = Client::load(dir)?;
    let overview = client.any_overview().await?;
    let (report, shown) = (report_of(&overview, &args.step)?, text::safe(&args.step));
    client
        .change(&Ask::Change(RootOp::Finish {
            step: args.step.as_str().into(),
            succeeded: !args.failed,
        }))
        .await?;
    println!("Step {shown} has {}.", if args.failed { "failed" } else { "succeeded" });
    if let Some(report) = report.filter(|report| report.running > 0) {
        println!("It still has {} running.", text::count(report.running, "task"));
    }
    Ok(())
}

pub async fn reset(dir: &Path, args: ResetArgs) -> Result<()> {
    let client = Client::load(dir)?;
    let overview = client.any_overview().await?;
    args.steps.iter().try_for_each(|step| report_of(&overview, step).map(drop))?;
    let steps = args.steps.iter().map(|step| step.as_str().into()).collect();
    client.change(&Ask::Change(RootOp::Reset { steps })).await?;
    match text::some_of(args.steps.iter().map(text::safe)) {
        names if names.is_empty() => println!("Every step starts afresh."),
        names => println!("Started afresh: {names}."),
    }
    for (step, report) in overview.all_steps() {
        let is_reset = args.steps.is_empty() || args.steps.iter().any(|named| named == step);
        if is_reset && report.running > 0 && overview.tasks_wanted(step).is_some() {
            let (step, running) = (text::safe(step), text::count(report.running, "task"));
            println!("Step {step} has {running} running from before, which will not count.");
        }
    }
    Ok(())
}

/// Refuses a step that nothing names. `None` if the root group did not say.
pub fn report_of(overview: &Overview, step: &str) -> Result<Option<StepReport>> {
    let steps = overview.all_steps();
    let report = steps.iter().find(|(name, _)| *name == step).map(|(_, report)| report.clone());
    if report.is_none() && overview.steps.is_some() {
        let known = text::some_of(steps.iter().map(|(name, _)| text::safe(name)));
        bail!(
            "no rule or task names a step {}; the steps are: {}",
            text::safe(step),
            if known.is_empty() { "none" } else { &known }
        );
    }
    Ok(report)
}
