//! `weir retries` and `weir write-off`: the tasks that have failed, and what is to become of them.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use weir_core::{FailedTask, Launch, Name, Prospect, RootOp, Standing, State, Stdin};
use weir_net::{Cluster, NodeSpec};

use crate::admin::{Ask, Client, Facts, Overview};
use crate::commands::choice::Choice;
use crate::commands::steer;
use crate::task::{launch, setting};
use crate::{folder, mountpoint, paths, text};

#[derive(clap::Args)]
pub struct Args {
    /// Only the tasks of these steps
    #[arg(value_name = "STEP")]
    steps: Vec<String>,
    // Off by default, since a line that lacks a pipe which its task needed would succeed with a wrong result.
    // It gains no speed. Give it for tasks that srun or ssh has started. See
    // journal/bugs/retries-line-drops-its-callers-pipe.md.
    /// The pipes and descriptors that the tasks' launcher gave them brought no input, and took only logs
    #[arg(long)]
    ignore_pipes: bool,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

pub async fn list(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let overview = client.any_overview().await?;
    args.steps.iter().try_for_each(|step| steer::report_of(&overview, step).map(drop))?;
    let is_asked = |step: &str| args.steps.is_empty() || args.steps.iter().any(|it| it == step);
    let mut tasks = failed_tasks(&client).await?;
    let mut unlisted = count_unlisted(&overview, &tasks);
    unlisted.retain(|step, _| is_asked(step));
    if !unlisted.is_empty() {
        // A retry may have begun between the two looks.
        let now = count_unlisted(&client.any_overview().await?, &tasks);
        unlisted.retain(|step, _| now.contains_key(step));
    }
    for (step, &count) in &unlisted {
        let more = text::count(count, "more failed task");
        eprintln!("weir: step {} has {more}, of which no record is kept", text::safe(step));
    }
    tasks.retain(|task| is_asked(&task.step) && is_awaited(task, &overview));
    let stage = |task: &FailedTask| weir_node::rank(&overview.rules.pipeline, &task.step);
    tasks.sort_by_cached_key(|task| (stage(task), task.number));
    tasks.iter_mut().for_each(|task| judge_inputs(task, args.ignore_pipes));
    judge_outputs(&client, &overview, &mut tasks, args.ignore_pipes).await?;
    let line = |task| command_line(task, &client.cluster, &overview);
    if args.json {
        let runnable = |task| line(task).filter(|_| is_repeatable(&task.step, &overview));
        let rows = tasks.iter().map(|task| to_json(task, stage(task), runnable(task), &overview));
        println!("{:#}", Value::from_iter(rows));
        return Ok(());
    }
    for task in &tasks {
        println!("# {}", text::printable(&describe(task, &overview)));
        let line = line(task).unwrap_or_else(|| TOO_LONG.into());
        match is_repeatable(&task.step, &overview) {
            true => println!("{line}"),
            false => println!("# {}\n#{line}", text::printable(&not_repeated(&task.step))),
        }
    }
    if let left @ 1.. = tasks.iter().filter(|it| !is_repeatable(&it.step, &overview)).count() {
        let left = text::count(left as u64, "task");
        eprintln!("weir: no runnable line is printed for {left} that may not be repeatable");
        // Otherwise `weir retries | bash -e` would pass for having mended everything.
        println!("false # The comments above hold {left} that this script has not run.");
    }
    if !unlisted.is_empty() {
        let more = text::count(unlisted.values().sum::<u64>(), "more failed task");
        println!("false # No record is kept of {more}, which this script has not run.");
    } else if tasks.is_empty() {
        println!("# No task has to be run again.");
    }
    Ok(())
}

/// How many failed tasks each step has beside the `listed`, if it may need them.
fn count_unlisted(overview: &Overview, listed: &[FailedTask]) -> BTreeMap<String, u64> {
    let steps = overview.all_steps().into_iter().filter(|(step, _)| !has_enough(overview, step));
    let counts = steps.map(|(step, report)| {
        let listed = listed.iter().filter(|task| *task.step == *step).count() as u64;
        (step.to_owned(), report.failed.saturating_sub(listed))
    });
    counts.filter(|(_, count)| *count > 0).collect()
}

/// A line refuses for an input that its task may have needed, unless the operator says that it did not.
fn judge_inputs(task: &mut FailedTask, ignores_pipes: bool) {
    let setting = &mut task.launch.setting;
    if ignores_pipes {
        setting.has_other_inputs = false;
    } else if setting.was_fed || setting.may_be_fed && task.cause.ends_with(FailedTask::LOST) {
        setting.input = Stdin::Spent;
    }
}

/// Settles which lines refuse for their standard output. A task may replace a file that it seemed to share,
/// if that has nothing to lose and no earlier line prints there: to `weir run`, a plain `>` in dash looks
/// just like a loop's. A shell cannot append to a failed file, unless an earlier line has replaced it.
/// No line replaces what an earlier line prints, or what has been written since its task failed: a loop may give
/// all its tasks one temporary name.
async fn judge_outputs(
    client: &Client,
    overview: &Overview,
    tasks: &mut [FailedTask],
    ignores_pipes: bool,
) -> Result<()> {
    let mut taken = BTreeSet::new();
    let mut taken_elsewhere = BTreeSet::new();
    let mut found = BTreeMap::new();
    for task in tasks {
        let had_succeeded = task.had_succeeded();
        let FailedTask { launch, step, at_ns, .. } = task;
        let Some((path, appends)) = launch.setting.output.clone() else {
            // A whole script's pipe may only be its log. What a line prints can be made again, unless inputs go.
            let frees = |rule: &weir_rules::FileRule| {
                rule.keep == weir_rules::Keep::UntilRead && rule.is_reader(step)
            };
            let (rules, setting) = (&overview.rules.pipeline, &mut launch.setting);
            // A launcher gives both outputs pipes, but so may a caller that takes a result there.
            let may_be_result = setting.shares_output || !ignores_pipes;
            if setting.shares_at_once {
                setting.shares_output = may_be_result && rules.files.iter().any(frees);
            }
            continue;
        };
        let path = usable(&path, launch, &client.cluster, overview);
        if client.cluster.mount_of(&path).is_none() {
            // Nothing says whose the bytes on another disk are.
            let is_first = taken_elsewhere.insert(path.clone());
            launch.setting.shares_output |=
                !appends && (!is_first || path.metadata().is_ok_and(|found| found.len() > 0));
            continue;
        }
        let Ok(path) = paths::inside(&client.cluster, &path) else { continue };
        let is_first = taken.insert(path.clone());
        let is_judged = is_first && (appends || launch.setting.shares_output);
        if !(is_first || appends && had_succeeded) {
            launch.setting.shares_output |= !appends;
            continue;
        }
        let entry = match found.entry(path.clone()) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(unknown) => {
                unknown.insert(match client.query(&Ask::Inspect(path)).await? {
                    Facts::Leaf(listed) => Some(listed.entry),
                    Facts::Missing | Facts::Dir(_) => None,
                })
            }
        }
        .as_ref();
        let file = entry.and_then(|entry| entry.file()).map(|file| &file.current);
        // What was accepted has the row of a task that had succeeded.
        let has_its_row =
            had_succeeded && (is_judged || appends) && file.is_some_and(|file| file.is_cut_short());
        if has_its_row || !is_judged {
            // A file that a shell has opened bears no task's signature.
            let is_newer = entry.is_some_and(|entry| entry.meta.mtime_ns > *at_ns)
                && matches!(file.map(|file| &file.state), Some(State::Committed(sum)) if sum.bytes > 0);
            launch.setting.shares_output |= has_its_row || !appends && is_newer;
            continue;
        }
        let has_joiners = file.is_some_and(|file| !file.rare.joiners.is_empty());
        launch.setting.shares_output = match file.map(|file| &file.state) {
            None => false,
            // It may hold the rows of tasks that have succeeded, and will not run again.
            Some(State::Failed(_)) => appends || launch.setting.shares_at_once || has_joiners,
            Some(State::Committed(sum)) if sum.bytes == 0 => false,
            Some(_) => !appends,
        };
    }
    Ok(())
}

