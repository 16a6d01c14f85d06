//! `weir why`: says what stands at a path, and follows whatever it waits for to the root.

mod directory;
mod file;
mod inputs;
mod tasks;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use futures_util::future::join_all;
use weir_core::{FailedTask, Name, Standing, StepState};
use weir_net::NodeSpec;

use crate::admin::scans::{Reading, Row, State};
use crate::admin::{Ask, Client, Facts, Notes, Overview, Survey, Wait, Wanted};
use crate::commands::{retries, status};
use crate::{paths, text};

/// The most paths that one explanation covers.
const MOST_PATHS: usize = 12;
/// Of many waits of a kind, how many are shown and followed.
const FEW: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    /// A file or directory, which need not exist yet
    path: PathBuf,
}

/// What is known about one path.
struct Case<'a> {
    path: Name,
    overview: &'a Overview,
    failed_tasks: &'a [FailedTask],
    notes: Vec<(&'a NodeSpec, Notes)>,
    lines: Vec<String>,
    /// The paths that it waits for.
    leads: Vec<Name>,
    /// The step that is blocked on some of them.
    follower: Option<Name>,
    /// The step that has yet to write it and is blocked on nothing, and how many remedies came before that step's.
    idle_writer: Option<(String, usize)>,
    /// What the operator can do.
    remedies: Vec<String>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let path = paths::inside(&client.cluster, &args.path)?;
    let failed_tasks = retries::failed_tasks(&client).await?;
    let (survey, overview) = (Survey::take(&client).await, &client.any_overview().await?);
    let (mut pending, mut seen, mut remedies) = (vec![(path, 0)], BTreeSet::new(), Vec::new());
    while let Some((path, depth)) = pending.pop().filter(|_| seen.len() < MOST_PATHS) {
        if !seen.insert(path.clone()) {
            continue;
        }
        let mut case = examine(&client, &survey, overview, &failed_tasks, path).await?;
        let is_explained = case.leads.iter().all(|lead| seen.contains(lead));
        let tail = if is_explained { " the same" } else { ":" };
        case.lines.extend(case.follower.map(|step| format!("{step} is itself waiting for{tail}")));
        for (index, line) in case.lines.iter().enumerate() {
            println!(
                "{}{}",
                "  ".repeat(2 * depth + usize::from(index > 0)),
                text::printable(line)
            );
        }
        pending.extend(case.leads.into_iter().rev().map(|lead| (lead, depth + 1)));
        // The deepest cause is the one to act on, so its remedies come first.
        remedies.splice(0..0, case.remedies);
    }
    let mut shown = BTreeSet::new();
    remedies.retain(|remedy| shown.insert(remedy.clone()));
    if !remedies.is_empty() {
        println!("\nTo move on:");
        remedies.iter().for_each(|remedy| println!("  {}", text::printable(remedy)));
    }
    Ok(())
}

async fn examine<'a>(
    client: &Client,
    survey: &'a Survey,
    overview: &'a Overview,
    failed_tasks: &'a [FailedTask],
    path: Name,
) -> Result<Case<'a>> {
    let ask = Ask::Notes(path.clone());
    let notes = survey
        .answering()
        .map(async |(node, _)| Some((node, client.ask_soon(node.id, &ask).await.ok()?)));
    let notes = join_all(notes).await.into_iter().flatten().collect();
    let mut case = Case {
        path: path.clone(),
        overview,
        failed_tasks,
        notes,
        lines: Vec::new(),
        leads: Vec::new(),
        follower: None,
        idle_writer: None,
        remedies: Vec::new(),
    };
    match client.query(&Ask::Inspect(path.clone())).await? {
        Facts::Missing => case.missing(),
        Facts::Leaf(listed) => case.file(&listed),
        Facts::Dir(info) => {
            let entries = client.through_any(async |node| client.list(node, &path).await);
            case.directory(&info, &entries.await?);
        }
    }
    case.follow_inputs(client).await?;
    case.scan();
    case.programs(survey);
    Ok(case)
}

