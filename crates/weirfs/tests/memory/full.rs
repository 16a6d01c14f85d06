//! Memory and spill are full, and only a later step can make room.

use std::time::Duration;

use weir_testkit::{poll, wait_until};

use super::*;

const SCANS: usize = 40;
const UNTIL_CAL: &str = r#"{ until = "cal/{1}/{2}" }"#;
const UNTIL_NIGHTS_CAL: &str = r#"{ until = "tonight/cal/{1}/{2}" }"#;

/// Three series of chunks. A scan is imaged when it is whole, which frees it.
fn night(raw_keep: &str) -> String {
    format!(
        r#"
        files = [
            {{ path = "raw/*/*", writer = "ingest", readers = ["calibrate"], commit = "close", keep = {raw_keep} }},
            {{ path = "cal/*/*", writer = "calibrate", readers = ["image"], commit = "close", keep = {{ until = "{{1}}.sum" }} }},
            {{ path = "*.sum", writer = "image", commit = "close" }},
        ]
        directories = [{{ path = "cal/*", writer = "calibrate", readers = ["image"], commit = {{ files = 3, matching = "*" }} }}]
        "#
    )
}

/// Series 0 of step `late` starts once the others have filled the cluster with later scans.
fn drains_after_late_start(pipeline: &str, late: &str) {
    drains_with_chunks_of(512 << 10, SCANS, pipeline, late);
}

fn drains_with_chunks_of(bytes: u64, scans: usize, pipeline: &str, late: &str) {
    let cluster = small(pipeline, "0").start();
    let each_scan = |action: &str| format!("for s in $(seq {scans}); do {action}; done");
    let start = |step, k: usize| match step {
        "ingest" => {
            let write = format!("mkdir -p raw/$s; head -c {bytes} /dev/zero > raw/$s/{k}");
            cluster.task(k, step, &each_scan(&write))
        }
        _ => {
            let copy = format!("exec < raw/$s/{k}; mkdir -p cal/$s; cat > cal/$s/{k}");
            let run = format!("$WEIR run --step calibrate --node n{} -- sh -ec \"{copy}\"", k + 1);
            cluster.shell(k, &each_scan(&run))
        }
    };
    // Without a directory rule, a listing would wait for the calibrators of later scans too.
    let list =
        if pipeline.contains("directories") { "ls cal/$s &> /dev/null || true;" } else { "" };
    let image = format!("{list} n=$(cat cal/$s/{{0,1,2}} | wc -c); echo $n > $s.sum");
    let mut tasks = vec![cluster.task(1, "image", &each_scan(&image))];
    let all = (0..3).flat_map(|k| [("ingest", k), ("calibrate", k)]);
    tasks.extend(all.filter(|&it| it != (late, 0)).map(|(step, k)| start(step, k)));
    wait_until_full(&cluster);
    tasks.push(start(late, 0));
    tasks.into_iter().for_each(|task| drop(task.succeeds()));
    assert_eq!(cluster.shell(0, "cat *.sum").succeeds(), format!("{}\n", 3 * bytes).repeat(scans));
}

#[test]
fn a_late_calibrator_gets_room_for_the_oldest_scan() {
    drains_after_late_start(&night(UNTIL_CAL), "calibrate");
}

#[test]
fn a_late_input_of_the_oldest_scan_gets_room() {
    drains_after_late_start(&night(UNTIL_CAL), "ingest");
}

#[test]
fn later_scans_leave_room_for_one_that_takes_half_of_the_cluster() {
    drains_with_chunks_of(4 * MIB, 8, &night(UNTIL_CAL), "ingest");
}

#[test]
fn later_scans_leave_room_for_one_that_takes_most_of_the_cluster() {
    let cluster = small(&night(UNTIL_CAL), "0").start();
    let begin = "mkdir -p cal/1; for k in 1 2; do head -c 5M /dev/zero > cal/1/$k; done";
    cluster.task(0, "calibrate", begin).succeeds();
    let _later = cluster.task(0, "calibrate", "mkdir cal/2; head -c 30M /dev/zero > cal/2/0");
    wait_until_full(&cluster);
    // Its step's share is 18 MiB.
    let kept_bytes = cluster.status().nodes[0].more["kept_memory_bytes"].as_u64().unwrap();
    assert!(kept_bytes < 16 * MIB, "{kept_bytes}");
    cluster.task(0, "calibrate", "head -c 5M /dev/zero > cal/1/0").succeeds();
    assert_eq!(cluster.task(1, "image", "cat cal/1/* | wc -c").succeeds(), "15728640\n");
}

