//! Memory and spill are both full.

use std::time::Duration;

use weir_testkit::{Signal, poll};

use super::*;

/// Waits until `count` or more writers have been stalled for a second with nothing moving.
pub fn wait_until_full(cluster: &Cluster, count: u64) {
    weir_testkit::wait_until("writers to stall for good", || {
        let look = || {
            let status = cluster.status();
            (
                total(&status, "stalled_writers"),
                total(&status, "spill_bytes"),
                status.files.committed,
            )
        };
        let first = look();
        first.0 >= count
            && poll(Duration::from_secs(1), || (look() != first).then_some(())).is_none()
    });
}

#[test]
fn a_stalled_writer_is_explained_and_can_be_interrupted_and_resumes() {
    let step = "[steps.ingest]\nhandles_errors = true\ninterrupts = ['USR1']";
    let cluster = start(small(step, "16MiB"));
    shell(&cluster, 0, "bytes 1 30M > old").succeeds();
    let script = r#"
import os, signal
noise = open(os.environ["SCRATCH"] + "/noise", "rb").read(24 << 20)
signal.signal(signal.SIGUSR1, lambda *_: print("interrupted", flush=True))
print(os.getpid(), "started", flush=True)
with open("new", "wb") as file:
    for at in range(0, len(noise), 1 << 20):
        file.write(noise[at : at + (1 << 20)])
"#;
    std::fs::write(cluster.scratch().join("write.py"), script).unwrap();
    let mut writer = cluster.task(0, "ingest", "exec python3 $SCRATCH/write.py");
    let pid = writer.wait_for_output("started").split(' ').next().unwrap().parse().unwrap();
    wait_until_full(&cluster, 1);
    let victim = shell(&cluster, 0, "exec dd if=/dev/zero of=doomed bs=1M count=9");
    wait_until_full(&cluster, 2);

    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("stalled") && status.contains("No rule frees any file"), "{status}");
    let why = cluster.weir(&["why", "new"]).stdout;
    assert!(why.contains("ingest") && why.contains("memory and spill are full"), "{why}");

    victim.signal(Signal::TERM);
    victim.fails();
    cluster.wait_state(1, "doomed", "failed");
    weir_testkit::signal(pid, Signal::USR1);
    writer.wait_for_output("interrupted");
    (0..3).for_each(|node| drop(shell(&cluster, node, "check old 1 30M").succeeds()));

    cluster.shell(2, "rm old").succeeds();
    writer.succeeds();
    shell(&cluster, 1, "check new 0 24M").succeeds();
}

const NIGHT: &str = r#"
    [[files]]
    path = "*.raw"
    writer = "ingest"
    readers = ["calibrate"]
    commit= "close"
    stream = true
    keep = { until = "{1}.cal" }

    [[files]]
    path = "*.cal"
    writer = "calibrate"
    readers = ["image"]
    commit= "close"
    stream = true
    keep = { until = "{1}.sum" }

    [[files]]
    path = "*.sum"
    writer = "image"
    commit= "close"
"#;

/// One task on each of nodes 0 to 2, which between them do `action` for 90 files.
fn step(cluster: &Cluster, name: &str, shift: usize, action: &str) -> Vec<Running> {
    let line = |node| format!("for n in $(seq {node} 3 89); do {action}; done");
    (0..3).map(|node| task(cluster, (node + shift) % 3, name, &line(node))).collect()
}

/// Ingest fills every node before any reader starts. The later steps must write to free anything.
fn fill_then_drain(cluster: &Cluster, when_full: impl FnOnce()) {
    let ingest = step(cluster, "ingest", 0, "bytes $n 6M > $n.raw");
    wait_until_full(cluster, 3);
    when_full();
    let calibrate = step(cluster, "calibrate", 1, "cat $n.raw > $n.cal");
    wait_until_full(cluster, 3);
    let image = step(cluster, "image", 2, "check $n.cal $n 6M; echo $n > $n.sum");
    [ingest, calibrate, image].into_iter().flatten().for_each(|task| drop(task.succeeds()));
    assert_eq!(cluster.shell(0, "cat *.sum | sort -u | wc -l").succeeds(), "90\n");
    cluster.wait_status("the cluster to empty", |status| {
        status.files.under_replicated == 0 && total(status, "spill_bytes") < MIB
    });
    assert_within_cap(cluster, 0..3);
}

#[test]
fn a_full_cluster_drains() {
    fill_then_drain(&start(small(NIGHT, "48MiB")), || ());
}

#[test]
fn a_full_cluster_drains_after_losing_a_node() {
    let cluster = start(small(NIGHT, "48MiB").nodes(4));
    fill_then_drain(&cluster, || {
        assert!(bytes_on_disk(&cluster, 3) > 0, "the node to be killed holds nothing");
        cluster.kill(3);
    });
}