impl Case<'_> {
    fn say(&mut self, line: impl Into<String>) {
        self.lines.push(line.into());
    }

    fn remedy(&mut self, remedy: impl Into<String>) {
        self.remedies.push(remedy.into());
    }

    /// The path as a word of a command.
    fn word(&self) -> String {
        text::shell_word(&self.path)
    }

    fn waits(&self) -> impl Iterator<Item = (&NodeSpec, &Wait)> {
        self.notes
            .iter()
            .flat_map(|(node, notes)| notes.waits.iter().map(move |wait| (*node, wait)))
    }

    fn missing(&mut self) {
        let pipeline = &self.overview.rules.pipeline;
        self.say(format!("{} does not exist", self.path));
        let look = |step| {
            let end = pipeline.end_of_look(step, &self.path)?;
            Some(format!("a look by step {} waits for it. {end}", text::safe(step)))
        };
        let steps = pipeline.step_names().into_iter();
        let steps = steps.filter(|step| pipeline.is_only_a_folder(step, &self.path));
        let looks = Vec::from_iter(steps.filter_map(look).take(FEW));
        let file_rule = pipeline.file_rule(&self.path).map(|rule| (rule.to_string(), &rule.writer));
        match file_rule
            .or(pipeline.dir_rule(&self.path).map(|rule| (rule.to_string(), &rule.writer)))
        {
            None if looks.is_empty() => {
                self.say("no rule matches it, so nobody waits for it to appear")
            }
            None => self.say("no rule matches it"),
            Some((rule, writer)) => {
                self.say(format!("rule {rule}"));
                self.writer_step(writer.as_deref());
            }
        }
        self.lines.extend(looks);
    }

    /// Explains why `step` has not produced something yet.
    fn writer_step(&mut self, step: Option<&str>) {
        let steps = self.overview.all_steps();
        let Some((step, report)) = steps.iter().find(|(name, _)| Some(*name) == step) else {
            return;
        };
        let first_remedy = self.remedies.len();
        let (shown, word) = (text::safe(step), text::shell_word(step.as_bytes()));
        let wanted = self.overview.tasks_wanted(step);
        let of = wanted.map_or(String::new(), |tasks| format!(" of {tasks}"));
        let tasks = format!(
            "{} running, {}{of} succeeded, {} failed or lost",
            report.running, report.succeeded, report.failed
        );
        let retry = format!("run the missing task of {shown}: weir run --step {word} -- CMD");
        match report.state {
            StepState::Succeeded | StepState::Failed => {
                let state = status::step_state(report);
                self.say(format!("step {shown} has {state} ({tasks}), so waits for what it has not written end in an error"));
                match report.state {
                    StepState::Succeeded => {
                        self.remedy(format!("if this is another night: weir reset {word}"))
                    }
                    _ if report.failed == 0 => self.remedy(retry),
                    _ => {}
                }
            }
            StepState::Troubled => {
                self.say(format!(
                    "step {shown} has a lost or failed task that no retry has replaced ({tasks})"
                ));
            }
            StepState::Open if report.running > 0 => {
                self.say(format!("step {shown} is running ({tasks})"))
            }
            StepState::Open if report.succeeded == 0 => {
                self.say(format!("no task of step {shown} has started"));
                self.remedy(format!("start {shown}: weir run --step {word} -- CMD"));
            }
            StepState::Open => {
                self.say(format!("step {shown} has no task running, and has not ended ({tasks})"));
                self.remedy(format!(
                    "start the rest of {shown}, or say that it is over: weir finish {word}"
                ));
            }
        }
        if report.failed > 0 {
            self.lost_nodes();
            self.failures_of(step);
        }
        if report.state == StepState::Troubled {
            self.remedy(format!(
                "or give the step up, which ends its readers' waits: weir finish {word} --failed"
            ));
        }
        let is_own =
            |wait: &Wait| wait.step.as_deref() == Some(*step) && self.may_come_from(&wait.path);
        let own =
            Vec::from_iter(self.waits().map(|(_, wait)| wait).filter(|wait| is_own(wait)).cloned());
        if self.follow(step, own) {
            return;
        }
        self.idle_writer = Some((step.to_string(), first_remedy));
        if report.running > 0 {
            self.say(format!("none of the waits of {shown} is known to hold this back"));
        }
    }

    fn lost_nodes(&mut self) {
        let lost =
            self.overview.members.values().filter(|member| member.standing == Standing::Retired);
        for member in lost.take(FEW) {
            self.say(format!(
                "node {} was lost at {}",
                member.host.name,
                text::moment(member.since_ns)
            ));
        }
    }

    /// Whether the wildcards of `input` have matched what this path's have, as far as both go. One with
    /// no rule counts only for a path that has no wildcards.
    fn may_come_from(&self, input: &Name) -> bool {
        let own = self.captures(&self.path).unwrap_or_default();
        self.captures(input).map_or(own.is_empty(), |its| its.iter().zip(&own).all(|(a, b)| a == b))
    }

    /// What the wildcards of its rule have matched, if it has one.
    fn captures(&self, path: &Name) -> Option<Vec<Vec<u8>>> {
        let pipeline = &self.overview.rules.pipeline;
        let of_dir = || pipeline.dir_rule(path).map(|rule| &rule.path);
        let pattern = pipeline.file_rule(path).map(|rule| &rule.path).or_else(of_dir)?;
        Some(Vec::from_iter(pattern.captures(path).into_iter().map(<[u8]>::to_vec)))
    }

    /// What the table of scans knows beyond the directory itself.
    fn scan(&mut self) {
        let (table, path) = (self.overview.scan_table(), String::from_utf8_lossy(&self.path));
        let is_news = |row: &Row| {
            row.fired_at.is_some() && (row.late && !row.short || row.state == State::Failed)
        };
        if let Some(row) =
            table.rows.iter().find(|row| row.path == path && !row.removed && is_news(row))
        {
            self.say(format!("{}: {}", row.words(), row.cause.as_deref().unwrap_or_default()));
        }
        let overview = self.overview;
        let mut scans = overview.scans.iter().flat_map(|page| &page.rows).map(|row| &row.scan);
        if let Some(scan) = scans.find(|it| it.path == self.path && !it.is_gone) {
            Reading { scan, overview }
                .failed()
                .for_each(|it| _ = self.failure_of(Some(it.attempt)));
        }
    }

    /// Follows the longest of these waits of `step`, and says whether there is any.
    fn follow(&mut self, step: &str, mut waits: Vec<Wait>) -> bool {
        waits.retain(|wait| wait.path != self.path);
        waits.sort_by_key(|wait| std::cmp::Reverse(wait.lasted));
        let (paths, mut seen) = (waits.into_iter().map(|wait| wait.path), BTreeSet::new());
        let leads = Vec::from_iter(paths.filter(|path| seen.insert(path.clone())).take(FEW));
        self.follower = (!leads.is_empty()).then(|| text::safe(step));
        self.leads.extend(leads);
        self.follower.is_some()
    }

    /// Who is blocked on this path, and which errors programs were given for it.
    fn programs(&mut self, survey: &Survey) {
        let mut waits: Vec<_> = self.waits().filter(|(_, wait)| wait.path == self.path).collect();
        waits.sort_by_key(|(_, wait)| (wait.wanted, std::cmp::Reverse(wait.lasted)));
        let is_stalled = waits.iter().any(|(_, wait)| wait.wanted.is_stall());
        let mut lines: Vec<_> =
            waits.iter().take(FEW).map(|(node, wait)| wait.describe(&node.name)).collect();
        if waits.len() > FEW {
            lines.push(format!("{} for it too", text::count(waits.len() - FEW, "other wait")));
        }
        let measuring = waits.iter().filter(|(_, wait)| wait.wanted == Wanted::Size);
        let steps = BTreeSet::from_iter(measuring.filter_map(|(_, wait)| wait.step.as_deref()));
        let advice = Vec::from_iter(steps.into_iter().take(FEW).map(|step| {
            format!(
                "if the size so far will do for that step, give this file's rule `poll = [{:?}]`",
                text::safe(step).to_string()
            )
        }));
        let errors = self.notes.iter().flat_map(|(node, notes)| {
            notes.errors.iter().map(move |(at_ns, what)| (*at_ns, &node.name, what))
        });
        let mut errors: Vec<_> = errors.collect();
        errors.sort();
        let latest = &errors[errors.len().saturating_sub(2 * FEW)..];
        lines.extend(
            latest.iter().map(|(at_ns, node, what)| {
                format!("at {} on {node}, {what}", text::moment(*at_ns))
            }),
        );
        self.lines.extend(lines);
        self.remedies.extend(advice);
        self.remedies.extend(survey.overflow_troubles());
        if is_stalled {
            self.remedies.extend(survey.stalls());
        }
    }
}