#[test]
fn a_scan_that_lacks_one_chunk_holds_no_later_one_back() {
    let cluster = small(&night(UNTIL_CAL).replace("files = 3", "files = 12"), "0").start();
    // With its copies, a scan's raw files come to 70% of the cluster.
    let scan = |scan: u32, chunks: u32| {
        for k in 0..chunks {
            let (node, raw) = (k as usize % 3, format!("raw/{scan}/{k}"));
            let write = format!("mkdir -p raw/{scan}; head -c 2500K /dev/zero > {raw}");
            // It is well below the 30 s after which a scan is given up.
            cluster.task(node, "ingest", &write).wait_within(Duration::from_secs(15)).succeeds();
            if k % 4 == 3 || k + 1 == chunks {
                let each = format!("for k in $(seq {} {k})", k / 4 * 4);
                let copy = format!("tail -c 400K < raw/{scan}/$k > cal/{scan}/$k");
                let all = format!("mkdir -p cal/{scan}; {each}; do {copy}; done");
                cluster
                    .task(node, "calibrate", &all)
                    .wait_within(Duration::from_secs(15))
                    .succeeds();
            }
        }
    };
    scan(1, 11);
    scan(2, 12);
    assert_eq!(cluster.task(1, "image", "cat cal/2/* | wc -c").succeeds(), "4915200\n");
}

#[test]
fn the_last_member_gets_the_last_steps_room_if_only_its_own_input_could_be_freed() {
    let cluster = small(&night(UNTIL_CAL), "0").start();
    cluster.task(0, "ingest", "mkdir -p raw/1; head -c 4M /dev/zero > raw/1/0").succeeds();
    cluster.task(0, "calibrate", "mkdir -p cal/1; echo > cal/1/1; echo > cal/1/2").succeeds();
    // It has no name, so it cannot move, as in a cluster whose other nodes are full. Members may fill 23 MiB.
    let mut filler =
        cluster.task(0, "image", "exec 3> $$; rm $$; head -c 16M /dev/zero >&3; echo full; read");
    filler.wait_for_output("full");
    cluster.task(0, "calibrate", "cat raw/1/0 > cal/1/0").succeeds();
}

#[test]
fn files_that_fill_their_node_together_are_finished_in_turn() {
    let cluster = small(&night(UNTIL_CAL), "0").nodes(8).start();
    cluster.task(1, "calibrate", "mkdir -p cal/1; echo > cal/1/log").succeeds();
    // None is whole before all have stalled.
    let write = "mkdir -p raw/1; for k in 0 1 2; do exec {fd}> raw/1/$k
        head -c 6M /dev/zero >&$fd; fds+=($fd); done
        for fd in ${fds[@]}; do (for o in ${fds[@]}; do [ $o = $fd ] || exec {o}>&-; done
            head -c 3M /dev/zero >&$fd) & done
        for fd in ${fds[@]}; do exec {fd}>&-; done; wait";
    cluster.task(0, "ingest", write).succeeds();
    assert_eq!(cluster.shell(2, "cat raw/1/* | wc -c").succeeds(), format!("{}\n", 27 * MIB));
}

