//! `weir status`.

use std::path::Path;

use anyhow::Result;
use serde_json::{Value, json};
use weir_core::{Copies, GroupId, NodeId, Standing, StepReport};

use crate::admin::{Client, NodeState, Overview, Survey, SurveyedNode, Wait};
use crate::text;

/// How many waits are shown as text.
const WAITS_SHOWN: usize = 10;
/// How many scans that are late, short, stuck or failed.
const SCANS_SHOWN: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let client = Client::load(dir)?;
    let mut survey = Survey::take_and_confirm(&client).await;
    survey.measure_unusable(&client).await;
    if args.json {
        println!("{:#}", to_json(&survey));
        return Ok(());
    }
    println!("{}", headline(&survey));
    problems(&survey).iter().for_each(|problem| println!("  {problem}"));
    survey.slow_nodes().iter().for_each(|it| println!("  {} is slow: {}", it.node, it.detail));
    println!("\n{}", node_table(&survey));
    println!("{}", margin_line(&survey));
    survey.overflow_line().inspect(|line| println!("{line}"));
    let steps: Vec<_> = survey.overview.iter().flat_map(step_rows).collect();
    if !steps.is_empty() {
        println!("\n{}", text::table(&["STEP", "STATE", "RUNNING", "SUCCEEDED", "FAILED"], steps));
    }
    survey.overview.iter().flat_map(short_steps).for_each(|line| println!("{line}"));
    if let Some(table) = survey.overview.as_ref().map(Overview::scan_table) {
        table.headline().inspect(|line| println!("\n{line} (`weir progress` lists them)"));
        for row in table.troubles(SCANS_SHOWN) {
            let cause = row.cause.as_deref().unwrap_or_default();
            println!("  {} ({}): {cause}", row.shown_path(), row.words());
        }
    }
    if let Some(scan) = survey.overview.iter().flat_map(Overview::unfired).next() {
        println!("\nOldest unfired directory: {scan}");
    }
    survey.overview.iter().flat_map(Overview::level_line).for_each(|line| println!("\n{line}"));
    let waits = waits(&survey);
    if !waits.is_empty() {
        println!("\nWaiting (`weir why PATH` explains):");
        waits
            .iter()
            .take(WAITS_SHOWN)
            .for_each(|(node, wait)| println!("  {}", wait.describe(node)));
    }
    Ok(())
}

/// The steps that may lack tasks only because different ones had the same name.
fn short_steps(overview: &Overview) -> Vec<String> {
    let is_short = |(step, report): &(&str, StepReport)| {
        let wanted = overview.tasks_wanted(step);
        report.unnamed_repeats > 0 && wanted.is_some_and(|wanted| report.succeeded < wanted)
    };
    let line = |(step, report): (&str, StepReport)| {
        format!(
            "Step {} lacks tasks, and {} without --task counted as a repeat of an earlier one with \
             that command line. Give each task its own --task. If no more will run: weir finish {}",
            text::safe(step),
            text::count(report.unnamed_repeats, "run"),
            text::quoted(step.as_bytes())
        )
    };
    overview.all_steps().into_iter().filter(is_short).map(line).collect()
}

/// How many nodes can be lost: by any file, and by those with three copies if a rule asks for that.
fn margins(survey: &Survey) -> (usize, Option<usize>) {
    let most = survey.overview.as_ref().map(|it| it.rules.pipeline.most_copies());
    let more = most.filter(|&most| most > Copies::default());
    (survey.can_lose(Copies::default()), more.map(|copies| survey.can_lose(copies)))
}

fn margin_line(survey: &Survey) -> String {
    let (any, three) = margins(survey);
    let three = three.filter(|&it| it > any).map(|it| format!(", or {it} for files with 3 copies"));
    format!("Nodes that can safely be lost now: {any}{}", three.unwrap_or_default())
}

pub fn headline(survey: &Survey) -> String {
    let up = survey
        .nodes
        .iter()
        .filter(|node| matches!(node.state, NodeState::Up | NodeState::Draining))
        .count();
    let health = if survey.is_healthy() { "healthy" } else { "NOT healthy" };
    let nodes = format!("{health}: {up} of {} up", text::count(survey.nodes.len(), "node"));
    if survey.overview.iter().all(|overview| overview.answered().next().is_none()) {
        return nodes;
    }
    let files = survey.files();
    let (committed, bytes) =
        (text::count(files.committed, "file"), text::size(files.committed_bytes));
    format!(
        "{nodes}; {committed} committed ({bytes}), {} growing, {} failed, {} freed",
        files.growing, files.failed, files.freed
    )
}

