//! Directories that fire short, and the marks of what is made from them.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::Value;
use weir_testkit::{Cluster, Running, wait_until};

use crate::WEIR;

/// A deadline that no test waits for.
const NEVER: &str = "1h";
const SOON: &str = "200ms";
/// Prints the members, and makes an image of them.
const IMAGE: &str = "set -o pipefail; ls cal/1 | xargs && cat cal/1/* > img/1";

fn start(nodes: usize, deadline: &str) -> Cluster {
    let rules = format!(
        r#"
        [[files]]
        path = "cal/*/*"
        writer = "cal"
        readers = ["image"]
        stream = true
        keep = {{ until = "last/{{1}}" }}
        [[files]]
        path = "last/*"
        writer = "image"
        [[files]]
        path = "raw/*"
        keep = {{ until = "img/{{1}}", any_version = true }}
        [[files]]
        path = "img/*"
        writer = "image"
        save_to = "results"
        [[files]]
        path = "flow/*"
        writer = "image"
        readers = ["follow"]
        commit = "close"
        stream = true
        [[files]]
        path = "long/*"
        readers = ["follow"]
        stream = true
        [steps.follow]
        sink = true
        [[files]]
        path = "spent/*"
        readers = ["follow"]
        keep = "until-read"
        save_to = "results"
        [[directories]]
        path = "cal/*"
        writer = "cal"
        readers = ["image"]
        commit = {{ files = 4, matching = "?" }}
        at_least = "50%"
        deadline = "{deadline}"
        "#
    );
    let cluster = Cluster::builder(WEIR, &rules).nodes(nodes).arg("--timeout=3s").start();
    fs::create_dir(cluster.root().join("results")).unwrap();
    cluster.shell(0, "mkdir -p cal/1 img raw flow long spent").succeeds();
    cluster
}

fn write(cluster: &Cluster, node: usize, names: &str) {
    cluster.task(node, "cal", &format!("for n in {names}; do echo $n > cal/1/$n; done")).succeeds();
}

/// A writer that goes on when it is sent a line.
fn straggle(cluster: &Cluster, node: usize, name: &str) -> Running {
    let line = format!("echo {name} > cal/1/{name}; echo begun; read -r");
    let mut writer = cluster.task(node, "cal", &line);
    writer.wait_for_output("begun");
    writer
}

/// `cal/1` has fired with `a` and `b`, and `img/1` is made of them.
fn imaged() -> Cluster {
    let cluster = start(3, SOON);
    write(&cluster, 0, "a b");
    assert_eq!(cluster.task(1, "image", IMAGE).succeeds(), "a b\n");
    cluster
}

fn mark(cluster: &Cluster, node: usize, path: &str) -> Option<String> {
    // A new process, whose first look is up to date.
    let ask =
        "import os, sys; sys.stdout.buffer.write(os.getxattr(sys.argv[1], 'user.weir.incomplete'))";
    let answer = cluster.shell(node, &format!("python3 -c \"{ask}\" {path}")).wait();
    (!answer.stderr.contains("No data available")).then(|| answer.succeeds())
}

#[track_caller]
fn assert_marked(cluster: &Cluster, paths: &[&str], with: &str) {
    for path in paths {
        cluster.weir(&["wait", path]).succeeds();
        let mark = mark(cluster, 0, path);
        assert!(mark.as_ref().is_some_and(|it| it.contains(with)), "{path}: {mark:?}");
    }
}

/// What is saved at `path`, once all is.
fn saved(cluster: &Cluster, path: &str) -> Option<String> {
    cluster.weir(&["wait", "--saved"]).succeeds();
    fs::read_to_string(cluster.root().join("results").join(path)).ok()
}

fn json(cluster: &Cluster, command: &str) -> Value {
    serde_json::from_str(&cluster.weir(&[command, "--json"]).succeeds()).unwrap()
}

fn leader_of_scan(cluster: &Cluster) -> usize {
    let rows: Value =
        serde_json::from_str(&cluster.weir(&["ls", "--json", "cal"]).succeeds()).unwrap();
    let shard = rows[0]["shard"].as_u64().unwrap() as usize;
    let leader = &json(cluster, "status")["catalog"]["groups"][shard + 1]["nodes"][0];
    (0..cluster.node_count()).find(|&node| leader == cluster.name(node)).unwrap()
}