#[test]
fn so_does_one_whose_keep_rule_does_not_name_its_scan() {
    drains_after_late_start(&night(r#""until-read""#), "ingest");
}

#[test]
fn a_scan_that_one_commit_frees_needs_no_directory_rule() {
    drains_after_late_start(night(UNTIL_CAL).split("directories").next().unwrap(), "calibrate");
}

/// Scan 1 lacks one chunk, and scan 2 has taken all the room that calibrators have on its node.
fn last_chunk_gets_room(prepare: &str, calibrate: &str) {
    let cluster = small(&night(UNTIL_CAL), "0").start();
    cluster.shell(0, prepare).succeeds();
    cluster.task(0, "ingest", "mkdir -p raw/1; head -c 1M /dev/zero > raw/1/0").succeeds();
    cluster.task(0, "calibrate", "mkdir -p cal/1; echo > cal/1/1; echo > cal/1/2").succeeds();
    let _later = cluster.task(0, "calibrate", "mkdir -p cal/2; head -c 30M /dev/zero > cal/2/0");
    wait_until_full(&cluster);
    cluster.task(0, "calibrate", calibrate).succeeds();
    assert_eq!(cluster.task(1, "image", "cat cal/1/* | wc -c").succeeds(), "1048578\n");
}

#[test]
fn the_oldest_scans_writer_gets_room_for_its_log() {
    last_chunk_gets_room("true", "head -c 1M /dev/zero > log; cat raw/1/0 > cal/1/0");
}

#[test]
fn the_oldest_scans_writer_gets_room_for_a_file_that_it_will_rename() {
    last_chunk_gets_room("true", "cat raw/1/0 > tmp; mv tmp cal/1/0");
}

#[test]
fn directories_that_were_made_in_advance_count_by_their_first_files() {
    last_chunk_gets_room("mkdir -p cal/{3,2,1}", "cat raw/1/0 > cal/1/0");
}

#[test]
fn a_scan_is_as_old_as_its_first_input() {
    let cluster = small(&night(UNTIL_CAL), "0").start();
    cluster.task(0, "ingest", "for s in 1 2; do mkdir -p raw/$s; echo > raw/$s/1; done").succeeds();
    cluster
        .task(0, "calibrate", "for s in 2 1; do mkdir -p cal/$s; cp raw/$s/1 cal/$s; done")
        .succeeds();
    let _later = cluster.task(0, "ingest", "mkdir raw/3; head -c 30M /dev/zero > raw/3/0");
    wait_until_full(&cluster);
    cluster.task(0, "ingest", "head -c 1M /dev/zero > raw/1/0").succeeds();
}

#[test]
fn of_scans_with_folders_of_their_own_only_one_is_the_oldest() {
    let rules = night(UNTIL_CAL).replace("cal/*", "*/cal").replace("cal/{1}", "{1}/cal");
    let cluster = small(&rules, "0").start();
    cluster.task(0, "calibrate", "mkdir -p 1/cal; echo > 1/cal/1").succeeds();
    let _later = cluster.task(0, "calibrate", "mkdir -p 2/cal; head -c 30M /dev/zero > 2/cal/0");
    wait_until_full(&cluster);
    // Each stall hands out the shares, so the later scan has had its turn before the second write.
    for chunk in [0, 2] {
        cluster.task(0, "calibrate", &format!("head -c 1M /dev/zero > 1/cal/{chunk}")).succeeds();
    }
}

#[test]
fn an_earlier_nights_unfinished_scan_does_not_keep_the_room() {
    let rules = night(UNTIL_NIGHTS_CAL).replace("cal/*", "*/cal/*");
    let cluster = small(&rules, "0").start();
    let begin = "for n in mon tue; do mkdir -p $n/cal/1; echo > $n/cal/1/1; done";
    cluster.task(0, "calibrate", begin).succeeds();
    let _later =
        cluster.task(0, "calibrate", "mkdir tue/cal/2; head -c 30M /dev/zero > tue/cal/2/0");
    wait_until_full(&cluster);
    cluster.task(0, "calibrate", "head -c 1M /dev/zero > tue/cal/1/0").succeeds();
}

#[test]
fn a_file_that_is_put_in_place_by_a_link_waits_for_no_slow_reader() {
    let cluster = small(&until_read("close"), "0").start();
    let write = "head -c 22M /dev/zero > raw1
        for n in 2 3 4; do head -c 1M /dev/zero > tmp; ln tmp raw$n; rm tmp; done";
    let writer = cluster.task(0, "ingest", write);
    wait_until_full(&cluster);
    assert_is_not_refused(&writer);
    cluster.task(1, "sum", "cksum raw1").succeeds();
    writer.succeeds();
}

fn until_read(commit: &str) -> String {
    format!(
        r#"steps.sum.sink = true
            files = [{{ path = "raw*", writer = "ingest", readers = ["sum"], commit = "{commit}", keep = "until-read" }}]"#
    )
}

#[test]
fn a_task_whose_uncommitted_files_fill_its_node_is_refused() {
    let cluster = small(&until_read("exit"), "0").start();
    let reader = cluster.task(1, "sum", "cksum raw1");
    let writer =
        cluster.task(0, "ingest", "for n in {1..20}; do head -c 4M /dev/zero > raw$n; done");
    writer.fails_with("No space left on device");
    reader.fails_with("Input/output error");
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("got ENOSPC") && status.contains("commit = \"close\""), "{status}");
}

#[test]
fn tasks_that_fill_each_others_nodes_with_second_copies_are_refused() {
    let cluster = small(&until_read("exit"), "0").start();
    // Each would fit alone. None may end before all have written a third.
    let write = |node| {
        format!(
            "head -c 7M /dev/zero > raw{node}; sync raw{node}; echo ok; read; head -c 14M /dev/zero >> raw{node}"
        )
    };
    let mut writers = [0, 1, 2].map(|node| cluster.task(node, "ingest", &write(node)));
    writers.iter_mut().for_each(|writer| drop(writer.wait_for_output("ok")));
    writers.iter_mut().for_each(|writer| writer.send_line(""));
    wait_until("a refusal", || writers.iter().any(|it| it.stderr().contains("No space left")));
}

#[test]
fn a_writer_whose_reader_frees_nothing_before_its_end_is_refused() {
    let cluster = small(&until_read("close"), "0").start();
    let reader = cluster.task(1, "sum", "for n in {1..20}; do cksum raw$n; done");
    let writer =
        cluster.task(0, "ingest", "for n in {1..20}; do head -c 4M /dev/zero > raw$n; done");
    writer.fails_with("No space left on device");
    reader.fails_with("Input/output error");
}

#[test]
fn a_writer_waits_for_a_reader_that_has_not_started() {
    let cluster = small(&until_read("close"), "0").start();
    let writer =
        cluster.task(0, "ingest", "for n in {1..9}; do head -c 4M /dev/zero > raw$n; done");
    let last = cluster.task(2, "sum", "cksum raw7");
    wait_until_full(&cluster);
    assert_is_not_refused(&writer);
    (1..=6).for_each(|n| drop(cluster.task(1, "sum", &format!("cksum raw{n}")).succeeds()));
    [writer, last].into_iter().for_each(|task| drop(task.succeeds()));
}

/// Longer than a node waits where nothing else could make room.
fn assert_is_not_refused(writer: &Running) {
    let error = poll(Duration::from_secs(14), || Some(writer.stderr()).filter(|it| !it.is_empty()));
    assert_eq!(error, None);
}

#[test]
fn a_file_that_nearly_fills_its_node_waits_for_the_slow_reader_of_the_last() {
    let cluster = small(&until_read("close"), "0").start();
    let write = "head -c 3M /dev/zero > raw1; head -c 22M /dev/zero > raw2";
    let writer = cluster.task(0, "ingest", write);
    wait_until_full(&cluster);
    assert_is_not_refused(&writer);
    cluster.task(1, "sum", "cksum raw1").succeeds();
    writer.succeeds();
}

#[test]
fn a_directory_that_fits_waits_for_a_later_steps_files_to_go() {
    let cluster = small(&night(r#""until-read""#), "0").start();
    cluster.task(0, "image", "head -c 19M /dev/zero > 0.sum").succeeds();
    let write = "mkdir -p cal/1; head -c 6M /dev/zero > cal/1/0";
    let writer = cluster.task(0, "calibrate", write);
    wait_until_full(&cluster);
    assert_is_not_refused(&writer);
    cluster.shell(1, "rm 0.sum").succeeds();
    writer.succeeds();
}

#[test]
fn a_directory_that_can_never_fit_is_refused() {
    let cluster = small(&night(r#""until-read""#), "0").start();
    let write = "mkdir -p cal/1; for k in 0 1 2; do head -c 10M /dev/zero > cal/1/$k; done";
    cluster.task(0, "calibrate", write).fails_with("No space left on device");
    let status = cluster.weir(&["status"]).stdout;
    assert!(status.contains("read only when complete"), "{status}");
}

#[test]
fn status_names_a_directory_whose_first_members_show_that_it_cannot_fit() {
    let cluster = small(&night(r#""until-read""#).replace("files = 3", "files = 30"), "0").start();
    let write = "mkdir -p cal/1; for k in {1..8}; do head -c 2M /dev/zero > cal/1/$k; done";
    cluster.task(0, "calibrate", write).succeeds();
    let told = "cal/1 is read only when complete, and will take about 120 MiB";
    wait_until("the problem", || cluster.weir(&["status"]).stdout.contains(told));
}

#[test]
fn a_stalled_append_to_a_shared_log_lets_the_step_that_makes_room_through() {
    let cluster = small(&until_read("close"), "0").memory("64MiB").start();
    let write = "head -c 44M /dev/zero > raw; head -c 12M /dev/zero >> log";
    let ingest = cluster.task(0, "ingest", write);
    wait_until_full(&cluster);
    cluster.task(0, "sum", "cat raw > /dev/null; echo done >> log").succeeds();
    ingest.succeeds();
    assert_eq!(cluster.shell(1, "cat log | wc -c").succeeds(), format!("{}\n", (12 << 20) + 5));
}

#[test]
fn repair_spares_a_node_that_is_filling_up() {
    let cluster = small("", "0").nodes(5).start();
    // It has no name, and so takes room on this node alone: 21 MiB of the 26 that writers may have.
    let mut filler =
        cluster.shell(0, "exec 3> $$; rm $$; head -c 21M /dev/zero >&3; echo full; read");
    filler.wait_for_output("full");
    cluster.task(1, "write", "for n in {1..40}; do head -c 256K /dev/zero > $n; done").succeeds();
    let kept_bytes = || cluster.status().nodes[0].more["kept_memory_bytes"].as_u64().unwrap();
    let before = kept_bytes();
    cluster.kill(1);
    cluster.wait_status("the loss", |status| status.nodes[1].state != "up");
    cluster.wait_status("repair", |status| status.files.under_replicated == 0);
    assert!(kept_bytes() < before + (1 << 20), "from {before} to {}", kept_bytes());
}

#[test]
fn a_node_that_repair_had_to_fill_gets_room_once_others_are_back() {
    const MOVED_WITHIN: Duration = Duration::from_secs(5);
    let cluster = small("", "0").nodes(4).start();
    let write = |node| format!("for n in {{1..8}}; do head -c 1M /dev/zero > {node}-$n; done");
    (1..4).for_each(|node| drop(cluster.task(node, "write", &write(node)).succeeds()));
    cluster.kill(3);
    cluster.wait_status("the loss", |status| status.nodes[3].state != "up");
    cluster.wait_status("repair", |status| status.files.under_replicated == 0);
    cluster.kill(2);
    cluster.wait_status("a copy of everything", |status| {
        status.nodes[0].more["kept_memory_bytes"].as_u64() >= Some(24 << 20)
    });
    cluster.weir(&["up"]).succeeds();
    // No copy would go this soon as a mere spare: that takes two timeouts.
    cluster.task(0, "write", "head -c 4M /dev/zero > new").wait_within(MOVED_WITHIN).succeeds();
    cluster.wait_healthy();
    // Each file still has two copies.
    cluster.kill(1);
    let read = cluster.shell(0, "cat [1-3]-* | cmp - <(head -c 24M /dev/zero) && echo whole");
    assert_eq!(read.succeeds(), "whole\n");
}

#[test]
fn a_later_steps_copies_leave_a_readers_node_room_for_its_own_writers() {
    let rules = r#"files = [
        { path = "raw*", writer = "ingest", readers = ["calibrate"] },
        { path = "cal*", writer = "calibrate", readers = ["image"], commit = "close", stream = true },
        { path = "image*", writer = "image" },
    ]"#;
    let cluster = small(rules, "0").nodes(6).start();
    for n in 0..40 {
        let mut reader = cluster.task(0, "image", &format!("exec < cal{n}; echo open; cksum"));
        let write = format!("exec 3> cal{n}; read; head -c 512K /dev/zero >&3");
        let mut writer = cluster.task(2 + n % 3, "calibrate", &write);
        reader.wait_for_output("open");
        writer.send_line("");
        [writer, reader].into_iter().for_each(|task| drop(task.succeeds()));
    }
    cluster.task(0, "ingest", "head -c 1M /dev/zero > raw").succeeds();
}

#[test]
fn only_one_scan_is_the_oldest_though_each_has_several_directories() {
    let rules = night(UNTIL_NIGHTS_CAL).replace("cal/*", "*/cal/*");
    let cluster = small(&rules, "0").start();
    cluster.task(0, "calibrate", "mkdir -p 1/cal/{a,b}; echo > 1/cal/a/1").succeeds();
    let later = "mkdir -p 2/cal/{a,b}; head -c 30M /dev/zero > 2/cal/a/0";
    let _later = cluster.task(0, "calibrate", later);
    wait_until_full(&cluster);
    // The later scan has its turn at the shares within a second of its stall.
    std::thread::sleep(Duration::from_secs(3));
    let write = "for chunk in 0 2; do head -c 1M /dev/zero > 1/cal/a/$chunk; done";
    let mut late = cluster.task(0, "calibrate", write);
    let has_ended_well = || late.try_wait().is_some_and(|end| end.status.success());
    weir_testkit::known_hang("wrong-scan-gets-the-oldests-share", has_ended_well);
}

#[test]
fn a_node_that_is_full_of_its_own_files_goes_on_while_others_have_room() {
    let cluster = start(small(&until_read("close"), "0").nodes(6));
    task(&cluster, 0, "ingest", "for n in {1..40}; do bytes $n 1M > raw$n; done").succeeds();
    // Each file still has two copies.
    cluster.kill(1);
    shell(&cluster, 2, "for n in {1..40}; do check raw$n $n 1M; done").succeeds();
}
