//! `--parts`: every member of a directory is in exactly one part, for ever.

use std::collections::{BTreeMap, BTreeSet};

use weir_testkit::Signal;
use weir_testkit::operator::{is_freed, retry_all};

use super::*;

const SIX: &str = r#"{ files = 6, matching = "*.vis" }"#;
/// Each attempt notes its part, its node and its members' names, and may then do something else first.
const NOTE: &str = r#"
    cd "$WEIR_MOUNT"; scan=$1 part=$2; shift 2; names=("${@##*/}")
    echo "$scan/$part $NODE ${names[*]}" >> "$NOTES/runs"; try=$(grep -c "^$scan/$part " "$NOTES/runs")
    await() { until [ -s "$NOTES/$1" ]; do sleep 0.02; done; }
"#;
const IMAGE: &str = r#"mkdir -p planes/$scan; cat "$@" > planes/$scan/$part"#;

fn rules(commit: &str) -> String {
    format!(
        r#"files = [
            {{ path = "cal/*/*", writer = "cal", readers = ["image"], commit = "close", keep = "until-read" }},
            {{ path = "planes/*/*", writer = "image", readers = ["check"] }},
        ]
        directories = [{{ path = "cal/*", writer = "cal", readers = ["image"], commit = {commit} }}]"#
    )
}

fn parts_command(cluster: &Cluster, node: usize, count: u32) -> Command {
    let mut command = cluster.weir_command(Some(node));
    command.args(["work", "--node", cluster.name(node), "--step", "image", "--each", "cal/*"]);
    command.args(["--parts", &count.to_string(), "--"]);
    command.env("NOTES", cluster.scratch()).env("NODE", node.to_string());
    command
}

fn imager(cluster: &Cluster, node: usize, count: u32, first: &str) -> Running {
    let mut command = parts_command(cluster, node, count);
    command.args(["bash", "-eo", "pipefail", "-c", &format!("{NOTE}{first}\n{IMAGE}")]);
    command.args(["-", "{1}", "{part}", "{files}"]);
    cluster.spawn(command)
}

/// Writes `cal/1/NAME.vis` for each name, with that as its text.
fn write(cluster: &Cluster, node: usize, names: &str) {
    let line = format!("mkdir -p cal/1; for n in {names}; do echo $n > cal/1/$n.vis; done");
    cluster.task(node, "cal", &line).succeeds();
}

/// Waits until the imaging step has so many `workers`, or tasks `running`.
#[track_caller]
fn await_count(cluster: &Cluster, what: &str, count: u64) {
    cluster.wait_status(what, |status| {
        let mut steps = status.more["steps"].as_array().into_iter().flatten();
        steps.any(|step| step["name"] == "image" && step[what] == count)
    });
}

/// The node and the members of each run of each part, in order.
fn runs(cluster: &Cluster) -> BTreeMap<String, Vec<(usize, Vec<String>)>> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for line in notes(cluster, "runs") {
        let words = Vec::from_iter(line.split(' ').map(String::from));
        let run = (words[1].parse().unwrap(), words[2..].to_vec());
        runs.entry(words[0].clone()).or_default().push(run);
    }
    runs
}

/// Every run of a part had the same members, and the planes have each of `names` once.
#[track_caller]
fn assert_imaged(cluster: &Cluster, parts: usize, names: &str) {
    let runs = runs(cluster);
    assert_eq!(runs.len(), parts, "{runs:?}");
    assert!(runs.values().all(|all| all.iter().all(|it| it.1 == all[0].1 && it.1.is_sorted())));
    assert_eq!(read(cluster, 0, "planes/1/* | sort | xargs").trim(), names, "{runs:?}");
}

fn end(cluster: &Cluster, workers: impl IntoIterator<Item = Running>, status: i32) -> String {
    finish(cluster, "cal");
    workers.into_iter().map(|worker| exits(worker, status)).collect()
}

#[test]
fn parts_wait_on_their_workers_and_share_the_members_by_size() {
    let cluster = Cluster::start(WEIR, &rules(SIX));
    let workers = [0, 1, 2].map(|node| imager(&cluster, node, 3, ""));
    await_count(&cluster, "workers", 3);
    write(&cluster, 0, "a b c d");
    await_count(&cluster, "running", 3);
    assert!(runs(&cluster).is_empty());
    let rest =
        "echo x > cal/1/notes; echo e > cal/1/e.vis; yes f | head -c 2000000 > cal/1/f.vis || :";
    cluster.task(0, "cal", rest).succeeds();
    assert!(end(&cluster, workers, 0).contains("3 tasks succeeded"));
    let runs = Vec::from_iter(runs(&cluster).into_values().flatten());
    assert!(runs.iter().any(|(_, names)| *names == ["f.vis"]), "{runs:?}");
    assert_eq!(BTreeSet::from_iter(runs.iter().map(|it| it.0)).len(), 3, "{runs:?}");
    assert_eq!(read(&cluster, 1, "planes/1/* | uniq | sort | xargs"), "a b c d e f\n");
    wait_until("the members to be freed", || is_freed(&cluster, "cal/1/f.vis"));
}