const TOO_LONG: &str = "false # Its command line was too long to keep.";
const NAMES_DRAINED_MOUNT: &str = "false # Its command names a drained node's mount. Run it with another, and write this task off.";

pub async fn write_off(dir: &Path, args: Choice) -> Result<()> {
    let client = Client::load(dir)?;
    let overview = client.any_overview().await?;
    let mut tasks = failed_tasks(&client).await?;
    tasks.retain(|task| {
        args.has(task.number, &task.step, task.launch.id.as_ref(), &overview.name_of(task.node))
    });
    let is_missing = |number: &&u64| tasks.iter().all(|task| task.number != **number);
    if let Some(number) = args.numbers.iter().find(is_missing) {
        bail!("no such failed task has number {number}; `weir retries` lists them");
    }
    ensure!(!tasks.is_empty(), "no failed task is like that; `weir retries` lists them");
    let numbers = tasks.iter().map(|task| task.number).collect();
    client.change(&Ask::Change(RootOp::WriteOff { tasks: numbers })).await?;
    for task in &tasks {
        println!("Written off: {}", text::printable(&describe(task, &overview)));
    }
    for (step, _) in overview.all_steps() {
        let is_hit = tasks.iter().any(|task| *task.step == *step);
        if is_hit && overview.tasks_wanted(step).is_some() {
            let (shown, word) = (text::safe(step), text::quoted(step.as_bytes()));
            println!("Step {shown} cannot reach its count now. To end it well: weir finish {word}");
        }
    }
    Ok(())
}

