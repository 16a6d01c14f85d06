//! `weir tasks` and `weir cancel`. Each server knows its own tasks, and the catalog those that have failed.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use serde_json::{Value, json};
use weir_core::{Name, NodeId};

use crate::admin::tasks::{LiveTask, live_tasks};
use crate::admin::{Ask, Client, Facts, Overview, Wait};
use crate::commands::choice::Choice;
use crate::commands::retries::{failed_tasks, is_awaited};
use crate::{paths, text};

/// For how many failed tasks the table is followed by what they printed last.
const MOST_QUOTED: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

struct Row {
    number: u64,
    step: Arc<str>,
    id: Option<Name>,
    node: String,
    command: Vec<Name>,
    /// Set if it has failed.
    cause: Option<String>,
    last_words: Option<Name>,
    files: Vec<Name>,
    /// Set until its `weir run` has exited.
    live: Option<LiveTask>,
}

pub async fn list(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let overview = client.any_overview().await?;
    let mut rows = BTreeMap::new();
    for (node, tasks) in live_tasks(&client, &overview, |_| true).await {
        let tasks = tasks.inspect_err(|error| eprintln!("weir: {error:#}")).unwrap_or_default();
        rows.extend(tasks.into_iter().map(|it| (it.number, Row::of(it, overview.name_of(node)))));
    }
    for task in failed_tasks(&client).await? {
        if let Some(row) = rows.get_mut(&task.number) {
            (row.cause, row.last_words) = (Some(task.cause), task.last_words);
        } else if is_awaited(&task, &overview) {
            let (number, node) = (task.number, overview.name_of(task.node));
            let (step, id, command) = (task.step, task.launch.id, task.launch.command);
            let (cause, last_words, files) = (Some(task.cause), task.last_words, Vec::new());
            let row = Row { number, step, id, node, command, cause, last_words, files, live: None };
            rows.insert(number, row);
        }
    }
    for path in overview.failed_paths() {
        let Facts::Leaf(listed) = client.query(&Ask::Inspect(path.clone())).await? else {
            continue;
        };
        for attempt in listed.entry.file().iter().flat_map(|file| file.current.failed_attempts()) {
            rows.entry(attempt.number).and_modify(|row| row.files.push(path.clone()));
        }
    }
    for row in rows.values_mut() {
        row.files.sort();
        row.files.dedup();
    }
    if args.json {
        println!("{:#}", Value::from_iter(rows.values().map(|row| row.to_json(&overview))));
    } else if rows.is_empty() {
        println!("No task is running, or has to be run again.");
    } else {
        let header = ["NUMBER", "STEP", "TASK", "NODE", "STATE", "AGE", "FILES", "WHY"];
        println!("{}", text::table(&header, rows.values().map(Row::cells)));
        let said = rows.values().filter_map(|row| Some((row.number, row.last_words.as_ref()?)));
        for (number, words) in said.take(MOST_QUOTED) {
            let lines = text::quotation(words).join("\n  ");
            println!("\nThe standard error of task {number} ended with:\n  {lines}");
        }
    }
    Ok(())
}

pub async fn cancel(dir: &Path, choice: Choice) -> Result<()> {
    let client = Client::load(dir)?;
    let overview = client.any_overview().await?;
    let (mut chosen, mut silences) = (Vec::new(), Vec::new());
    for (node, tasks) in live_tasks(&client, &overview, |name| choice.has_node(name)).await {
        let (name, mut tasks) =
            (overview.name_of(node), tasks.map_err(|it| silences.push(it)).unwrap_or_default());
        tasks.retain(|task| choice.has(task.number, &task.step, task.id.as_ref(), &name));
        chosen.extend((!tasks.is_empty()).then_some((node, name, tasks)));
    }
    let is_found = |number: u64| chosen.iter().flat_map(|it| &it.2).any(|it| it.number == number);
    match choice.numbers.iter().find(|&&number| !is_found(number)) {
        Some(number) if silences.is_empty() => {
            bail!("no such running task has number {number}; `weir tasks` lists them")
        }
        None if !choice.numbers.is_empty() => silences.clear(),
        _ => {}
    }
    ensure!(
        !chosen.is_empty() || !silences.is_empty(),
        "no running task is like that; `weir tasks` lists them"
    );
    let each = chosen.iter().map(|(node, name, tasks)| cancel_on(&client, *node, name, tasks));
    let errors = join_all(each).await.into_iter().filter_map(Result::err).chain(silences);
    let errors = Vec::from_iter(errors.map(|error| format!("{error:#}")));
    errors.is_empty().then_some(()).ok_or_else(|| anyhow!(errors.join("\n")))
}