#[test]
fn a_full_cluster_with_no_spill_drains() {
    fill_then_drain(&start(small(NIGHT, "0").memory("64MiB")), || ());
}

#[test]
fn a_file_that_can_never_fit_is_said_to_be_stuck() {
    let cluster = start(small(NIGHT, "0"));
    let _writer = task(&cluster, 0, "ingest", "bytes 1 100M > 1.raw");
    wait_until_full(&cluster, 1);
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("no rule can free it"), "{status}");
}

#[test]
fn a_full_cluster_drains_though_no_rule_names_the_last_steps_results() {
    let rules = r#"steps.sum.sink = true
        files = [
        { path = "*.raw", writer = "ingest", readers = ["sum"], commit = "close", keep = "until-read" },
    ]"#;
    let cluster = start(small(rules, "16MiB"));
    let ingest = task(&cluster, 0, "ingest", "for n in $(seq 30); do bytes $n 2M > $n.raw; done");
    wait_until_full(&cluster, 1);
    for n in 1..=30 {
        task(&cluster, 0, "sum", &format!("check {n}.raw {n} 2M; echo {n} > {n}.sum")).succeeds();
    }
    ingest.succeeds();
    assert_eq!(cluster.shell(1, "cat *.sum | sort -u | wc -l").succeeds(), "30\n");
}

#[test]
fn a_full_readers_node_stops_no_writer_while_others_have_room() {
    let rules = r#"files = [
        { path = "*.raw", writer = "ingest", readers = ["sum"], commit = "close", stream = true },
    ]"#;
    let cluster = start(small(rules, "32MiB").nodes(6));
    let each = |node, action| format!("for n in $(seq {node} 2 79); do {action}; done");
    let readers = [0, 1].map(|it| task(&cluster, 2, "sum", &each(it, "check $n.raw $n 1M")));
    let writers = [0, 1].map(|it| task(&cluster, it, "ingest", &each(it, "bytes $n 1M > $n.raw")));
    writers.into_iter().chain(readers).for_each(|task| drop(task.succeeds()));
}

#[test]
fn a_writer_that_has_filled_its_own_node_is_told_where_there_is_room() {
    let cluster = start(small("", "16MiB").nodes(6));
    let _writer = shell(&cluster, 0, "bytes 1 99M > large");
    wait_until_full(&cluster, 1);
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("stays on its writer's node; writers on n2"), "{status}");
}

#[test]
fn a_commit_and_a_repair_that_find_no_room_are_explained() {
    let cluster = start(small("", "0").nodes(4));
    // Each of these has no name, and so takes room on its writer's node alone.
    let fill = "exec 3> $$; rm $$; head -c 24M /dev/zero >&3; echo full; read";
    let mut fillers = [2, 3].map(|node| shell(&cluster, node, fill));
    fillers.iter_mut().for_each(|filler| drop(filler.wait_for_output("full")));
    task(&cluster, 0, "any", "bytes 1 8M > first").succeeds();
    cluster.kill(1);
    let says = |words: &str| {
        weir_testkit::wait_until(words, || cluster.weir(&["status"]).stdout.contains(words));
    };
    says("no room to replace lost copies");
    let writer = task(&cluster, 0, "any", "bytes 2 6M > second");
    says("n1: closed files cannot commit until another node has room");
    fillers.iter_mut().for_each(|filler| filler.send_line(""));
    writer.succeeds();
    cluster.wait_status("repair", |status| status.files.more["short_of_copies"] == 0);
}

#[test]
fn a_last_step_whose_results_do_not_fit_is_named() {
    let rules = r#"steps.sum.sink = true
        files = [
        { path = "*.raw", writer = "ingest", readers = ["sum"], commit = "close", keep = "until-read" },
    ]"#;
    let cluster = start(small(rules, "16MiB"));
    let _ingest = task(&cluster, 0, "ingest", "for n in $(seq 30); do bytes $n 2M > $n.raw; done");
    wait_until_full(&cluster, 1);
    let _sum = task(&cluster, 0, "sum", "cat {1..9}.raw > all");
    wait_until_full(&cluster, 2);
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("Step sum is stalled too"), "{status}");
}

#[test]
fn a_writer_that_no_other_node_answers_is_not_said_to_lack_room() {
    let cluster = start(small("", "1GiB").arg("--timeout").arg("60s"));
    let code = "f = os.open('a', os.O_WRONLY | os.O_CREAT); os.write(f, b'x'); print('written'); input(); os.fsync(f)";
    let mut writer = shell(&cluster, 0, &format!("python3 -uc \"import os; {code}\""));
    writer.wait_for_output("written");
    [1, 2].into_iter().for_each(|node| cluster.pause(node));
    writer.send_line("");
    weir_testkit::wait_until("the cause", || {
        cluster.weir(&["status"]).stdout.contains("n1: writers are stalled for a second copy: n")
    });
    [1, 2].into_iter().for_each(|node| cluster.resume(node));
    writer.succeeds();
}
