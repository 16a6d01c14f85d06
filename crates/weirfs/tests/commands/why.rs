use weir_testkit::{Cluster, PATIENCE, poll};

use crate::*;

/// Waits until the explanation has all of `phrases`, and returns it.
#[track_caller]
pub fn why(cluster: &Cluster, path: &str, phrases: &[&str]) -> String {
    let ask = || cluster.weir(&["why", path]).succeeds();
    let said = poll(PATIENCE, || {
        Some(ask()).filter(|said| phrases.iter().all(|phrase| said.contains(phrase)))
    });
    let said = said.unwrap_or_else(ask);
    assert_says(&said, phrases);
    said
}

#[test]
fn a_wait_is_followed_through_the_steps_to_one_that_never_started() {
    let cluster = night();
    cluster.shell(0, "mkdir -p cal/1 raw/1").succeeds();
    let _image = cluster.task(0, "image", "ls cal/1");
    let _calibrate = cluster.task(1, "calibrate", "exec > cal/1/a.vis; cat raw/1/a.vis");
    let chain = [
        "lacks 3 of 3 files",
        "image (pid",
        "cal/1/a.vis is growing on n2",
        "raw/1/a.vis does not exist",
    ];
    let said = why(&cluster, "cal/1", &chain);
    assert_says(
        &said,
        &[
            "no task of step ingest has started",
            "To move on:\n  start ingest: weir run --step ingest",
        ],
    );
}

#[test]
fn a_lost_node_is_named_with_the_commands_that_move_on() {
    let cluster = Cluster::builder(WEIR, NIGHT).nodes(4).start();
    cluster
        .task(0, "calibrate", "mkdir -p cal/1; echo > cal/1/a.vis; echo > cal/1/b.vis")
        .succeeds();
    let _lost = cluster.task(3, "calibrate", "echo > cal/1/c.vis; read -r");
    cluster.wait_state(0, "cal/1/c.vis", "growing");
    cluster.kill(3);
    let said = why(
        &cluster,
        "cal/1",
        &["lacks 1 of 3 files", "c.vis failed at 20", "n4", "weir expect cal/1 --files 2"],
    );
    cluster.task(1, "image", "cat cal/1/c.vis").fails();
    why(&cluster, "cal/1/c.vis", &["on n2, image (pid", "got EIO"]);

    let advice = said.lines().find_map(|line| line.split_once(": weir expect")).unwrap().1;
    cluster.shell(0, &format!(r#"rm cal/1/c.vis; cd /; "$WEIR" expect {advice}"#)).succeeds();
    why(&cluster, "cal/1", &["has fired, with 2 files"]);
}

#[test]
fn a_stall_that_nothing_will_end_is_called_that() {
    let cluster = Cluster::builder(WEIR, "").memory("32MiB").spill("0").start();
    let _writer = cluster.task(0, "fill", "cat /dev/zero > big");
    why(&cluster, "big", &["fill (pid", "No rule frees any file"]);
    assert_says(&cluster.weir(&["status"]).succeeds(), &["writers are stalled", "fill (pid"]);
}

#[test]
fn files_at_rest_say_what_keeps_them() {
    let rules = "[steps.b]\nsink = true\n[steps.a]\nsink = true\n[[files]]\npath = '*.in'\nwriter = 'w'\nreaders = ['a', 'b']\nkeep = 'until-read'";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "echo abc > x.in").succeeds();
    cluster.task(1, "a", "cat x.in").succeeds();
    why(&cluster, "x.in", &["committed: 4 bytes", "until a task of b has read it"]);
    cluster.task(1, "b", "cat x.in").succeeds();
    why(&cluster, "x.in", &["freed by its keep rule"]);
    why(&cluster, "other", &["no rule matches it"]);
}

#[test]
fn only_the_waits_of_a_paths_own_task_or_scan_are_followed() {
    let rules = r#"
        files = [
            { path = "cal/*/*", writer = "calibrate", readers = ["image"] },
            { path = "img/*", writer = "image" },
        ]
        directories = [{ path = "cal/*", writer = "calibrate", readers = ["image"], commit = { files = 4, matching = "*" } }]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.shell(0, "mkdir -p img cal/{1,2,3,4}").succeeds();
    let _images = ["ls cal/1", "ls cal/2", "ls cal/3", "ls cal/4 > img/last"].map(|line| {
        let image = cluster.task(2, "image", line);
        why(&cluster, &line[3..8], &["image (pid"]);
        image
    });
    let blamed = |path, phrase| {
        let said = why(&cluster, path, &[phrase]);
        Vec::from_iter((1..=4).filter(|scan| said.contains(&format!("cal/{scan}"))))
    };
    assert_eq!(blamed("img/3", "cal/3 has not fired"), [3]);
    assert_eq!(blamed("img/last", "cal/4 has not fired"), [4]);
    assert_eq!(blamed("img/5", "none of the waits of image is known to hold this back"), [0; 0]);
}

#[test]
fn a_missing_image_is_followed_to_the_calibration_that_was_given_up() {
    let rules = r#"steps = { ingest.tasks = 1, calibrate.attempts = 1 }
        files = [
            { path = "*.raw", writer = "ingest", readers = ["calibrate"] },
            { path = "*.cal", writer = "calibrate", readers = ["image"] },
            { path = "*.fits", writer = "image" },
        ]"#;
    let cluster = Cluster::start(WEIR, rules);
    let line = "echo no solution for {1} >&2; exit 3";
    let calibrate =
        cluster.spawn_weir(&["work", "--step=calibrate", "--each=*.raw", "--", "sh", "-c", line]);
    let image = cluster.spawn_weir(&["work", "--step=image", "--each=*.cal", "--", "true"]);
    cluster.task(0, "ingest", "echo | tee a.raw b.raw c.raw").succeeds();
    calibrate.fails();
    image.wait();
    let said = why(&cluster, "c.fits", &["c.cal does not exist", "(c.raw) of calibrate failed"]);
    assert_says(&said, &["| no solution for c"]);
    assert!(!said.contains("a.raw") && !said.contains("--step image"), "{said}");
}

#[test]
fn an_incomplete_image_is_followed_to_its_scan_and_the_member_that_failed() {
    let rules =
        NIGHT.replace(r#"matching = "*" }"#, "matching = '*' }\nat_least = 2\ndeadline = '1s'");
    let cluster = Cluster::start(WEIR, &rules);
    let line = "mkdir -p images cal/thin; echo > cal/thin/c.vis; echo no flux scale >&2; exit 3";
    cluster.task(1, "calibrate", line).fails();
    cluster.task(0, "calibrate", "echo | tee cal/thin/{a,b}.vis").succeeds();
    cluster.task(2, "image", "cat cal/thin/* > images/1").succeeds();
    let chain = ["it is incomplete", "cal/thin has fired short", "status 3", "| no flux scale"];
    why(&cluster, "images/1", &chain);
}
