//! `weir report`: gathers the nodes' records, and writes one page about the night.

mod chart;
mod night;
mod page;
mod scans;

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use serde_bytes::ByteBuf;
use tokio::time::timeout;
use weir_core::{Member, Standing, State};

use crate::admin::scans::Row;
use crate::admin::scans::State::{Filling, Stuck};
use crate::admin::{Ask, Client, Facts, Overview, Survey, SurveyedNode, next_frame};
use crate::server::record::{Event, Line};
use crate::{folder, record_files, text};
use night::{Gathered, Mishap};

const NODES_AT_ONCE: usize = 8;
const PIECE_LIMIT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the page, or - for standard output
    #[arg(short, long, value_name = "FILE", default_value = "weir-report.html")]
    output: PathBuf,
    /// Cover only this much of the past, such as 12h [default: all since the last full reset or
    /// discard]
    #[arg(long, value_name = "TIME", value_parser = folder::parse_time)]
    last: Option<Duration>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let survey = Survey::take(&client).await;
    let mut gathered = Gathered::default();
    let fetches = stream::iter(&survey.nodes).map(async |node| (node, fetch(&client, node).await));
    let mut records = fetches.buffered(NODES_AT_ONCE);
    while let Some((node, record)) = records.next().await {
        let name = &node.spec.name;
        match record {
            Ok(record) => gathered.add(name, &record, node.vitals.is_ok()),
            Err(error) => {
                gathered.gaps.push(format!("The record of {name} is missing: {error:#}."))
            }
        }
    }
    let now = SystemTime::now();
    for (node, vitals) in survey.answering() {
        let stalls = vitals.waits.iter().filter(|wait| wait.wanted.is_stall());
        let ongoing = stalls.map(|wait| format!("Stalled now: {}.", wait.describe(&node.name)));
        gathered.gaps.extend(ongoing);
    }
    let drained = record_files::drained(&client.cluster);
    for (name, path) in &drained {
        gathered.add(name, &std::fs::read(path)?, false);
    }
    let since_ns = args.last.and_then(|last| now.checked_sub(last)).map_or(0, text::to_ns);
    let mut night =
        gathered.finish(since_ns, text::to_ns(now), still_failed(&client, &survey).await);
    let members = survey.overview.iter().flat_map(|it| it.members.values());
    for Member { host, .. } in
        members.filter(|it| it.standing == Standing::Removed && it.since_ns >= night.span.start)
    {
        if drained.iter().all(|(name, _)| *name != host.name) {
            night
                .gaps
                .push(format!("{} was drained, and its record is not on this host.", host.name));
        }
    }
    let mut scans = scans(&client, &survey, night.span.start).await.unwrap_or_else(|error| {
        night.gaps.push(format!("The table of scans is missing: {error:#}."));
        Vec::new()
    });
    night.gaps.iter().for_each(|gap| eprintln!("weir: {gap}"));
    ensure!(!night.steps.is_empty(), "no task or file is on record");
    let is_within = |at: f64| at + 0.001 >= night.span.start as f64 / 1e9;
    scans.retain(|row| row.fired_at.map_or(matches!(row.state, Filling | Stuck), is_within));
    let page = page::render(&night, &scans).into_string();
    if args.output == Path::new("-") {
        print!("{page}");
    } else {
        let shown = text::path(&args.output);
        std::fs::write(&args.output, page).with_context(|| format!("cannot write {shown}"))?;
        println!("Wrote {shown}");
    }
    Ok(())
}

/// From the catalog if that answers, and else as `weir down` has left it.
async fn scans(client: &Client, survey: &Survey, since_ns: i64) -> Result<Vec<Row>> {
    if survey.overview.as_ref().is_some_and(Overview::is_complete) {
        return Ok(client.all_scans(None).await?.rows);
    }
    let rules = weir_core::Rules::try_from((0, client.cluster.rules.as_str().into()));
    if rules.is_ok_and(|it| it.pipeline.directories.is_empty()) {
        return Ok(Vec::new());
    }
    client.saved_scans(since_ns).context("the catalog does not answer")
}

/// Copies the record of a node that is being drained into the cluster's folder.
pub async fn keep_record(client: &Client, node: &SurveyedNode) -> Result<()> {
    let mut record = fetch(client, node).await?;
    if node.vitals.is_ok() {
        record.extend(crate::task::to_line(&Line::now(Event::Stopped { discard: false }))?);
    }
    record_files::keep_drained(&client.cluster, &node.spec, &record)
}

/// From its server if that answers, and else from this host's disks.
async fn fetch(client: &Client, node: &SurveyedNode) -> Result<Vec<u8>> {
    if node.vitals.is_err() {
        let paths =
            [true, false].map(|has_log| record_files::path(&client.cluster, &node.spec, has_log));
        let path = paths.iter().find(|path| path.exists());
        let path = path.with_context(|| {
            format!("it is {}, and its record is not on this host", node.state.word())
        })?;
        let [older, newer] = record_files::parts(path).map(std::fs::read);
        return Ok([older.unwrap_or_default(), newer?].concat());
    }
    let (mut conn, mut record) = (client.open(node.spec.id, &Ask::Record).await?, Vec::new());
    loop {
        let piece: ByteBuf = timeout(PIECE_LIMIT, next_frame(&mut conn)).await??;
        if piece.is_empty() {
            return Ok(record);
        }
        record.extend_from_slice(&piece);
    }
}

/// The catalog knows why a lost node's files failed, which that node could not record.
async fn still_failed(client: &Client, survey: &Survey) -> Vec<Mishap> {
    let (Some(overview), Some((asked, _))) =
        (&survey.overview, survey.answering().find(|(_, vitals)| vitals.serving))
    else {
        return Vec::new();
    };
    let mut mishaps = Vec::new();
    for path in overview.failed_paths() {
        let Ok(facts) = client.ask_soon(asked.id, &Ask::Inspect(path.clone())).await else { break };
        if let Facts::Leaf(listed) = facts
            && let Some(file) = listed.entry.file()
            && let State::Failed(failure) = &file.current.state
        {
            mishaps.push(Mishap {
                at_ns: failure.at_ns,
                file: Some(file.current.id),
                what: path.to_string(),
                step: String::new(),
                node: overview.name_of(file.current.id.home.node()),
                cause: failure.cause.clone(),
            });
        }
    }
    mishaps
}