/// A part that is alone on its node begins before the queue has said that it may.
#[test]
fn parts_that_fire_together_keep_within_their_workers_slots() {
    let cluster = Cluster::start(WEIR, &rules(SIX));
    let alone =
        r#"mkdir "$NOTES/slot" || echo $part >> "$NOTES/crowded"; sleep 0.2; rm -rf "$NOTES/slot""#;
    let worker = imager(&cluster, 1, 6, alone);
    await_count(&cluster, "workers", 1);
    write(&cluster, 0, "a b c d e");
    await_count(&cluster, "running", 6);
    write(&cluster, 0, "f");
    end(&cluster, [worker], 0);
    assert!(!cluster.scratch().join("crowded").exists(), "{:?}", notes(&cluster, "crowded"));
    assert_imaged(&cluster, 6, "a b c d e f");
}

#[test]
fn each_part_runs_on_a_holder_of_its_bytes_whether_it_has_waited_or_not() {
    for folder in ["cal/1", "early"] {
        let rules = rules(SIX).replace(r#", keep = "until-read""#, "");
        let cluster = Cluster::builder(WEIR, &rules).nodes(6).start();
        let workers = Vec::from_iter((0..6).map(|node| imager(&cluster, node, 6, "cat() { :; }")));
        await_count(&cluster, "workers", 6);
        cluster.task(0, "cal", &format!("mkdir -p cal {folder}")).succeeds();
        await_count(&cluster, "running", if folder == "early" { 0 } else { 6 });
        for node in 0..6 {
            let line = format!("head -c 2{node}000000 /dev/zero > {folder}/{}.vis", node * 5 % 6);
            cluster.task(node, "cal", &line).succeeds();
        }
        cluster.task(0, "cal", "[ ! -d early ] || mv early cal/1").succeeds();
        end(&cluster, workers, 0);
        let is_near = |(node, names): &(usize, Vec<String>)| {
            let listed = cluster.weir(&["ls", "--json", &format!("cal/1/{}", names[0])]).succeeds();
            listed.contains(&format!("\"{}\"", cluster.name(*node)))
        };
        let runs = Vec::from_iter(runs(&cluster).into_values().flatten());
        assert_eq!(runs.iter().filter(|it| is_near(it)).count(), 6, "{runs:?}");
    }
}

#[test]
fn second_copies_go_to_the_parts_nodes_where_those_write_nothing() {
    let rules = rules(SIX).replace(r#", keep = "until-read""#, "");
    let cluster = Cluster::builder(WEIR, &rules).nodes(8).start();
    let workers = [3, 5].map(|node| imager(&cluster, node, 2, ""));
    await_count(&cluster, "workers", 2);
    // The first file has its node ask who the workers are.
    let first = "mkdir -p cal/1; exec 3> cal/1/a.vis; echo paused; read -r; echo a >&3";
    let first = weir_testkit::tasks::paused(cluster.task(0, "cal", first));
    await_count(&cluster, "running", 2);
    write(&cluster, 0, "b c d e f");
    weir_testkit::tasks::resumed(first).succeeds();
    end(&cluster, workers, 0);
    for name in ["b", "c", "d", "e", "f"] {
        let listed = cluster.weir(&["ls", "--json", &format!("cal/1/{name}.vis")]).succeeds();
        let has = |node| listed.contains(&format!("\"{}\"", cluster.name(node)));
        assert!(has(3) || has(5), "{listed}");
    }
}

#[test]
fn a_retry_gets_the_same_members_after_the_other_parts_have_freed_theirs() {
    let cluster = Cluster::start(WEIR, &rules(SIX));
    write(&cluster, 0, "a b c d e f");
    let fail = "if [ $part$try = 11 ]; then cat \"$@\"; await go; exit 1; fi";
    let workers = [0, 1].map(|node| imager(&cluster, node, 3, fail));
    wait_until("the other parts' members to be freed", || {
        cluster.weir(&["ls", "cal/1"]).succeeds().matches("freed").count() == 4
    });
    release(&cluster, "go");
    end(&cluster, workers, 0);
    assert_eq!(runs(&cluster)["1/1"].len(), 2);
    assert_imaged(&cluster, 3, "a b c d e f");
}

#[test]
fn a_lost_nodes_parts_run_elsewhere_whether_they_were_running_or_waiting() {
    for has_fired in [true, false] {
        let cluster = Cluster::builder(WEIR, &rules(SIX)).nodes(4).arg("--timeout=3s").start();
        // It is the scout too.
        let struck = imager(&cluster, 3, 2, "await never");
        write(&cluster, 0, if has_fired { "a b c d e f" } else { "a b c d e" });
        match has_fired {
            true => drop(await_notes(&cluster, "runs", 1)),
            false => await_count(&cluster, "running", 2),
        }
        cluster.kill(3);
        let spare = imager(&cluster, 1, 2, "");
        if !has_fired {
            write(&cluster, 0, "f");
        }
        end(&cluster, [spare], 0);
        exits(struck, 125);
        assert_imaged(&cluster, 2, "a b c d e f");
    }
}

#[test]
fn a_schedulers_warning_costs_a_waiting_part_nothing() {
    let cluster = Cluster::start(WEIR, &format!("steps.image.attempts = 1\n{}", rules(SIX)));
    let worker = imager(&cluster, 1, 2, "");
    write(&cluster, 0, "a b c");
    await_count(&cluster, "running", 2);
    wait_until("both to be listed", || {
        cluster.weir(&["tasks"]).succeeds().matches("for its directory to fire").count() == 2
    });
    // The worker would pass it on in its own time, perhaps to a command.
    let children = format!("/proc/{0}/task/{0}/children", worker.pid());
    for runner in std::fs::read_to_string(children).unwrap().split_whitespace() {
        assert!(weir_testkit::signal(runner.parse().unwrap(), Signal::USR1));
    }
    write(&cluster, 0, "d e f");
    let said = end(&cluster, [worker], 0);
    assert!(!said.contains("has failed"), "{said}");
    assert_imaged(&cluster, 2, "a b c d e f");
}

#[test]
fn a_worker_that_is_stopped_leaves_no_part_waiting() {
    let cluster = Cluster::start(WEIR, &rules(SIX));
    let stopped = imager(&cluster, 1, 2, "");
    write(&cluster, 0, "a b c");
    await_count(&cluster, "running", 2);
    stopped.signal(Signal::TERM);
    exits(stopped, 143);
    await_count(&cluster, "running", 0);
    write(&cluster, 0, "d e f");
    end(&cluster, [imager(&cluster, 2, 2, "")], 0);
    assert_imaged(&cluster, 2, "a b c d e f");
}

#[test]
fn the_split_outlasts_a_restart_and_a_given_up_parts_line_runs_it_by_hand() {
    let cluster = Cluster::start(WEIR, &format!("steps.image.attempts = 1\n{}", rules(SIX)));
    write(&cluster, 0, "a b c d e f");
    let said = end(&cluster, [imager(&cluster, 1, 3, "[ $part$try != 21 ]")], 1);
    assert!(said.contains("gave up cal/1//part-2-of-3"), "{said}");
    cluster.down();
    cluster.restart();
    retry_all(&cluster, "export NOTES=$SCRATCH NODE=1").succeeds();
    assert_eq!(runs(&cluster)["1/2"].len(), 2);
    assert_imaged(&cluster, 3, "a b c d e f");
}

#[test]
fn every_part_of_a_directory_that_fired_short_is_marked_and_lacks_what_was_left_out() {
    let short = format!("{SIX}, at_least = 4, deadline = '1h'");
    let cluster = Cluster::start(WEIR, &rules(&short));
    let worker = imager(&cluster, 1, 2, "cat() { printf '%s\\n' ${names[@]%.vis}; }");
    write(&cluster, 0, "a b c d");
    cluster.task(0, "cal", "exec 3> cal/1/e.vis; echo e >&3; kill -9 $$").fails();
    finish(&cluster, "cal");
    exits(worker, 0);
    assert_imaged(&cluster, 2, "a b c d");
    for plane in ["planes/1/0", "planes/1/1"] {
        let mark = cluster.attribute(2, plane, "user.weir.incomplete").unwrap();
        assert!(mark.contains("fired with 4 of 6 files"), "{mark}");
    }
}

#[test]
fn a_directory_that_never_fires_or_has_too_few_members_is_given_up() {
    for (commit, cause) in [(SIX, "cal/1 has failed, or will not come"), ("'exit'", "fired with 2")]
    {
        let cluster = Cluster::start(WEIR, &rules(commit));
        let worker = imager(&cluster, 1, 3, "");
        write(&cluster, 0, "a b");
        let said = end(&cluster, [worker], 1);
        assert!(said.contains(cause) && said.contains("0 tasks succeeded, 3 given up"), "{said}");
        assert!(runs(&cluster).is_empty());
    }
}

#[test]
fn a_failed_member_holds_all_parts_until_it_is_written_again() {
    let cluster = Cluster::start(WEIR, &format!("steps.image.attempts = 1\n{}", rules(SIX)));
    let worker = imager(&cluster, 1, 2, "");
    write(&cluster, 0, "a b c d e");
    await_count(&cluster, "running", 2);
    cluster.task(0, "cal", "exec 3> cal/1/f.vis; echo wrong >&3; kill -9 $$").fails();
    await_count(&cluster, "running", 0);
    write(&cluster, 0, "f");
    wait_until("both planes", || notes(&cluster, "runs").len() == 2);
    end(&cluster, [worker], 0);
    assert_imaged(&cluster, 2, "a b c d e f");
}

#[test]
fn a_part_is_not_started_without_a_member_that_has_been_removed() {
    let cluster = Cluster::start(WEIR, &rules(SIX));
    write(&cluster, 0, "a b c d e f");
    let worker = imager(&cluster, 1, 2, "[ $part != 0 ] || await go");
    await_notes(&cluster, "runs", 1);
    let first = runs(&cluster)["1/0"][0].1.clone();
    let other = ["a.vis", "b.vis", "c.vis", "d.vis"]
        .into_iter()
        .find(|it| !first.contains(&it.to_string()));
    cluster.shell(2, &format!("rm cal/1/{}", other.unwrap())).succeeds();
    release(&cluster, "go");
    assert!(end(&cluster, [worker], 1).contains("1 task succeeded, 1 given up"));
    assert_eq!(runs(&cluster).len(), 1);
}

#[test]
fn a_part_whose_arguments_are_too_long_is_given_up() {
    let cluster = Cluster::start(WEIR, &rules("'exit'"));
    let deep = format!("cal/{}", "d".repeat(250));
    let line = format!("mkdir -p {deep}; cd {deep}; touch {}{{1..300}}", "n".repeat(250));
    cluster.task(0, "cal", &line).succeeds();
    // A quarter of the stack's limit is for arguments, but 128 KiB at least.
    let (mut command, work) = (cluster.command("prlimit"), parts_command(&cluster, 1, 1));
    command.arg("--stack=524288").arg(WEIR).args(work.get_args()).args(["true", "{files}"]);
    let said = end(&cluster, [cluster.spawn(command)], 1);
    assert!(said.contains("Argument list too long") && said.contains("1 given up"), "{said}");
}

#[test]
fn a_part_frees_nothing_of_another_that_it_has_looked_at() {
    for reader in ["", "weir run --join --"] {
        let cluster = Cluster::start(WEIR, &rules(SIX));
        write(&cluster, 0, "a b c d e f");
        let look = format!(
            "[ $part != 0 ] || {} head -qn1 cal/1/*.vis > /dev/null; [ $part = 0 ] || await go",
            reader.replace("weir", WEIR)
        );
        let worker = imager(&cluster, 1, 2, &look);
        await_notes(&cluster, "runs", 1);
        let own = format!("cal/1/{}", runs(&cluster)["1/0"][0].1[0]);
        wait_until("the first part's members to be freed", || is_freed(&cluster, &own));
        release(&cluster, "go");
        end(&cluster, [worker], 0);
        assert_imaged(&cluster, 2, "a b c d e f");
    }
}

#[test]
fn what_cannot_work_is_refused_at_the_start() {
    let summed = rules(SIX).replace(r#""until-read""#, r#"{ until = "planes/{1}/0" }"#);
    let cluster = Cluster::start(WEIR, &summed);
    for (count, word, refusal) in [
        (7, "{files}", "give --parts 6 at most"),
        (2, "{files}", "would stay for ever"),
        (2, "{}", "needs the argument {files}"),
    ] {
        let mut command = parts_command(&cluster, 0, count);
        command.args(["cat", word]);
        let said = exits(cluster.spawn(command), 125);
        assert!(said.contains(refusal), "{said}");
    }
}