#[test]
fn a_straggler_is_left_out_kept_and_named_in_the_archive() {
    let cluster = start(3, SOON);
    let mut late = straggle(&cluster, 0, "c");
    let by_name = ["cat cal/1/c", "stat cal/1/c", "cat cal/1/d"];
    let waiters = by_name.map(|line| cluster.task(2, "image", line));
    let image = cluster.task(1, "image", IMAGE);
    write(&cluster, 0, "a b");
    assert_eq!(image.succeeds(), "a b\n");
    for waiter in waiters {
        assert_eq!(waiter.fails_with("No such file").stdout, "");
    }
    late.send_line("");
    late.succeeds();
    cluster.task(2, "cal", "echo d > d; mv d cal/1/d; echo own > own").succeeds();
    assert_eq!(cluster.task(2, "image", "ls cal/1 | xargs; test ! -e cal/1/c").succeeds(), "a b\n");
    assert_eq!(cluster.shell(1, "cat cal/1/*").succeeds(), "a\nb\nc\nd\n");
    assert_eq!(cluster.weir(&["ls", "cal/1"]).succeeds().matches("committed, left out").count(), 2);
    let problems = json(&cluster, "status")["problems"].to_string();
    assert!(problems.contains("2 files left out") && problems.contains("4 bytes"), "{problems}");

    let lacks = r#""cal/1" fired with 2 of 4 files; 1 had not come; "c": still being written"#;
    assert_eq!(mark(&cluster, 2, "img/1").unwrap(), lacks);
    assert_eq!([mark(&cluster, 2, "own"), mark(&cluster, 2, "cal/1/c")], [None, None]);
    assert_eq!(saved(&cluster, "img/1").unwrap(), "a\nb\n");
    assert!(saved(&cluster, "img/1.weir-incomplete").unwrap().contains(lacks));
    assert!(cluster.weir(&["why", "cal/1"]).succeeds().contains("fired short"));
}

#[test]
fn a_directory_that_fills_in_time_marks_nothing_and_hides_a_failure_that_is_mended() {
    let cluster = start(3, NEVER);
    write(&cluster, 0, "a b c");
    cluster.task(0, "cal", "echo half > cal/1/d; exit 1").fails();
    let [image, by_name] = [IMAGE, "cat cal/1/d"].map(|line| cluster.task(1, "image", line));
    wait_until("both to wait", || json(&cluster, "status")["waits"].as_array().unwrap().len() >= 2);
    write(&cluster, 2, "d");
    assert_eq!([image.succeeds(), by_name.succeeds()], ["a b c d\n", "d\n"]);
    assert_eq!(mark(&cluster, 0, "img/1"), None);
    assert_eq!(saved(&cluster, "img/1").unwrap(), "a\nb\nc\nd\n");
    assert_eq!(saved(&cluster, "img/1.weir-incomplete"), None);
}