/// What an operator should know about, each with what to do.
pub fn problems(survey: &Survey) -> Vec<String> {
    let mut problems = Vec::new();
    let advice = [
        (
            NodeState::Down,
            "down; `weir up` starts those that are on this host, or that ssh or Slurm reaches",
        ),
        (
            NodeState::Unreachable,
            "not answering; a node that was paused or cut off rejoins by itself",
        ),
        (
            NodeState::Joining,
            "running but not a member, so programs there wait; joining needs most of the catalog's voters",
        ),
    ];
    for (state, advice) in advice {
        let names: Vec<_> = survey
            .nodes
            .iter()
            .filter(|node| node.state == state)
            .map(|node| &node.spec.name)
            .collect();
        problems.extend((!names.is_empty()).then(|| format!("{}: {advice}", text::some_of(names))));
    }
    let rejection =
        |node: &SurveyedNode| Some(format!("{}: {}", node.spec.name, node.rejection()?));
    problems.extend(survey.nodes.iter().filter_map(rejection).take(3));
    let cut = text::some_of(survey.cut_links().iter().map(|pair| pair.join(" and ")));
    problems.extend((!cut.is_empty()).then(|| {
        format!("{cut} cannot reach each other, and talk through other nodes; check the network")
    }));
    problems.extend(survey.overview.iter().flat_map(catalog_problems));
    problems.extend(survey.overview.iter().flat_map(Overview::holdups));
    problems.extend(survey.overview.iter().flat_map(rack_problems));
    problems.extend((survey.unsettled_copies() > 0).then(|| {
        let files = text::count(survey.unsettled_copies(), "file");
        format!("{files} being repaired, and still to reach a disk or another node")
    }));
    let of_disks = survey
        .answering()
        .flat_map(|(node, vitals)| vitals.problems.iter().map(|problem| (&node.name, problem)));
    problems.extend(
        of_disks.take(10).map(|(name, problem)| format!("{name}: {}", text::printable(problem))),
    );
    problems.extend(unfit_reads(survey));
    problems.extend(survey.unusable.problems());
    problems.extend(survey.overflow_troubles());
    problems.extend(survey.stalls());
    problems
}

fn unfit_reads(survey: &Survey) -> Option<String> {
    let unfit = survey.answering().filter_map(|it| Some((&*it.0.name, it.1.unfit_reads.as_ref()?)));
    let (nodes, reads): (Vec<_>, Vec<_>) = unfit.unzip();
    let (step, name) = reads.first()?;
    Some(format!(
        "{}: what step {} will read does not fit in memory, so files such as {} will be slow to \
         read; give these nodes more memory, or each task fewer files",
        text::some_of(nodes),
        text::safe(step),
        text::safe(&**name)
    ))
}

fn catalog_problems(overview: &Overview) -> Vec<String> {
    let mut problems = Vec::from_iter(crate::rules::outdated(&overview.rules.text));
    let files = overview.files();
    if !overview.is_complete() {
        let (answered, shards) = (overview.answered().count(), overview.shards.len());
        problems.push(format!(
            "{answered} of the catalog's {shards} shards answered, and only their files are counted"
        ));
    } else if !overview.is_settled() {
        problems.push(
            "the catalog is replacing a voter, or catching up with a change of members".into(),
        );
    }
    if let (Err(why), true) = (overview.check_copies(&overview.staying()), overview.is_complete()) {
        problems.push(format!("the catalog would not outlast two nodes at once, since {why}"));
    }
    if let Some(at_ns) = overview.answered().filter_map(|shard| shard.reformed_ns).max() {
        problems.push(format!(
            "part of the catalog lost most of its disks and was re-formed at {}; changes from just before then may be missing",
            text::moment(at_ns)
        ));
    }
    if files.lost > 0 {
        let (lost, paths) =
            (text::count(files.lost, "committed file"), text::some_of(overview.lost_paths()));
        problems.push(format!(
            "{lost} lost, unless a node comes back with a copy on its disk: {paths}"
        ));
    }
    if files.under_replicated > files.lost {
        problems.push(format!(
            "{} waiting for another copy",
            text::count(files.under_replicated - files.lost, "file")
        ));
    }
    if files.failed > 0 {
        problems.push(format!(
            "{} failed: {}",
            text::count(files.failed, "file"),
            text::some_of(overview.failed_paths())
        ));
    }
    if let unopened @ 1.. = overview.answered().map(|shard| shard.unopened).sum() {
        problems.push(format!(
            "{} kept although the `until` output is committed, since its task did not open that \
             version: {}; make the output again from it, or remove it. For a later step's output \
             or a flag, the rule needs any_version = true, and the output must not be incomplete",
            text::count(unopened, "file"),
            text::some_of(overview.answered().flat_map(|shard| &shard.unopened_paths))
        ));
    }
    if let unproven @ 1.. = overview.answered().map(|shard| shard.without_result).sum() {
        problems.push(format!(
            "{} kept although read to the end, since the task left no output under a rule of its own \
             step, or lost one: {}; run it again, or remove them. If that step's results go outside \
             the mount, it needs sink = true",
            text::count(unproven, "file"),
            text::some_of(overview.answered().flat_map(|shard| &shard.without_result_paths))
        ));
    }
    if let left_out @ 1.. = overview.answered().map(|shard| shard.left_out).sum() {
        let bytes = overview.answered().map(|it| it.left_out_bytes).fold(0, u64::saturating_add);
        problems.push(format!(
            "{} left out of directories that fired short, and kept, with at least {bytes} bytes: {}; \
             copy out what is wanted, and remove it",
            text::count(left_out, "file"),
            text::some_of(overview.answered().flat_map(|shard| &shard.left_out_paths))
        ));
    }
    if files.unsaved > 0 {
        problems
            .push(format!("{} still to be copied to save_to", text::count(files.unsaved, "file")));
    }
    problems
}

