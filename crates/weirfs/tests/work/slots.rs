//! Full slots never hold up what could go on.

use super::*;

#[test]
fn a_directory_that_has_not_fired_holds_no_slot_and_gets_one_before_it_goes_on() {
    let cluster = start("");
    let line = r#"ls "$1"; note order begin $2; await go; note order end $2"#;
    let worker = worker(&cluster, 1, ("image", "cal/*"), 1, line);
    cluster.task(0, "cal", "mkdir -p cal/1; touch cal/1/a.vis").succeeds();
    await_notes(&cluster, "tries-1", 1);
    cluster.task(0, "cal", "mkdir cal/2; touch cal/2/{a,b}.vis").succeeds();
    await_notes(&cluster, "order", 1);
    cluster.task(0, "cal", "touch cal/1/b.vis").succeeds();
    cluster.weir(&["wait", "cal/1"]).succeeds();
    finish(&cluster, "cal");
    release(&cluster, "go");
    exits(worker, 0);
    assert_eq!(notes(&cluster, "order"), ["begin 2", "end 2", "begin 1", "end 1"]);
}

#[test]
fn an_older_retry_runs_though_every_slot_waits_for_a_newer_scan() {
    let cluster = start("");
    let first = calibrator(&cluster, 1, 1, "await never");
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "tries-1-a", 1);
    let second = calibrator(&cluster, 2, 1, COPY);
    let mut writer =
        cluster.task(0, "ingest", "mkdir raw/2 cal/2; exec > raw/2/a.vis; echo 2/a; read -r");
    await_notes(&cluster, "tries-2-a", 1);
    first.signal(weir_testkit::Signal::KILL);
    assert_eq!(cluster.task(0, "image", "cat cal/1/a.vis").succeeds(), "1/a\n");
    writer.send_line("");
    writer.succeeds();
    finish(&cluster, "ingest");
    exits(second, 0);
}
