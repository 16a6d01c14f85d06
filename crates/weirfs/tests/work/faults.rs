//! Workers and nodes that are killed, paused and cut off.

use weir_testkit::{Builder, Signal};

use super::*;

/// The first attempt of a match writes a wrong output, and stays until it is told to exit 0.
const WRONG_AT_FIRST: &str = r#"
    if [ $try = 1 ]; then echo wrong > cal/$2/$3.vis; note held; await go; else cat "$1" > cal/$2/$3.vis; fi
"#;

fn nodes(count: usize) -> Builder {
    Cluster::builder(WEIR, RULES).nodes(count).arg("--timeout=3s")
}

/// Strikes `victim`'s worker, which is the scout, in mid-attempt. A listing must get only the retries' outputs.
/// Gives that worker back once the night is over, whatever `mend` has let its attempts do meanwhile.
fn survives(
    cluster: &Cluster,
    victim: usize,
    strike: impl FnOnce(&Running),
    mend: impl FnOnce(),
) -> Running {
    let [other, reader] = [1, 2].map(|step| (victim + step) % cluster.node_count());
    let struck = calibrator(cluster, victim, 2, WRONG_AT_FIRST);
    ingest(cluster, other, "1/a 1/b");
    await_notes(cluster, "held", 2);
    let image = cluster.task(reader, "image", "cat $(ls -d cal/1/*)");
    await_waiter(cluster, "cal/1");
    let spare = calibrator(cluster, other, 2, WRONG_AT_FIRST);
    strike(&struck);
    assert_eq!(image.succeeds(), "1/a\n1/b\n");
    release(cluster, "go");
    mend();
    finish(cluster, "ingest");
    assert!(exits(spare, 0).contains("2 tasks succeeded"));
    assert_eq!(read(cluster, reader, "cal/1/[ab].vis"), "1/a\n1/b\n");
    struck
}

#[test]
fn a_worker_is_killed() {
    survives(&nodes(3).start(), 1, |worker| worker.signal(Signal::KILL), || ()).fails();
}

#[test]
fn a_worker_is_told_to_stop() {
    exits(survives(&nodes(3).start(), 1, |worker| worker.signal(Signal::TERM), || ()), 143);
}

#[test]
fn the_node_that_leads_the_root_group_is_killed() {
    let cluster = nodes(5).start();
    let leader =
        cluster.status().more["catalog"]["groups"][0]["nodes"][0].as_str().unwrap().to_owned();
    let leader = (0..5).find(|&node| cluster.name(node) == leader).unwrap();
    let worker = survives(&cluster, leader, |_| cluster.kill(leader), || ());
    assert!(exits(worker, 125).contains("has stopped"));
}

#[test]
fn a_node_is_paused_and_comes_back() {
    let cluster = nodes(4).start();
    exits(survives(&cluster, 3, |_| cluster.pause(3), || cluster.resume(3)), 0);
}

#[test]
fn a_node_is_cut_off_and_comes_back() {
    let cluster = nodes(4).separate_networks().start();
    let cut = |_: &Running| cluster.network().partition(&[3], &[0, 1, 2]);
    exits(survives(&cluster, 3, cut, || cluster.network().heal()), 0);
}

#[test]
fn a_paused_worker_loses_its_claims_and_they_use_up_no_attempt() {
    let cluster = start("steps.cal.attempts = 1");
    let paused = calibrator(&cluster, 0, 2, COPY);
    ingest(&cluster, 0, "1/a");
    cluster.weir(&["wait", "cal/1/a.vis"]).succeeds();
    paused.signal(Signal::STOP);
    ingest(&cluster, 0, "1/b");
    let spare = calibrator(&cluster, 1, 1, COPY);
    cluster.weir(&["wait", "cal/1"]).succeeds();
    paused.signal(Signal::CONT);
    finish(&cluster, "ingest");
    [paused, spare].into_iter().for_each(|worker| drop(exits(worker, 0)));
    assert_eq!(notes(&cluster, "tries-1-b"), ["1"]);
}