/// Why the loss of one rack could lose files or stop the catalog.
fn rack_problems(overview: &Overview) -> Vec<String> {
    let racks = overview.racks();
    let staying = || overview.members.iter().filter(|(_, it)| it.standing == Standing::Up);
    let is_alone = |node: NodeId| !staying().any(|(&other, _)| racks.are_apart(node, other));
    let is_stuck = staying().count() > 1 && staying().any(|(&node, _)| is_alone(node));
    let few = (racks.named() > 0 && !racks.are_named()).then(|| {
        format!(
            "the hosts name only {}, and it takes 3 to outlast the loss of one; copies are kept \
             apart by the order of the hosts instead",
            text::count(racks.named(), "rack")
        )
    });
    let together: u64 = overview.answered().map(|shard| shard.together).sum();
    let files = text::count(together, "file");
    let shared = if is_stuck {
        Some(format!(
            "copies cannot be kept apart, since only one rack is up; {files} with every copy in it"
        ))
    } else {
        (together > 0).then(|| {
            format!("{files} with two copies in one rack, until another rack has taken one")
        })
    };
    few.into_iter().chain(shared).collect()
}

/// Stalled writers first, then the longest waits.
pub fn waits(survey: &Survey) -> Vec<(&str, &Wait)> {
    let of_nodes = survey
        .answering()
        .flat_map(|(node, vitals)| vitals.waits.iter().map(|wait| (&*node.name, wait)));
    let mut waits: Vec<_> = of_nodes.collect();
    waits.sort_by_key(|(_, wait)| (!wait.wanted.is_stall(), std::cmp::Reverse(wait.lasted)));
    waits
}

/// With a column of racks, if any node names one.
fn node_table(survey: &Survey) -> String {
    let has_racks = survey.nodes.iter().any(|node| node.rack().is_some());
    let mut heads = vec!["NODE", "STATE", "PID", "MEMORY", "SPILL", "TASKS", "MOUNT"];
    heads.splice(1..1, has_racks.then_some("RACK"));
    let row = |node: &SurveyedNode| {
        let mut row = node_row(node);
        row.splice(1..1, has_racks.then(|| text::safe(node.rack().unwrap_or("-")).to_string()));
        row
    };
    text::table(&heads, survey.nodes.iter().map(row))
}

fn node_row(node: &SurveyedNode) -> Vec<String> {
    let mut state = node.state.word();
    if let Some(member) = node.member.as_ref().filter(|member| member.standing == Standing::Retired)
    {
        state = format!("{state} since {}", text::moment(member.since_ns));
    }
    let pid = node.pid().map_or("-".into(), |pid| pid.to_string());
    let share = |used, limit| format!("{} of {}", text::size(used), text::size(limit));
    let [memory, spill, tasks] =
        node.vitals.as_ref().map_or(["-"; 3].map(String::from), |vitals| {
            let usage = vitals.usage;
            [
                share(usage.memory_bytes, usage.memory_limit_bytes),
                share(usage.spill_bytes, usage.spill_limit_bytes),
                usage.tasks.to_string(),
            ]
        });
    vec![
        node.spec.name.clone(),
        state,
        pid,
        memory,
        spill,
        tasks,
        text::path(&node.spec.mount).to_string(),
    ]
}

pub fn step_state(report: &StepReport) -> String {
    format!("{:?}", report.state).to_lowercase()
}