#[test]
fn the_end_of_the_writer_step_fires_it_well_or_not() {
    for finish in [&["finish", "cal"][..], &["finish", "cal", "--failed"]] {
        let cluster = start(3, NEVER);
        write(&cluster, 0, "a b");
        cluster.task(0, "cal", "echo half > cal/1/c; exit 1").fails();
        cluster.task(0, "cal", "mkdir cal/2; echo a > cal/2/a").succeeds();
        let optional = cluster.task(2, "image", "cat cal/1/c || echo none > img/2");
        let waiter = cluster.task(2, "image", "cat cal/1/d || echo none > img/3");
        let (image, too_few) =
            (cluster.task(1, "image", IMAGE), cluster.task(1, "image", "ls cal/2"));
        cluster.weir(finish).succeeds();
        assert_eq!(image.succeeds(), "a b\n");
        [optional, waiter].into_iter().for_each(|task| drop(task.succeeds()));
        assert_marked(&cluster, &["img/1", "img/2", "img/3"], r#""c": failed"#);
        too_few.fails();
    }
}

#[test]
fn a_dead_writers_chunk_is_left_out_even_once_it_is_accepted() {
    let cluster = start(5, SOON);
    let _lost = straggle(&cluster, 4, "c");
    cluster.kill(4);
    let image = cluster.task(1, "image", IMAGE);
    cluster.wait_state(0, "cal/1/c", "failed");
    write(&cluster, 0, "a b");
    assert_eq!(image.succeeds(), "a b\n");
    assert_marked(&cluster, &["img/1"], r#""c": failed"#);
    cluster.shell(0, "rm cal/1/c").succeeds();

    cluster.task(0, "cal", "echo half > cal/1/c; sync cal/1/c; exit 1").fails();
    cluster.weir(&["accept", "cal/1/c"]).succeeds();
    assert_eq!(cluster.task(2, "image", IMAGE).succeeds(), "a b\n");
    cluster.task(2, "other", "cat cal/1/c > from-cut").succeeds();
    assert_marked(&cluster, &["cal/1/c", "from-cut"], "only the part that survived");
}

#[test]
fn the_leaders_death_neither_hastens_a_firing_nor_changes_it() {
    let cluster = start(5, "4s");
    let first = leader_of_scan(&cluster);
    let began = Instant::now();
    write(&cluster, (first + 1) % 5, "a b");
    cluster.kill(first);
    assert_eq!(cluster.task((first + 2) % 5, "image", IMAGE).succeeds(), "a b\n");
    assert!(began.elapsed() >= Duration::from_secs(4));
    cluster.restart();
    cluster.wait_healthy();

    let second = leader_of_scan(&cluster);
    cluster.kill(second);
    write(&cluster, (second + 1) % 5, "c d");
    assert_eq!(cluster.task((second + 2) % 5, "image", IMAGE).succeeds(), "a b\n");
    assert!(mark(&cluster, (second + 1) % 5, "img/1").unwrap().contains("2 of 4"));
}

#[test]
fn its_members_and_marks_outlast_a_restart_a_reset_and_renames() {
    let cluster = imaged();
    write(&cluster, 0, "c d");
    cluster.down();
    cluster.restart();
    cluster.wait_healthy();
    assert_marked(&cluster, &["img/1"], "2 of 4");
    cluster.weir(&["reset"]).succeeds();
    cluster.spawn_weir(&["expect", "cal/1", "--files", "2"]).fails_with("fired short");
    let renames = "mv cal/1 away && mv away cal/1 && mv cal/1/c cal/1/e && rm img/1";
    cluster.shell(0, renames).succeeds();
    assert_eq!(cluster.task(2, "image", IMAGE).succeeds(), "a b\n");
    assert_marked(&cluster, &["img/1"], "2 of 4");

    cluster.shell(0, "mv cal/1/a a").succeeds();
    cluster.task(1, "image", IMAGE).fails_with(crate::EIO);
    cluster.shell(0, "mv a cal/1/a").succeeds();
    assert_eq!(cluster.task(2, "image", IMAGE).succeeds(), "a b\n");

    // The way to a whole image.
    cluster.shell(0, "mkdir new && mv cal/1/* new && rmdir cal/1 && mv new cal/1").succeeds();
    assert_eq!(cluster.task(2, "image", IMAGE).succeeds(), "a b d e\n");
    assert_eq!(mark(&cluster, 0, "img/1"), None);
    assert_eq!(saved(&cluster, "img/1").unwrap(), "a\nb\nd\nc\n");
    assert_eq!(saved(&cluster, "img/1.weir-incomplete"), None);
}

#[test]
fn a_mark_follows_a_file_and_reaches_all_that_is_made_from_it() {
    let cluster = imaged();
    let mapped = "import mmap, os; f = os.open('mapped', os.O_RDWR | os.O_CREAT); os.ftruncate(f, 4); \
                  m = mmap.mmap(f, 4); os.close(f); m[:] = open('img/1', 'rb').read()";
    for line in [
        "cp img/1 copied; cp img/1 moving; cp img/1 appended",
        "ln img/1 linked",
        "mv moving img/moved",
        "echo more >> appended",
        &format!("python3 -c \"{mapped}\""),
        "cat cal/1/a > member",
        "echo whole > plain",
        "cat plain > unmarked",
    ] {
        cluster.task(2, "other", line).succeeds();
    }
    cluster.task(2, "other", "cat img/1 > accepted; sync accepted; exit 1").fails();
    cluster.weir(&["accept", "accepted"]).succeeds();
    let run = format!("{WEIR} run --node {} --step other --", cluster.name(1));
    cluster.shell(1, &format!("{run} cat img/1 > redirected")).succeeds();
    cluster.shell(1, &format!("{run} sh -c 'cd $WEIR_MOUNT; cat > piped' < img/1")).succeeds();
    let all =
        ["copied", "linked", "img/moved", "appended", "mapped", "accepted", "redirected", "piped"];
    assert_marked(&cluster, &all, "2 of 4");
    assert_marked(&cluster, &["member"], "2 of 4");
    assert_eq!(mark(&cluster, 0, "unmarked"), None);
    assert!(saved(&cluster, "img/moved.weir-incomplete").is_some());
}

#[test]
fn a_mark_that_comes_in_mid_stream_reaches_its_followers() {
    let cluster = start(3, SOON);
    let writer = "exec 3> flow/x; echo first >&3; cat cal/1/* >&3; read -r";
    let mut writer = cluster.task(0, "image", writer);
    let mut to_the_end = cluster.task(1, "follow", "tee whole < flow/x; read -r");
    let mut in_part =
        cluster.task(2, "follow", "exec < flow/x; dd bs=1 count=6; dd bs=1 count=2 of=part");
    to_the_end.send_line("");
    in_part.wait_for_output("first");
    write(&cluster, 0, "a b");
    in_part.succeeds();
    assert_marked(&cluster, &["part"], "2 of 4");
    writer.send_line("");
    writer.succeeds();
    to_the_end.succeeds();
    assert_marked(&cluster, &["flow/x", "whole"], "2 of 4");
}

#[test]
fn an_incomplete_output_frees_only_what_it_opened_and_keeps_its_note_when_freed() {
    let cluster = start(3, SOON);
    cluster.shell(0, "echo sky > raw/1; echo sky > raw/2").succeeds();
    write(&cluster, 0, "a b");
    cluster.task(1, "image", "cat cal/1/* raw/2 | tee img/1 img/2 spent/x").succeeds();
    cluster.task(1, "follow", "cat spent/x").succeeds();
    for path in ["raw/2", "spent/x"] {
        wait_until("freeing", || cluster.weir(&["ls", path]).stdout.contains("freed"));
    }
    wait_until("raw/1 to be judged", || {
        json(&cluster, "status")["problems"].to_string().contains("raw/1")
    });
    assert_eq!(cluster.shell(2, "cat raw/1").succeeds(), "sky\n");
    cluster.shell(0, "mv spent/x spent/y").succeeds();
    assert!(saved(&cluster, "spent/y.weir-incomplete").unwrap().contains("2 of 4"));
}

#[test]
fn an_incomplete_file_sets_a_whole_copy_aside() {
    let cluster = imaged();
    cluster.task(1, "image", "echo whole > img/2").succeeds();
    assert_eq!(saved(&cluster, "img/2").unwrap(), "whole\n");
    cluster.task(1, "image", "cat img/1 > img/2").succeeds();
    assert_eq!(saved(&cluster, "img/2").unwrap(), "a\nb\n");
    let aside = fs::read_dir(cluster.root().join("results/.weir-replaced/img/2")).unwrap();
    let aside = aside.map(|it| fs::read_to_string(it.unwrap().path()).unwrap());
    assert_eq!(Vec::from_iter(aside), ["whole\n"]);
}

#[test]
fn a_repeat_cannot_make_an_emptier_image_of_freed_members() {
    let cluster = imaged();
    write(&cluster, 0, "c");
    cluster.task(1, "image", "mkdir last; cat cal/1/a > last/1").succeeds();
    wait_until("freeing", || cluster.weir(&["ls", "cal/1/a"]).stdout.contains("freed"));
    cluster.weir(&["reset"]).succeeds();
    let repeat = cluster.task(2, "image", "ls cal/1 | xargs; cat cal/1/* > img/2 || true").wait();
    assert!(!repeat.status.success());
    assert_eq!(repeat.stdout, "a b\n");
    assert_eq!(cluster.shell(0, "cat cal/1/b cal/1/c").succeeds(), "b\nc\n");
}

#[test]
fn a_mark_reaches_an_empty_redirection_and_a_change_through_a_mapping() {
    let cluster = imaged();
    cluster.task(0, "other", "echo old > changed").succeeds();
    let change = "import mmap, os; f = os.open('changed', os.O_RDWR); m = mmap.mmap(f, 4); os.close(f); \
                  m[:] = open('img/1', 'rb').read()";
    cluster.task(2, "other", &format!("python3 -c \"{change}\"")).succeeds();
    let run = format!("{WEIR} run --node {} --step other --", cluster.name(1));
    cluster.shell(1, &format!("{run} sed -n /z/p img/1 > empty")).succeeds();
    assert_marked(&cluster, &["changed", "empty"], "2 of 4");
}

#[test]
fn workers_and_readers_that_wait_for_retries_go_on_without_a_failed_chunk() {
    let cluster = start(3, NEVER);
    write(&cluster, 0, "a b");
    cluster.task(0, "cal", "echo half > cal/1/c; exit 1").fails();
    let spawn = |arguments: &[&str], line: &str| {
        let mut command = cluster.weir_command(Some(1));
        command.args(arguments).args(["--step", "image", "--node", cluster.name(1), "--"]);
        command.args(["bash", "-ec", &format!("cd $WEIR_MOUNT; {line}")]);
        cluster.spawn(command)
    };
    let patient =
        spawn(&["run", "--wait-for-retries"], "cat cal/1/c || cat cal/1/d || ls cal/1 > img/2");
    wait_until("it to wait", || json(&cluster, "status")["waits"].to_string().contains("cal/1/c"));
    let worker = spawn(&["work", "--each", "cal/*"], IMAGE);
    cluster.weir(&["finish", "cal", "--failed"]).succeeds();
    patient.succeeds();
    assert_eq!(worker.wait().stdout, "a b\n");
    assert_marked(&cluster, &["img/1", "img/2"], r#""c": failed"#);
}

/// The straggler waits for the image, and the image for the straggler. Only the deadline ends that.
#[test]
fn a_wait_that_a_deadline_will_end_is_no_deadlock() {
    let cluster = start(3, "15s");
    write(&cluster, 0, "a b d");
    let image = cluster.task(1, "image", "exec 3> img/1; ls cal/1 | xargs; cat cal/1/* >&3");
    cluster.wait_state(0, "img/1", "growing");
    let straggler = cluster.task(0, "cal", "exec > cal/1/c; cat img/1");
    assert_eq!(image.succeeds(), "a b d\n");
    straggler.succeeds();
}

#[test]
fn a_mark_comes_through_any_descriptor_that_a_task_is_handed() {
    let cluster = imaged();
    let run = |line: &str| {
        let node = cluster.name(1);
        format!("{WEIR} run --node {node} --step other -- sh -c 'cd $WEIR_MOUNT; {line}'")
    };
    cluster.shell(1, &format!("{} 3< img/1", run("cat <&3 > third"))).succeeds();
    let wrapped = format!("{{ timeout 1h {}; true; }} < img/1", run("cat > wrapped"));
    cluster.shell(1, &wrapped).succeeds();
    cluster.shell(2, &format!("{} < img/1", run("cat > afar"))).fails_with("give --node");
    cluster.shell(1, &format!("{} 3< cal/1/a", run("cat <&3 > member"))).succeeds();
    cluster.task(1, "other", "echo whole > plain").succeeds();
    cluster.shell(1, &format!("{} 3< plain 4>> img/1", run("cat <&3 > whole"))).succeeds();
    assert_marked(&cluster, &["third", "wrapped", "member"], "2 of 4");
    assert_eq!(mark(&cluster, 1, "whole"), None);
}

#[test]
fn a_stream_is_marked_before_a_marked_task_adds_to_it() {
    let cluster = imaged();
    let run = format!("{WEIR} run --node {} --step other --", cluster.name(0));
    let copy = "dd if=img/1 bs=1 status=none";
    let reopened = "echo h > long/1; read -r a < img/1; echo $a >> long/1; read -r";
    let writers = [
        cluster.task(0, "other", reopened),
        cluster.shell(0, &format!("{run} sh -c 'cd $WEIR_MOUNT; {copy}; read -r _' > long/2")),
    ];
    for (nth, mut writer) in (1..).zip(writers) {
        cluster.task(1, "follow", &format!("head -c 4 long/{nth} > part{nth}")).succeeds();
        assert_marked(&cluster, &[&format!("part{nth}")], "2 of 4");
        writer.send_line("");
        writer.succeeds();
    }
}

#[test]
fn a_task_cannot_take_what_is_incomplete_from_one_mount_to_another() {
    let cluster = imaged();
    let other = cluster.mount(1).display();
    let lines = [
        format!("cat {other}/img/1 > from"),
        format!("cat img/1 > {other}/to"),
        format!("ls {other}/cal/1 > names"),
    ];
    for line in lines {
        cluster.task(0, "other", &line).fails_with("Operation not permitted");
    }
    for path in ["from", "names"] {
        cluster.wait_state(0, path, "failed");
    }
    cluster.task(1, "other", "test ! -e to").succeeds();
}

#[test]
fn a_mark_passes_through_links_that_another_task_has_staged() {
    let cluster = imaged();
    cluster.task(1, "image", "mkdir stage; ln -s $PWD/cal/1/* stage").succeeds();
    cluster.task(1, "other", "cat stage/* > img/2").succeeds();
    assert_eq!(saved(&cluster, "img/2").unwrap(), "a\nb\n");
    assert!(saved(&cluster, "img/2.weir-incomplete").is_some());
    cluster.task(1, "other", "cat < stage/a > img/3").succeeds();
    cluster.task(1, "image", "mkdir hard; ln cal/1/* hard").succeeds();
    cluster.task(2, "other", "cat hard/* > img/4").succeeds();
    assert_marked(&cluster, &["img/2", "img/3", "img/4"], "2 of 4");
}

#[test]
fn a_mark_is_as_fast_as_the_bytes_in_a_chain_of_streams() {
    assert_a_chain_marks_its_end(1);
}

#[test]
fn a_mark_is_as_fast_as_the_bytes_in_a_chain_of_streams_between_nodes() {
    assert_a_chain_marks_its_end(3);
}

/// Its tasks go round that many `nodes`.
fn assert_a_chain_marks_its_end(nodes: usize) {
    const LINKS: usize = 12;
    let cluster = imaged();
    let first = "exec 3> long/0; echo h >&3; read -r; cat img/1 >&3; read -r";
    let mut first = cluster.task(0, "other", first);
    let relay = |nth: usize| {
        cluster.task(nth % nodes, "follow", &format!("dd bs=1 < long/{} > long/{nth}", nth - 1))
    };
    let relays = Vec::from_iter((1..=LINKS).map(relay));
    let last = format!("exec < long/{LINKS} 3> flow/part; dd bs=1 count=2; dd bs=1 count=4 >&3");
    let mut last = cluster.task((LINKS + 1) % nodes, "follow", &last);
    last.wait_for_output("h");
    first.send_line("");
    last.succeeds();
    first.send_line("");
    relays.into_iter().chain([first]).for_each(|task| drop(task.succeeds()));
    assert_marked(&cluster, &[&format!("long/{LINKS}"), "flow/part"], "2 of 4");
}

#[test]
fn a_member_that_is_read_through_another_nodes_mount_is_refused_or_marks_its_reader() {
    let cluster = imaged();
    cluster.task(0, "stage", "ln -s $WEIR_MOUNT/cal/1/a staged").succeeds();
    let is_read = cluster.task(1, "other", "cat staged > made").wait().status.success();
    let is_unmarked = is_read && mark(&cluster, 1, "made").is_none();
    assert!(!is_unmarked);
}

#[test]
fn an_output_that_is_redirected_into_another_nodes_mount_is_refused_or_marked() {
    let cluster = imaged();
    let run = format!("{WEIR} run --node {} --step image --", cluster.name(1));
    let line = format!("{run} sh -c 'cat $WEIR_MOUNT/cal/1/*' > made");
    let is_made = cluster.shell(0, &line).wait().status.success();
    let is_unmarked = is_made && mark(&cluster, 0, "made").is_none();
    assert!(!is_unmarked);
}