#[test]
fn successes_outlast_down_and_up() {
    let cluster = start("");
    let worker =
        calibrator(&cluster, 1, 1, &format!("{COPY}; [ $3 = a ] || {{ note held; await never; }}"));
    ingest(&cluster, 0, "1/a 1/b");
    await_notes(&cluster, "held", 1);
    cluster.down();
    exits(worker, 125);
    cluster.restart();
    finish(&cluster, "ingest");
    exits(calibrator(&cluster, 2, 1, COPY), 0);
    assert_eq!(
        [notes(&cluster, "tries-1-a"), notes(&cluster, "tries-1-b")],
        [&["1"][..], &["1", "2"]]
    );
    assert_eq!(read(&cluster, 0, "cal/1/[ab].vis"), "1/a\n1/b\n");
}

/// Strikes node 3 as soon as one of its attempt's outputs has committed, which is mostly before the last has.
fn is_struck_among_its_commits(strike: impl FnOnce(&Cluster)) {
    let cluster = nodes(4).start();
    let line = "for n in {1..600}; do echo $try > out/$((n % 8))/$n; done; note written";
    cluster.task(0, "prepare", "mkdir -p out/{0..7}").succeeds();
    let _struck = calibrator(&cluster, 3, 1, line);
    ingest(&cluster, 0, "1/a");
    await_notes(&cluster, "written", 1);
    cluster.shell(0, "read -r < out/1/1").succeeds();
    strike(&cluster);
    finish(&cluster, "ingest");
    exits(calibrator(&cluster, 1, 1, line), 0);
    assert_eq!(notes(&cluster, "tries-1-a"), ["3"]);
    assert_eq!(read(&cluster, 2, "out/*/*"), "1\n".repeat(600));
}

#[test]
fn a_node_that_dies_among_its_commits_leaves_all_of_them_and_no_second_success() {
    is_struck_among_its_commits(|cluster| cluster.kill(3));
}

#[test]
fn so_does_one_that_is_paused_until_it_is_lost() {
    is_struck_among_its_commits(|cluster| {
        cluster.pause(3);
        cluster.task(0, "check", "cat out/*/*").succeeds();
        cluster.resume(3);
    });
}

#[test]
fn so_does_a_cluster_that_goes_down_and_up() {
    is_struck_among_its_commits(|cluster| {
        cluster.down();
        cluster.restart();
    });
}

#[test]
fn a_busy_night_with_failing_tasks_loses_one_node_after_another() {
    let cluster =
        Cluster::builder(WEIR, &format!("steps.cal.attempts = 9\n{RULES}")).nodes(5).start();
    let line = r#"
        { cat "$1"; echo $try; } | tee side/$name > cal/$2/$3.vis
        [ $try != 1 ] || [ $(($2 % 3)) != 0 ]; note ended
    "#;
    cluster.task(0, "prepare", "mkdir side img").succeeds();
    let mut workers = Vec::from_iter((1..5).map(|node| calibrator(&cluster, node, 3, line)));
    let imager = worker(&cluster, 0, ("image", "cal/*"), 2, r#"cat "$1"/* > img/$2"#);
    for (victim, scans) in [(4, "{1..15}"), (3, "{16..30}"), (2, "{31..45}")] {
        let ended = notes(&cluster, "ended").len();
        let line = format!(
            "for c in {scans}/{{a,b}}; do mkdir -p {{raw,cal}}/${{c%/*}}; echo $c > raw/$c.vis; done"
        );
        let writer = cluster.task(0, "ingest", &line);
        await_notes(&cluster, "ended", ended + 8);
        cluster.kill(victim);
        exits(workers.pop().unwrap(), 125);
        writer.succeeds();
        cluster.restart();
        cluster.wait_healthy();
    }
    finish(&cluster, "ingest");
    assert!(exits(workers.remove(0), 0).contains("90 tasks succeeded"));
    exits(imager, 0);
    let check = r#"for s in {1..45}; do cat side/$s-{a,b} | cmp - img/$s; grep / img/$s; done"#;
    let wanted = String::from_iter((1..=45).map(|scan| format!("{scan}/a\n{scan}/b\n")));
    assert_eq!(cluster.task(1, "check", check).succeeds(), wanted);
}