/// By their numbers, with those that are written off.
pub async fn failed_tasks(client: &Client) -> Result<Vec<FailedTask>> {
    let mut all: Vec<FailedTask> = Vec::new();
    loop {
        let after = all.last().map_or(0, |task| task.number);
        let page: Vec<_> = client.query(&Ask::FailedTasks { after }).await?;
        if page.is_empty() {
            return Ok(all);
        }
        all.extend(page);
    }
}

/// Whether weir may advise running a task of `step` again. A source step may record what never comes back.
pub fn is_repeatable(step: &str, overview: &Overview) -> bool {
    let pipeline = &overview.rules.pipeline;
    !pipeline.is_source(step) || pipeline.retries_clean(step)
}

/// Why not.
pub fn not_repeated(step: &str) -> String {
    format!(
        "step {step} is no rule's reader, so a second run may put other data in the place of what survives; \
         if its tasks can be repeated, add `retry = \"clean\"` under [steps.{step}]"
    )
}

/// Whether it is still to be run again.
pub fn is_awaited(task: &FailedTask, overview: &Overview) -> bool {
    match task.prospect {
        Prospect::Awaited | Prospect::MayComeBack => true,
        Prospect::MaybeRetried => !has_enough(overview, &task.step),
        Prospect::WrittenOff => false,
    }
}

/// Then those of its failed tasks that may have been run again have been.
fn has_enough(overview: &Overview, step: &str) -> bool {
    let report = overview.steps.as_ref().and_then(|steps| steps.get(step));
    let wanted = overview.tasks_wanted(step);
    report.zip(wanted).is_some_and(|(report, tasks)| report.succeeded >= tasks)
}

pub fn describe(task: &FailedTask, overview: &Overview) -> String {
    let id = task.launch.id.as_ref().map_or(String::new(), |id| format!(" ({id})"));
    let (step, node) = (text::safe(&*task.step), overview.name_of(task.node));
    let at = text::moment(task.at_ns);
    format!("task {}{id} of {step} failed on {node} at {at}: {}", task.number, task.cause)
}

/// One line for bash that starts a repeat of `task`.
pub fn command_line(task: &FailedTask, cluster: &Cluster, overview: &Overview) -> Option<String> {
    let Launch { id, rank, command, setting, .. } = &task.launch;
    command.first()?;
    let option = |name: &str, value: &[u8]| match value.starts_with(b"-") {
        true => vec![[b"--", name.as_bytes(), b"=", value].concat()],
        false => vec![[b"--", name.as_bytes()].concat(), value.to_vec()],
    };
    let mut words: Vec<Vec<u8>> = Vec::new();
    // The shell that runs this may be in a job of its own.
    words.extend(launch::variables_set().map(|variable| format!("--unset={variable}").into()));
    let variables = rank.iter().chain(&setting.launcher);
    words.extend(variables.map(|(variable, value)| [variable.as_bytes(), b"=", value].concat()));
    if !words.is_empty() {
        words.insert(0, "env".into());
    }
    words.extend(["weir".into(), "run".into()]);
    words.extend(option("cluster", cluster.dir.as_os_str().as_bytes()));
    words.extend(option("step", task.step.as_bytes()));
    words.extend(id.iter().flat_map(|id| option("task", id)));
    let (mut node, mut command) = (node_for(task, cluster, overview), command.clone());
    if let Some(gone) = drained_mount(task, cluster, overview) {
        let live =
            cluster.nodes.iter().find(|node| is_up(node, overview)).unwrap_or(&cluster.nodes[0]);
        let moved = Vec::from_iter(command.iter().map(|word| with_mount(word, &gone, &live.mount)));
        // Without an id, another command line would be another task.
        match (moved == command, id) {
            (true, _) => {}
            (false, Some(_)) => (node, command) = (Some(live), moved),
            (false, None) => return Some(NAMES_DRAINED_MOUNT.into()),
        }
    }
    words.extend(node.iter().flat_map(|node| option("node", node.name.as_bytes())));
    words.extend(task.launch.waits_for_retries.then(|| "--wait-for-retries".into()));
    words.extend(setting::lacking(setting).iter().flat_map(|it| option("needs", it.as_bytes())));
    words.push("--".into());
    words.extend(command.iter().map(|word| word.to_vec()));
    let mut words: Vec<_> = words.iter().map(|word| text::quoted(word)).collect();
    let usable =
        |path| text::quoted(usable(path, &task.launch, cluster, overview).as_os_str().as_bytes());
    let mut remark = String::new();
    match &setting.output {
        Some((path, _)) if setting.shares_output => {
            remark = format!(" # It printed into {}", usable(path));
        }
        Some((path, true)) => words.push(format!(">>{}", usable(path))),
        Some((path, false)) => words.push(format!(">{}", usable(path))),
        None => {}
    }
    let input = match &setting.input {
        Stdin::File(path) => usable(path),
        Stdin::Empty | Stdin::Spent => "/dev/null".into(),
    };
    Some(format!("(cd {} && {}) <{input}{remark}", usable(&task.launch.dir), words.join(" ")))
}

