//! Finishing a night after a failure.

use serde_json::Value;
use weir_testkit::wait_until;

use crate::why::why;
use crate::*;

const CHAIN: &str = r#"
files = [
    { path = "raw/**", writer = "ingest", readers = ["calibrate"], stream = true, separate = true },
    { path = "cal/*", writer = "calibrate", readers = ["image"] },
    { path = "sky", writer = "image" },
]
directories = [{ path = "cal", writer = "calibrate", readers = ["image"], commit = { files = 2, matching = "*" } }]
"#;

fn json(cluster: &Cluster, arguments: &[&str]) -> Vec<Value> {
    serde_json::from_str(&cluster.weir(&[arguments, &["--json"]].concat()).succeeds()).unwrap()
}

fn step_state(cluster: &Cluster, step: &str) -> Value {
    let status: Value = serde_json::from_str(&cluster.weir(&["status", "--json"]).stdout).unwrap();
    status["steps"].as_array().unwrap().iter().find(|it| it["name"] == step).unwrap()["state"]
        .clone()
}

#[test]
fn a_lost_node_is_found_from_the_image_and_three_commands_finish_the_night() {
    let cluster = Cluster::builder(WEIR, CHAIN).nodes(4).start();
    cluster.shell(1, "mkdir raw cal").succeeds();
    let image = cluster.task(3, "image", "cat cal/* > sky");
    let calibrate = |band| cluster.task(2, "calibrate", &format!("cat raw/{band} > cal/{band}"));
    let (first, second) = (calibrate("a"), calibrate("b"));
    cluster.task(1, "ingest", "echo whole > raw/b").succeeds();
    second.succeeds();
    let line = "exec 3> raw/a; echo part >&3; sync raw/a; echo ready; read -r";
    let mut lost = cluster.task(0, "ingest", line);
    lost.wait_for_output("ready");
    cluster.kill(0);
    first.fails();
    image.fails();

    why(&cluster, "sky", &["raw/a failed", "its node n1 was lost", "weir accept raw/a"]);
    wait_until("its survivor's size", || json(&cluster, &["ls", "raw/a"])[0]["bytes"] == 5);
    let steps = || Vec::from_iter(json(&cluster, &["retries"]).iter().map(|it| it["step"].clone()));
    assert_eq!(steps(), ["ingest", "calibrate", "image"]);
    assert_eq!(step_state(&cluster, "ingest"), "troubled");

    assert_says(&cluster.weir(&["accept", "raw"]).succeeds(), &["Accepted 1 failed file"]);
    assert_says(&cluster.weir(&["write-off", "--node", "n2"]).fails(), &["no failed task"]);
    cluster.weir(&["write-off", "--node", "n1"]).succeeds();
    assert_eq!(step_state(&cluster, "ingest"), "open");
    let rerun = r#"cd /; PATH=${WEIR%/*}:$PATH; weir retries | bash -e"#;
    cluster.shell(1, rerun).succeeds();

    assert_eq!(cluster.shell(1, "cat sky").succeeds(), "part\nwhole\n");
    assert!(steps().is_empty());
    let mark = |path| cluster.attribute(1, path, "user.weir.cut_short").unwrap();
    assert_eq!([mark("raw/a"), mark("raw/b")], ["true", "false"]);
    assert_says(&cluster.weir(&["ls", "raw"]).succeeds(), &["committed, cut short  5 "]);
}

#[test]
fn a_listed_retry_is_the_very_same_command() {
    let cluster = night();
    let words = ["it's", "", "-n", "$(touch x) `y`; z", "two\nlines '\u{1b}", "é *"];
    let mut command = cluster.task_command(0, "calibrate");
    let script = r#"printf '<%s>' "$PWD" "$PMI_RANK" "$@" >>said; test -e again"#;
    command.env("PMI_RANK", "7").args(["bash", "-c", script, "-"]).args(words);
    command.current_dir(cluster.scratch());
    cluster.spawn(command).fails();
    let said = || std::fs::read_to_string(cluster.scratch().join("said")).unwrap();
    let first = said();
    assert_eq!(json(&cluster, &["retries"])[0]["command"][8], words[4]);
    assert!(json(&cluster, &["retries", "image"]).is_empty());

    let rerun = "touch $SCRATCH/again; export SLURM_ARRAY_TASK_ID=3 PATH=${WEIR%/*}:$PATH; \
                 weir retries | bash -e";
    cluster.shell(1, rerun).succeeds();
    assert_eq!(said(), first.repeat(2));
    assert!(json(&cluster, &["retries"]).is_empty());
}

