//! `weir top`.

use std::collections::BTreeMap;
use std::io::{IsTerminal, Write};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use crossterm::event::{Event, EventStream, KeyCode, KeyModifiers};
use crossterm::{cursor, execute, queue, terminal};
use futures_util::StreamExt;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use weir_core::NodeId;

use crate::admin::scans::{self, Unfired};
use crate::admin::{Client, NodeState, Overview, Survey, SurveyedNode};
use crate::commands::status;
use crate::{folder, paths, text};

/// The most rows in each part of the screen.
const ROWS: usize = 8;
const BAR_CELLS: u64 = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The time between two looks
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = folder::parse_time)]
    interval: Duration,
    /// Print one screen and end, as when the output is not a terminal
    #[arg(long)]
    once: bool,
}

struct Sample {
    survey: Survey,
    at: Instant,
}

/// Bytes written and read.
type Moved = [u64; 2];

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let sample = async |delay| {
        sleep(delay).await;
        Sample { at: Instant::now(), survey: Survey::take(&client).await }
    };
    let interval = args.interval.max(Duration::from_millis(100));
    let mut before = sample(Duration::ZERO).await;
    if args.once || !std::io::stdout().is_terminal() {
        println!("{}", screen(&before, &sample(interval).await));
        return Ok(());
    }
    let mut terminate = signal(SignalKind::terminate())?;
    let _screen = FullScreen::enter()?;
    let watch = async {
        FullScreen::draw(&screen(&before, &before))?;
        loop {
            let now = sample(interval).await;
            FullScreen::draw(&screen(&before, &now))?;
            before = now;
        }
    };
    tokio::select! {
        failed = watch => failed,
        () = quit_key() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

async fn quit_key() {
    let mut events = EventStream::new();
    while let Some(Ok(event)) = events.next().await {
        if let Event::Key(key) = event
            && matches!(
                (key.code, key.modifiers),
                (KeyCode::Char('q') | KeyCode::Esc, _)
                    | (KeyCode::Char('c'), KeyModifiers::CONTROL)
            )
        {
            return;
        }
    }
}

fn screen(before: &Sample, now: &Sample) -> String {
    let survey = &now.survey;
    let problems = status::problems(survey).into_iter().map(|problem| format!("\n  {problem}"));
    let mut parts = vec![status::headline(survey) + &problems.collect::<String>()];
    let rates = rates(before, now);
    let mut table = |header: &[&str], rows: Vec<Vec<String>>| {
        parts.extend((!rows.is_empty()).then(|| text::table(header, rows)))
    };
    if let Some(overview) = &survey.overview {
        table(
            &["STEP", "STATE", "RUNNING", "SUCCEEDED", "FAILED", "WRITES", "READS", "BEHIND"],
            step_rows(survey, overview, &rates),
        );
        table(
            &["DIRECTORY", "", "COMMITTED", "GROWING", "FAILED", "MISSING", "AGE"],
            overview.unfired().iter().take(ROWS).map(directory_row).collect(),
        );
    }
    let mut nodes: Vec<_> = survey.nodes.iter().collect();
    if nodes.len() > ROWS {
        // Those in trouble, then the fullest.
        let load =
            |node: &SurveyedNode| {
                node.vitals.as_ref().map(|vitals| vitals.usage).ok().map(|usage| {
                    (usage.stalled_writers, usage.spill_bytes, usage.kept_memory_bytes)
                })
            };
        nodes.sort_by_key(|node| (node.state == NodeState::Up, std::cmp::Reverse(load(node))));
    }
    let rows = nodes.iter().take(ROWS).map(|node| node_row(node, &rates)).collect();
    table(
        &["NODE", "STATE", "MEMORY", "SPILL", "WRITES", "READS", "TASKS", "STALLED", "WAITING"],
        rows,
    );
    if let Some(table) = survey.overview.as_ref().map(Overview::scan_table) {
        let fired = table.rows.iter().filter(|row| row.fired_at.is_some());
        let latest = Vec::from_iter(itertools::Itertools::tail(fired, ROWS));
        let lines = table.headline().filter(|_| !latest.is_empty());
        parts.extend(lines.map(|headline| format!("{headline}\n{}", scans::columns(latest))));
    }
    let waits: Vec<_> =
        status::waits(survey).iter().take(ROWS).map(|(node, wait)| wait.describe(node)).collect();
    parts.extend((!waits.is_empty()).then(|| waits.join("\n")));
    parts.join("\n\n")
}

/// What each step has moved through each running server, keyed with the server's pid.
fn totals(survey: &Survey) -> BTreeMap<(NodeId, u32, &str), Moved> {
    let of_nodes = survey.answering().flat_map(|(node, vitals)| {
        vitals
            .steps
            .iter()
            .map(|step| ((node.id, vitals.pid, &*step.step), [step.written_bytes, step.read_bytes]))
    });
    of_nodes.collect()
}

/// Bytes a second, for each node and step.
fn rates<'s>(before: &Sample, now: &'s Sample) -> Vec<(NodeId, &'s str, Moved)> {
    let (earlier, seconds) =
        (totals(&before.survey), (now.at - before.at).as_secs_f64().max(0.001));
    let was_seen = |id, pid| {
        before.survey.answering().any(|(node, vitals)| (node.id, vitals.pid) == (id, pid))
    };
    let rate = |((id, pid, step), moved): ((NodeId, u32, &'s str), Moved)| {
        let earlier = earlier
            .get(&(id, pid, step))
            .copied()
            .or_else(|| was_seen(id, pid).then_some([0; 2]))?;
        Some((
            id,
            step,
            [0, 1].map(|way| (moved[way].saturating_sub(earlier[way]) as f64 / seconds) as u64),
        ))
    };
    totals(&now.survey).into_iter().filter_map(rate).collect()
}

fn rate_cells(
    rates: &[(NodeId, &str, Moved)],
    is_wanted: impl Fn(NodeId, &str) -> bool,
) -> [String; 2] {
    let wanted = || rates.iter().filter(|(node, step, _)| is_wanted(*node, step));
    [0, 1].map(|way| format!("{}/s", text::size(wanted().map(|(_, _, moved)| moved[way]).sum())))
}

/// A step is behind by what the steps that feed it have written, less what it has read.
fn step_rows(
    survey: &Survey,
    overview: &Overview,
    rates: &[(NodeId, &str, Moved)],
) -> Vec<Vec<String>> {
    let totals = totals(survey);
    let row = |((step, _), mut cells): ((&str, _), Vec<String>)| {
        let inputs = || overview.rules.pipeline.files.iter().filter(|rule| rule.is_reader(step));
        let feeds = |other: &str| inputs().any(|rule| rule.writer.as_deref() == Some(other));
        let written: u64 =
            totals.iter().filter(|(key, _)| feeds(key.2)).map(|(_, moved)| moved[0]).sum();
        let read: u64 =
            totals.iter().filter(|(key, _)| key.2 == step).map(|(_, moved)| moved[1]).sum();
        cells.extend(rate_cells(rates, |_, other| other == step));
        cells.push(if inputs().next().is_some() {
            text::size(written.saturating_sub(read)).to_string()
        } else {
            "-".into()
        });
        cells
    };
    overview.all_steps().into_iter().zip(status::step_rows(overview)).map(row).collect()
}

fn directory_row(scan: &Unfired) -> Vec<String> {
    let (info, wanted) = (scan.info, scan.wanted());
    let tally = info.tally;
    let committed = wanted
        .map_or(tally.committed.to_string(), |wanted| format!("{} of {wanted}", tally.committed));
    let bar = wanted.map_or(String::new(), |wanted| {
        let full = (tally.committed * BAR_CELLS / wanted.max(1)).min(BAR_CELLS);
        format!("[{}{}]", "#".repeat(full as usize), ".".repeat((BAR_CELLS - full) as usize))
    });
    vec![
        paths::show(&info.path),
        bar,
        committed,
        tally.growing.to_string(),
        tally.failed.to_string(),
        scan.missing().map_or("-".into(), |missing| missing.to_string()),
        text::span(scan.age).to_string(),
    ]
}

fn node_row(node: &SurveyedNode, rates: &[(NodeId, &str, Moved)]) -> Vec<String> {
    let mut cells = vec![node.spec.name.clone(), node.state.word()];
    if let Ok(vitals) = &node.vitals {
        let usage = vitals.usage;
        let share = |used: u64, limit: u64| {
            format!("{} ({}%)", text::size(used), used * 100 / limit.max(1))
        };
        cells.extend([
            share(usage.memory_bytes, usage.memory_limit_bytes),
            share(usage.spill_bytes, usage.spill_limit_bytes),
        ]);
        cells.extend(rate_cells(rates, |other, _| other == node.spec.id));
        cells.extend(
            [usage.tasks, usage.stalled_writers, usage.waiting_readers]
                .map(|count| count.to_string()),
        );
    }
    cells
}

/// The terminal is put back as it was when this is dropped.
struct FullScreen;

impl FullScreen {
    fn enter() -> Result<Self> {
        terminal::enable_raw_mode()?;
        let screen = Self;
        execute!(
            std::io::stdout(),
            terminal::EnterAlternateScreen,
            terminal::DisableLineWrap,
            cursor::Hide
        )?;
        Ok(screen)
    }

    fn draw(text: &str) -> Result<()> {
        let height = terminal::size()
            .ok()
            .map(|(_, rows)| rows)
            .filter(|rows| *rows > 0)
            .unwrap_or(u16::MAX);
        let mut out = std::io::BufWriter::new(std::io::stdout());
        for (row, line) in (0..height).zip(text.lines()) {
            queue!(
                out,
                cursor::MoveTo(0, row),
                terminal::Clear(terminal::ClearType::FromCursorDown)
            )?;
            out.write_all(line.as_bytes())?;
        }
        Ok(out.flush()?)
    }
}

impl Drop for FullScreen {
    fn drop(&mut self) {
        // A terminal that has gone needs no putting back.
        let _ = execute!(
            std::io::stdout(),
            cursor::Show,
            terminal::EnableLineWrap,
            terminal::LeaveAlternateScreen
        );
        let _ = terminal::disable_raw_mode();
    }
}