fn is_up(node: &NodeSpec, overview: &Overview) -> bool {
    overview.members.get(&node.id).is_some_and(|member| member.standing == Standing::Up)
}

/// The node that the repeat must run on. Through another's mount it would be outside its task.
fn node_for<'c>(
    task: &FailedTask,
    cluster: &'c Cluster,
    overview: &Overview,
) -> Option<&'c NodeSpec> {
    let own = cluster.nodes.iter().find(|node| node.id == task.node)?;
    let mount = own.mount.as_os_str().as_bytes();
    let is_named =
        task.launch.command.iter().any(|word| word.windows(mount.len()).any(|it| it == mount));
    let is_its_own = cluster.nodes.iter().filter(|node| node.mount == own.mount).count() == 1;
    (is_named && is_its_own || folder::is_local(cluster) && is_up(own, overview)).then_some(own)
}

/// Where the task's node was mounted, if it has been drained. The cluster's folder has forgotten that, but a
/// node's mount is beside the others, under its name.
fn drained_mount(task: &FailedTask, cluster: &Cluster, overview: &Overview) -> Option<PathBuf> {
    let other = cluster.nodes.last()?;
    let beside = match mountpoint::short_name(&other.mount) {
        Some((link, _)) => {
            mountpoint::with_own_parent(&link.with_file_name(overview.name_of(task.node)))
        }
        None => other.mount.with_file_name(overview.name_of(task.node)),
    };
    let mount = own_mount(&task.launch).map_or(beside, Into::into);
    cluster.nodes.iter().all(|node| node.id != task.node && node.mount != mount).then_some(mount)
}

/// The mount that a task stood in.
fn own_mount(launch: &Launch) -> Option<&Path> {
    let depth = paths::as_path(launch.setting.in_mount.as_ref()?).iter().count();
    paths::as_path(&launch.dir).ancestors().nth(depth)
}

/// `word`, with `new` wherever it has the whole path `old`.
fn with_mount(mut word: &[u8], old: &Path, new: &Path) -> Name {
    let (old, mut changed) = (old.as_os_str().as_bytes(), Vec::new());
    let goes_on = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_.".contains(byte);
    while let Some((&first, others)) = word.split_first() {
        let rest = word.strip_prefix(old).filter(|rest| !rest.first().is_some_and(goes_on));
        match rest {
            Some(_) => changed.extend(new.as_os_str().as_bytes()),
            None => changed.push(first),
        }
        word = rest.unwrap_or(others);
    }
    changed[..].into()
}

/// A path in a lost node's mount is taken from a live one's.
fn usable(path: &Name, launch: &Launch, cluster: &Cluster, overview: &Overview) -> PathBuf {
    let path = paths::as_path(path);
    let mut up = cluster.nodes.iter().filter(|node| is_up(node, overview));
    let other = up.clone().next().filter(|_| !up.any(|node| path.starts_with(&node.mount)));
    // The cluster's folder forgets a drained node's mount.
    let own = own_mount(launch);
    let mut mounts = own.into_iter().chain(cluster.nodes.iter().map(|node| &*node.mount));
    let inside = mounts.find_map(|mount| path.strip_prefix(mount).ok());
    other.zip(inside).map_or(path.into(), |(node, inside)| node.mount.join(inside))
}

fn to_json(task: &FailedTask, stage: u8, line: Option<String>, overview: &Overview) -> Value {
    let lossy = |name: &Name| Value::from(String::from_utf8_lossy(name));
    let Launch { id, rank, command, dir, setting, .. } = &task.launch;
    let rank = Vec::from_iter(rank.iter().chain(&setting.launcher));
    json!({
        "number": task.number, "stage": stage, "step": task.step, "task": id.as_ref().map(lossy),
        "node": overview.name_of(task.node), "failed_at": text::moment(task.at_ns).to_string(),
        "cause": task.cause, "input": task.input.as_ref().map(lossy),
        "command": Value::from_iter(command.iter().map(lossy)), "directory": lossy(dir),
        "environment": Value::from_iter(rank.iter().map(|(name, value)| (name, lossy(value)))),
        "shell": line,
    })
}