async fn cancel_on(client: &Client, node: NodeId, name: &str, tasks: &[LiveTask]) -> Result<()> {
    let doubt = || format!("the tasks on {name} may or may not have been cancelled");
    let numbers = tasks.iter().map(|task| task.number).collect();
    let exited: Vec<u64> =
        client.ask_catalog(node, &Ask::Cancel(numbers)).await.with_context(doubt)?;
    let mut too_late = Vec::new();
    for LiveTask { number, step, id, .. } in tasks {
        let ask = Ask::HasSucceeded(*number);
        if !exited.contains(number)
            && client.ask_catalog::<Option<bool>>(node, &ask).await.with_context(doubt)?
                == Some(false)
        {
            let id = id.as_ref().map_or(String::new(), |id| format!(" ({id})"));
            println!("Cancelled task {number}{id} of {} on {name}", text::safe(&**step));
        } else {
            too_late.push(format!("task {number}"));
        }
    }
    ensure!(too_late.is_empty(), "{} had already exited 0", text::some_of(too_late));
    Ok(())
}

impl Row {
    fn of(task: LiveTask, node: String) -> Self {
        Self {
            number: task.number,
            step: task.step.clone(),
            id: task.id.clone(),
            node,
            command: task.command.clone(),
            cause: task.failure.as_ref().map(|failure| format!("it {failure}")),
            last_words: None,
            files: task.files.clone(),
            live: Some(task),
        }
    }

    fn waits(&self) -> &[Wait] {
        self.live.as_ref().map_or(&[], |live| &live.waits)
    }

    fn state(&self) -> &'static str {
        match &self.live {
            _ if self.cause.is_some() => "failed",
            Some(live) if live.has_programs && live.waits.is_empty() => "running",
            _ => "waiting",
        }
    }

    fn cells(&self) -> Vec<String> {
        let why = match (&self.cause, self.waits().first()) {
            (Some(cause), _) => Some(text::printable(cause)),
            (None, Some(Wait { wanted, path, lasted, .. })) => {
                Some(format!("{} {} {}", text::span(*lasted), wanted.words(), paths::show(path)))
            }
            (None, None) => {
                let is_part =
                    self.id.as_ref().is_some_and(|it| weir_core::Part::parse(it).is_some());
                let members = if is_part { "for its directory to fire, or " } else { "" };
                (self.state() == "waiting")
                    .then(|| format!("{members}for its start or end to be logged"))
            }
        };
        let cells = [
            Some(self.number.to_string()),
            Some(text::safe(&*self.step).to_string()),
            self.id.as_ref().map(ToString::to_string),
            Some(self.node.clone()),
            Some(self.state().into()),
            self.live.as_ref().map(|live| text::span(live.age).to_string()),
            self.files.first().map(|_| text::some_of(&self.files)),
            why,
        ];
        cells.map(|cell| cell.unwrap_or("-".into())).into()
    }

    fn to_json(&self, overview: &Overview) -> Value {
        let lossy = |name: &Name| Value::from(String::from_utf8_lossy(name));
        let wait = |wait: &Wait| {
            json!({
                "pid": wait.pid, "path": lossy(&wait.path), "for": wait.wanted,
                "seconds": wait.lasted.as_secs_f64(),
            })
        };
        let limit = overview.rules.pipeline.steps.get(&*self.step).and_then(|step| step.time_limit);
        let live = self.live.as_ref();
        json!({
            "number": self.number, "step": self.step, "task": self.id.as_ref().map(lossy),
            "node": self.node, "state": self.state(), "cause": self.cause,
            "stderr": self.last_words.as_ref().map(lossy),
            "command": Value::from_iter(self.command.iter().map(lossy)),
            "pid": live.map(|live| live.pid), "seconds": live.map(|live| live.age.as_secs_f64()),
            "seconds_left": limit.zip(live).map(|(limit, it)| limit.saturating_sub(it.counted).as_secs_f64()),
            "files": Value::from_iter(self.files.iter().map(lossy)),
            "waits": Value::from_iter(self.waits().iter().map(wait)),
        })
    }
}