#[test]
fn accepted_files_fire_their_directories_and_no_committed_version_is_destroyed() {
    let rules = "[[directories]]\npath = 'raw/*'\nreaders = ['image']\ncommit = { files = 300, matching = '*' }";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir -p raw/{1,2}; echo old > old; echo x > other").succeeds();
    let line = "for f in raw/{1,2}/{1..300} old other; do echo $f > $f; done; : > raw/2/1; exit 1";
    cluster.task(0, "ingest", line).fails();
    cluster.task(1, "image", "ls raw/1").fails();
    assert_eq!(json(&cluster, &["ls", "raw/1/7"])[0]["bytes"], 8);

    let accepted = cluster.weir(&["accept", "raw", "old"]);
    assert_says(&accepted.stdout, &["Accepted 600 ", "Nothing survived of 1 "]);
    assert_says(&accepted.fails(), &["old: that would destroy"]);
    let all = cluster.task(1, "image", "ls -A raw/1 | wc -l; cat raw/2/* | wc -l; cat raw/1/7");
    assert_eq!(all.succeeds(), "300\n299\nraw/1/7\n");
    assert_eq!(cluster.status().files.failed, 2);
    assert_eq!(json(&cluster, &["ls", "raw/1/7"])[0]["cut_short"], true);
}

#[test]
fn a_file_is_not_accepted_as_empty_while_its_second_copy_is_silent() {
    let cluster = Cluster::builder(WEIR, CHAIN).nodes(5).arg("--timeout=40s").start();
    cluster.shell(1, "mkdir raw").succeeds();
    let mut reader = cluster.task(4, "calibrate", "cat raw/a");
    reader.assert_blocked();
    let line = "exec 3> raw/a; echo part >&3; sync raw/a; echo ready; read -r";
    let mut lost = cluster.task(3, "ingest", line);
    lost.wait_for_output("ready");
    cluster.pause(4);
    cluster.kill(3);
    cluster.wait_state(0, "raw/a", "failed");
    let early = cluster.weir(&["accept", "raw"]);
    cluster.resume(4);
    if !early.status.success() {
        wait_until("its acceptance", || cluster.weir(&["accept", "raw"]).status.success());
    }
    assert_eq!(cluster.shell(0, "cat raw/a").succeeds(), "part\n");
}

#[test]
fn a_task_that_writes_a_failed_tasks_file_again_takes_its_place() {
    let cluster = night();
    cluster.task(0, "calibrate", "echo bad > f; exit 1").fails();
    cluster.task(1, "calibrate", "echo other > g").succeeds();
    assert_says(&cluster.weir(&["status"]).succeeds(), &["troubled"]);
    cluster.task(1, "calibrate", "echo good > f").succeeds();
    assert_says(&cluster.weir(&["retries"]).succeeds(), &["No task has to be run again"]);
}

#[test]
fn salvage_waits_for_a_pipe_that_pauses_for_longer_than_the_clusters_timeout() {
    let cluster = Cluster::builder(WEIR, "").memory("128MiB").arg("--timeout=4s").start();
    cluster.task(0, "any", "head -c 40M /dev/zero > whole").succeeds();
    let line =
        r#"cd /; "$WEIR" salvage whole - | { dd bs=1 count=1 status=none; sleep 8; cat; } | wc -c"#;
    assert_eq!(cluster.shell(0, line).succeeds().trim(), (40 << 20).to_string());
}