pub fn step_rows(overview: &Overview) -> Vec<Vec<String>> {
    let row = |(name, report): (&str, StepReport)| {
        let wanted =
            overview.tasks_wanted(name).map_or(String::new(), |tasks| format!(" of {tasks}"));
        let succeeded = format!("{}{wanted}", report.succeeded);
        vec![
            text::safe(name).to_string(),
            step_state(&report),
            report.running.to_string(),
            succeeded,
            report.failed.to_string(),
        ]
    };
    overview.all_steps().into_iter().map(row).collect()
}

fn to_json(survey: &Survey) -> Value {
    let overview = survey.overview.as_ref();
    let paths = |paths: Vec<&weir_core::Name>| {
        Value::from_iter(paths.into_iter().map(|path| String::from_utf8_lossy(path)))
    };
    let step = |overview: &Overview, (name, report): (&str, StepReport)| {
        json!({
            "name": name, "state": step_state(&report), "tasks": overview.tasks_wanted(name),
            "running": report.running, "succeeded": report.succeeded, "failed": report.failed,
            "unnamed_repeats": report.unnamed_repeats, "workers": report.workers,
        })
    };
    let wait = |(node, wait): (&str, &Wait)| {
        json!({
            "node": node, "step": wait.step, "pid": wait.pid, "path": String::from_utf8_lossy(&wait.path),
            "for": wait.wanted, "seconds": wait.lasted.as_secs_f64(),
        })
    };
    let mut files = json!(survey.files());
    files["short_of_copies"] = json!(overview.map(|it| it.files().under_replicated));
    let (any_file, three_copies) = margins(survey);
    json!({
        "healthy": survey.is_healthy(),
        "can_lose": { "any_file": any_file, "three_copies": three_copies },
        "problems": problems(survey),
        "slow": survey.slow_nodes(),
        "nodes": Value::from_iter(survey.nodes.iter().map(node_json)),
        "files": files,
        "overflow": survey.overflow_json(),
        "oldest_unfired": overview.and_then(|it| Some(it.unfired().first()?.to_json())),
        "scans": overview.map(scans_json),
        "level": overview.map(Overview::level_json),
        "racks": overview.map(racks_json),
        "lost_paths": paths(overview.into_iter().flat_map(Overview::lost_paths).collect()),
        "failed_paths": paths(overview.into_iter().flat_map(Overview::failed_paths).collect()),
        "catalog": {
            "complete": overview.is_some_and(Overview::is_complete),
            "settled": overview.is_some_and(Overview::is_settled),
            "shards": overview.map(|overview| overview.shards.len()),
            "groups": overview.map(groups_json).unwrap_or_default(),
            "rules_version": overview.map(|overview| overview.rules.version),
        },
        "steps": Value::from_iter(overview.into_iter().flat_map(|overview| overview.all_steps().into_iter().map(move |report| step(overview, report)))),
        "waits": Value::from_iter(waits(survey).into_iter().map(wait)),
    })
}

fn scans_json(overview: &Overview) -> Value {
    let table = overview.scan_table();
    let mut fields = json!(table.totals);
    fields["troubled"] = json!(table.troubles(SCANS_SHOWN));
    fields
}

fn racks_json(overview: &Overview) -> Value {
    let racks = overview.racks();
    let together: u64 = overview.answered().map(|shard| shard.together).sum();
    let gap = (!racks.are_named()).then(|| racks.gap());
    json!({ "named": racks.named(), "places_apart": gap, "files_in_one_rack": together })
}

fn groups_json(overview: &Overview) -> Vec<Value> {
    let group = |(group, nodes): (&GroupId, &Vec<NodeId>)| {
        let name = match group {
            GroupId::Root => "root".into(),
            GroupId::Shard(shard) => format!("shard {}", shard.0),
        };
        json!({ "name": name, "nodes": Value::from_iter(nodes.iter().map(|node| overview.name_of(*node))) })
    };
    overview.replicas.iter().map(group).collect()
}

fn node_json(node: &SurveyedNode) -> Value {
    let mut fields = json!({
        "name": node.spec.name, "state": node.state, "pid": node.pid(), "address": node.spec.address,
        "rack": node.rack(), "levels": node.member.as_ref().map(|member| member.host.levels),
        "mount": node.spec.mount.to_string_lossy(), "data_dir": node.spec.data_dir.to_string_lossy(),
    });
    let more = match &node.vitals {
        Ok(vitals) => vec![json!({ "version": vitals.version }), json!(vitals.usage)],
        Err(error) => vec![json!({ "error": format!("{error:#}") })],
    };
    for (key, value) in more.iter().filter_map(Value::as_object).flatten() {
        fields[key] = value.clone();
    }
    fields
}
