//! A worker never starts a match whose input has been freed.

use crate::*;

#[test]
fn outputs_that_are_sealed_when_every_server_stops_all_commit() {
    let rules = r#"files = [
        { path = "raw/*", writer = "ingest", readers = ["cal"], keep = "until-read" },
        { path = "cal/*", writer = "cal" }, { path = "image", save_to = "results" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster
        .task(0, "ingest", "mkdir raw cal; for n in {1..90}; do echo sky > raw/$n; done")
        .succeeds();
    let line = r#"tee cal/$2.{a,b} < "$1" > /dev/null"#;
    let workers = || Vec::from_iter((0..12).map(|nth| worker(&cluster, nth % 3, "raw/*", line)));
    // `weir down` holds commits back, so each attempt that ends meanwhile is left sealed.
    let (first, _) = (workers(), wait_until("some to have run", || runs(&cluster) >= 12));
    cluster.down();
    first.into_iter().for_each(|worker| drop(worker.wait()));
    cluster.restart();
    workers().into_iter().for_each(|worker| drop(ends(&cluster, worker, 0)));
    assert_eq!(read(&cluster, "cal/{1..90}.{a,b}"), "sky\n".repeat(180));
    wait_until("all to be freed", || cluster.status().files.more["freed"] == 90);
}

#[test]
fn an_attempt_that_runs_across_a_reset_is_not_run_again_on_what_it_has_freed() {
    for keep in [UNTIL_READ, UNTIL] {
        let cluster = start(keep, "", "");
        cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
        let line = format!("{CLEAR_AND_COPY}; [ $2 = b ] || await go");
        let first = worker(&cluster, 1, "raw/*", &line);
        wait_until("its start", || runs(&cluster) == 1);
        cluster.weir(&["reset", "cal"]).succeeds();
        // Once this has been run, the scout has reported the first match anew.
        cluster.task(0, "ingest", "echo sky > raw/b").succeeds();
        let _second = worker(&cluster, 2, "raw/*", &line);
        wait_freed(&cluster, "raw/b");
        touch(&cluster, "go");
        ends(&cluster, first, 0);
        assert_eq!(
            (read(&cluster, "cal/a"), runs(&cluster), awaited(&cluster)),
            ("sky\n".into(), 2, 0)
        );
    }
}

#[test]
fn a_repeat_by_hand_is_refused_and_leaves_the_success() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    let worker = worker(&cluster, 1, "raw/*", CLEAR_AND_COPY);
    wait_freed(&cluster, "raw/a");
    named(&cluster, 2, "cal", "raw/a", "rm cal/a; cat raw/a > cal/a").fails_with("freed");
    assert_eq!(read(&cluster, "cal/a"), "sky\n");
    assert_says(&ends(&cluster, worker, 0), &["1 task succeeded"]);
}

const SCANS: &str = r#"files = [
    { path = "*/raw/*/*", writer = "ingest", readers = ["cal"], keep = "until-read" },
    { path = "*/image", writer = "cal" },
]"#;
const IMAGE: &str = r#"rm -f $2/image; cat "$1"/a > $2/image"#;

#[test]
fn a_folder_that_is_renamed_or_reset_after_its_success_keeps_its_image() {
    let cluster = Cluster::start(WEIR, SCANS);
    cluster.task(0, "ingest", "mkdir -p tonight/raw/7; echo sky > tonight/raw/7/a").succeeds();
    let first = worker(&cluster, 1, "*/raw/*", IMAGE);
    wait_freed(&cluster, "tonight/raw/7/a");
    cluster.shell(0, "mv tonight monday").succeeds();
    ends(&cluster, first, 0);
    cluster.weir(&["reset"]).succeeds();
    let said = ends(&cluster, worker(&cluster, 1, "*/raw/*", IMAGE), 1);
    assert_says(
        &said,
        &["gave up monday/raw/7: it was not started", "monday/raw/7/a has been freed"],
    );
    assert_eq!((read(&cluster, "monday/image"), runs(&cluster)), ("sky\n".into(), 1));
}

#[test]
fn a_success_counts_for_the_folder_that_it_read() {
    let cluster = Cluster::start(WEIR, SCANS);
    cluster.task(0, "ingest", "mkdir -p night/raw/7").succeeds();
    let worker = worker(&cluster, 1, "*/raw/*", &format!("await go; {IMAGE}"));
    wait_until("its start", || runs(&cluster) == 1);
    cluster.task(1, "ingest", "cd night/raw; rmdir 7; mkdir 7; echo sky > 7/a").succeeds();
    touch(&cluster, "go");
    ends(&cluster, worker, 0);
    assert_eq!((read(&cluster, "night/image"), runs(&cluster)), ("sky\n".into(), 1));
}

#[test]
fn a_match_that_is_freed_while_it_waits_is_given_up() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a; echo sky > raw/b").succeeds();
    let worker = worker(&cluster, 1, "raw/*", &format!("{CLEAR_AND_COPY}; await go"));
    wait_until("its start", || runs(&cluster) == 1);
    cluster.task(2, "cal", "cat raw/b > cal/b").succeeds();
    touch(&cluster, "go");
    assert_says(&ends(&cluster, worker, 1), &["gave up raw/b", "freed"]);
    assert_eq!((read(&cluster, "cal/b"), runs(&cluster)), ("sky\n".into(), 1));
}

#[test]
fn a_flag_is_not_run_again_once_the_input_beside_it_has_been_freed() {
    let cluster = start_with_flags();
    let night = || worker(&cluster, 1, "*/ready", "rm -f $2/image; cat $2/raw/7/a > $2/image");
    cluster
        .task(0, "ingest", "mkdir -p n/raw/7; echo monday > n/raw/7/a; touch n/ready")
        .succeeds();
    ends(&cluster, night(), 0);
    cluster.weir(&["reset"]).succeeds();
    assert_says(&ends(&cluster, night(), 1), &["n/raw/7/a has been freed"]);
    assert_eq!(read(&cluster, "n/image"), "monday\n");
    cluster.weir(&["reset"]).succeeds();
    cluster.task(0, "ingest", "echo tuesday > n/raw/7/a").succeeds();
    ends(&cluster, night(), 0);
    assert_eq!(read(&cluster, "n/image"), "tuesday\n");
}

#[test]
fn a_folder_is_run_once_last_nights_freed_file_has_been_written_again() {
    let cluster = Cluster::start(WEIR, SCANS);
    cluster.task(0, "ingest", "mkdir -p n/raw/7; echo monday > n/raw/7/a").succeeds();
    ends(&cluster, worker(&cluster, 1, "*/raw/*", IMAGE), 0);
    cluster.weir(&["reset"]).succeeds();
    let worker = worker(&cluster, 1, "*/raw/*", IMAGE);
    wait_until("its first look", || worker.stderr().contains("has been freed"));
    cluster.task(0, "ingest", "echo tuesday > n/raw/7/a").succeeds();
    ends(&cluster, worker, 0);
    assert_eq!((read(&cluster, "n/image"), runs(&cluster)), ("tuesday\n".into(), 2));
}

#[test]
fn a_folder_whose_freed_names_are_cleared_is_run_only_for_new_inputs() {
    for (next, status, image) in
        [(":", 1, "monday\n"), ("echo tuesday > n/raw/7/b", 0, "tuesday\n")]
    {
        let cluster = Cluster::start(WEIR, SCANS);
        let night = || worker(&cluster, 1, "*/raw/*", r#"rm -f $2/image; cat "$1"/* > $2/image"#);
        cluster.task(0, "ingest", "mkdir -p n/raw/7; echo monday > n/raw/7/a").succeeds();
        ends(&cluster, night(), 0);
        cluster.weir(&["reset"]).succeeds();
        let worker = night();
        wait_until("its first look", || worker.stderr().contains("has been freed"));
        cluster.task(0, "ingest", &format!("rm n/raw/7/a; {next}")).succeeds();
        ends(&cluster, worker, status);
        assert_eq!(read(&cluster, "n/image"), image);
    }
}

#[test]
fn a_folder_is_run_beside_a_freed_file_that_is_another_steps_input() {
    let rules = r#"files = [
        { path = "*/raw", writer = "ingest", keep = { until = "{1}/flagged", any_version = true } },
        { path = "*/flagged", writer = "ingest", readers = ["cal"] },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir scan; echo sky | tee scan/{raw,flagged}").succeeds();
    wait_freed(&cluster, "scan/raw");
    assert_says(
        &ends(&cluster, worker(&cluster, 1, "s*", r#"cat "$1"/flagged"#), 0),
        &["1 task succeeded"],
    );
}

#[test]
fn a_match_that_was_skipped_under_a_temporary_name_is_run_under_its_own() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/part").succeeds();
    let worker =
        worker(&cluster, 1, "raw/*", &format!("[ $2 != part ] || exit 0; {CLEAR_AND_COPY}"));
    wait_until("it to be skipped", || runs(&cluster) == 1 && step(&cluster, "cal").1 == 1);
    cluster.task(0, "ingest", "mv raw/part raw/a").succeeds();
    ends(&cluster, worker, 0);
    assert_eq!(read(&cluster, "cal/a"), "sky\n");
}

#[test]
fn a_flag_that_is_written_again_for_the_next_scan_is_run() {
    let cluster = start_with_flags();
    let worker = worker(&cluster, 1, "*/ready", r#"cat $(< "$1") > $2/image"#);
    for path in ["n/raw/7/a", "n/raw/7/b"] {
        cluster
            .task(0, "ingest", &format!("mkdir -p n/raw/7; echo {path} | tee {path} > n/ready"))
            .succeeds();
        wait_freed(&cluster, path);
    }
    ends(&cluster, worker, 0);
}

#[test]
fn a_failed_repeat_by_hand_does_not_make_workers_run_a_match_that_has_been_removed() {
    let cluster = start("'until-deleted'", "", "");
    cluster.task(0, "ingest", "echo sky > raw/a; echo sky > raw/b").succeeds();
    let worker = worker(&cluster, 1, "raw/*", CLEAR_AND_COPY);
    cluster.weir(&["wait", "cal/a", "cal/b"]).succeeds();
    cluster.shell(0, "rm raw/a").succeeds();
    named(&cluster, 2, "cal", "raw/a", "echo typo >&2; exit 1").fails_with("typo");
    assert_says(&ends(&cluster, worker, 1), &["gave up raw/a"]);
    assert_eq!((read(&cluster, "cal/a"), runs(&cluster)), ("sky\n".into(), 2));
}

#[test]
fn a_folder_that_was_emptied_before_a_reset_is_run_only_for_new_inputs() {
    let cluster = Cluster::start(WEIR, SCANS);
    let night = || worker(&cluster, 1, "*/raw/*", r#"rm -f $2/image; cat "$1"/* > $2/image"#);
    cluster.task(0, "ingest", "mkdir -p n/raw/7; echo monday > n/raw/7/a").succeeds();
    ends(&cluster, night(), 0);
    cluster.shell(0, "rm n/raw/7/a").succeeds();
    for (next, status, image) in
        [(":", 1, "monday\n"), ("echo tuesday > n/raw/7/b", 0, "tuesday\n")]
    {
        cluster.weir(&["reset"]).succeeds();
        cluster.task(0, "ingest", next).succeeds();
        ends(&cluster, night(), status);
        assert_eq!(read(&cluster, "n/image"), image);
    }
}

fn start_with_flags() -> Cluster {
    let flags = "files = [{ path = '*/ready', writer = 'ingest' },";
    Cluster::start(WEIR, &SCANS.replace("files = [", flags))
}

#[test]
fn a_flag_whose_night_was_renamed_is_not_run_after_a_reset() {
    let cluster = start_with_flags();
    let night = |sky: &str, status| {
        let line = format!("mkdir -p n/raw/7; echo {sky} > n/raw/7/a; touch n/ready");
        cluster.task(0, "ingest", &line).succeeds();
        let image = "rm -f $2/image; cat $2/raw/7/a > $2/image";
        ends(&cluster, worker(&cluster, 1, "*/ready", image), status)
    };
    night("monday", 0);
    cluster.shell(0, "mv n old").succeeds();
    cluster.weir(&["reset"]).succeeds();
    let said = night("tuesday", 1);
    assert_eq!(read(&cluster, "old/image n/image"), "monday\ntuesday\n");
    assert_says(&said, &["old/raw/7/a has been freed"]);
}

#[test]
fn a_flag_that_is_written_again_waits_until_there_is_some_input() {
    let cluster = start_with_flags();
    let worker = worker(&cluster, 1, "*/ready", r#"rm -f $2/image; cat $(< "$1") > $2/image"#);
    cluster
        .task(0, "ingest", "mkdir -p n/raw/7; echo sky > n/raw/7/a; echo n/raw/7/a > n/ready")
        .succeeds();
    wait_freed(&cluster, "n/raw/7/a");
    for (nth, scan) in [7, 8].into_iter().enumerate() {
        cluster.task(0, "ingest", &format!("echo n/raw/{scan}/a > n/ready")).succeeds();
        let looks = || worker.stderr().matches("has been freed").count();
        wait_until("its look", || looks() > nth || runs(&cluster) > 1);
        assert_eq!((runs(&cluster), read(&cluster, "n/image")), (1, "sky\n".into()));
    }
    cluster.task(0, "ingest", "mkdir n/raw/8; echo next > n/raw/8/a").succeeds();
    ends(&cluster, worker, 0);
    assert_eq!(read(&cluster, "n/image"), "next\n");
}

#[test]
fn a_match_that_is_freed_while_its_step_has_no_worker_is_given_up() {
    let cluster = start(UNTIL_READ, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a; echo sky > raw/b").succeeds();
    let first = worker(&cluster, 1, "raw/*", "await go");
    wait_until("its start", || runs(&cluster) == 1);
    first.signal(weir_testkit::Signal::TERM);
    first.wait();
    cluster.task(2, "cal", "cp raw/b cal/other").succeeds();
    wait_freed(&cluster, "raw/b");
    let said = ends(&cluster, worker(&cluster, 1, "raw/*", CLEAR_AND_COPY), 1);
    assert_says(&said, &["gave up raw/b", "freed"]);
}

#[test]
fn a_late_worker_waits_for_an_earlier_step_whose_match_has_been_mended() {
    let cluster = start("'until-deleted'", ", readers = ['image']", "");
    cluster.task(0, "ingest", "echo half > raw/a; exit 1").fails();
    let calibrate = || worker(&cluster, 1, "raw/*", CLEAR_AND_COPY);
    let work = format!("$WEIR work --node {} --step image --each 'cal/*'", cluster.name(2));
    let image = || cluster.shell(2, &format!("{work} -- cp {{}} {{mount}}/image"));
    ends(&cluster, calibrate(), 1);
    // While nothing has been mended, it ends at once.
    image().succeeds();
    cluster.weir(&["accept", "raw/a"]).succeeds();
    let mut late = image();
    wait_until("its look", || !late.is_running() || step(&cluster, "cal").0 != "failed");
    calibrate().succeeds();
    late.succeeds();
    assert_eq!(read(&cluster, "image"), "half\n");
}

#[test]
fn a_freed_folder_is_not_run_again_once_its_rule_has_lost_its_keep() {
    let cluster = Cluster::start(WEIR, SCANS);
    cluster.task(0, "ingest", "mkdir -p n/raw/7; echo sky > n/raw/7/a").succeeds();
    ends(&cluster, worker(&cluster, 1, "*/raw/*", IMAGE), 0);
    apply(&cluster, &SCANS.replace(r#", keep = "until-read""#, ""));
    cluster.weir(&["reset"]).succeeds();
    ends(&cluster, worker(&cluster, 1, "*/raw/*", IMAGE), 1);
    assert_eq!(read(&cluster, "n/image"), "sky\n");
}

#[test]
fn a_flag_is_barred_by_what_it_has_freed_and_not_by_what_it_only_opened() {
    let cluster = start_with_flags();
    cluster
        .task(
            0,
            "ingest",
            "mkdir -p n/raw/7; seq 99999 | tee n/raw/7/{a..z}; echo sky > n/raw/7/m; touch n/ready",
        )
        .succeeds();
    let image =
        "rm -f n/image; cat n/raw/7/m > n/image; for it in n/raw/7/{a..z}; do : < $it; done";
    ends(&cluster, worker(&cluster, 1, "*/ready", image), 0);
    cluster.weir(&["reset"]).succeeds();
    ends(&cluster, worker(&cluster, 1, "*/ready", image), 1);
    assert_eq!(read(&cluster, "n/image"), "sky\n");
}

#[test]
fn a_match_that_was_run_by_hand_before_any_worker_has_had_its_success() {
    let cluster = start_with_flags();
    cluster.task(0, "ingest", "mkdir -p n/raw/7; echo sky > n/raw/7/a; touch n/ready").succeeds();
    let image = "rm -f n/image; cat n/raw/7/a > n/image";
    named(&cluster, 1, "cal", "n/ready", image).succeeds();
    assert_says(&ends(&cluster, worker(&cluster, 1, "*/ready", image), 0), &["1 task succeeded"]);
    cluster.weir(&["reset"]).succeeds();
    named(&cluster, 1, "cal", "n/ready", image).fails_with("has been freed");
    assert_eq!((read(&cluster, "n/image"), runs(&cluster)), ("sky\n".into(), 0));
}

#[test]
fn workers_with_another_pattern_do_not_forget_what_a_flag_has_freed() {
    let cluster = start_with_flags();
    cluster.task(0, "ingest", "mkdir -p n/raw/7; echo sky > n/raw/7/a; touch n/ready").succeeds();
    for (each, status) in [("n*/ready", 0), ("m*/ready", 0), ("n*/ready", 1)] {
        ends(&cluster, worker(&cluster, 1, each, "rm -f n/image; cat n/raw/7/a > n/image"), status);
        cluster.weir(&["reset"]).succeeds();
    }
    assert_eq!(read(&cluster, "n/image"), "sky\n");
}

#[test]
fn a_repeat_that_is_refused_does_not_count_for_a_new_version() {
    let cluster = start_with_flags();
    let image = "cat n/ready n/raw/7/a > n/image";
    cluster.task(0, "ingest", "mkdir -p n/raw/7; echo old | tee n/raw/7/a n/ready").succeeds();
    ends(&cluster, worker(&cluster, 1, "*/ready", image), 0);
    cluster.task(0, "ingest", "echo new > n/ready").succeeds();
    named(&cluster, 1, "cal", "n/ready", image).fails_with("has been freed");
    cluster.task(0, "ingest", "echo new > n/raw/7/a").succeeds();
    ends(&cluster, worker(&cluster, 1, "*/ready", image), 0);
    assert_eq!(read(&cluster, "n/image"), "new\nnew\n");
}

#[test]
fn a_match_that_is_renamed_to_another_commit_rule_is_not_run_again() {
    let rules = "files = [
        { path = 'raw/new', writer = 'ingest', commit = 'close' }, { path = 'raw/*', writer = 'ingest' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir raw; echo sky > raw/new").succeeds();
    let night = || ends(&cluster, worker(&cluster, 1, "raw/*", r#"cat "$1" >> total"#), 0);
    night();
    cluster.task(0, "ingest", "mv raw/new raw/checked").succeeds();
    night();
    assert_eq!(read(&cluster, "total"), "sky\n");
}

#[test]
fn a_folder_that_another_task_of_the_step_has_made_is_a_match() {
    let cluster = Cluster::start(WEIR, SCANS);
    for night in ["monday", "tuesday"] {
        cluster.task(1, "cal", &format!("mkdir -p {night}/raw/7")).succeeds();
        cluster.task(0, "ingest", &format!("echo sky > {night}/raw/7/a")).succeeds();
        ends(&cluster, worker(&cluster, 1, "*/raw/*", &format!("{IMAGE}; mkdir $1.own")), 0);
    }
    assert_eq!((read(&cluster, "*/image"), runs(&cluster)), ("sky\nsky\n".into(), 2));
}

#[test]
fn a_failed_tasks_link_uses_up_no_attempt() {
    let rules = "steps.cal.attempts = 1
        files = [{ path = 'in/*', writer = 'ingest', readers = ['cal'] }]";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "ingest", "sky", "mkdir in; echo sky | tee in/a.vis table").succeeds();
    named(&cluster, 0, "ingest", "link", "ln -s ../table in/gains; exit 1").fails();
    let worker = worker(&cluster, 1, "in/*.vis", "cat in/gains");
    wait_until("its failure", || awaited(&cluster) == 2);
    named(&cluster, 0, "ingest", "link", "ln -sf ../table in/gains").succeeds();
    ends(&cluster, worker, 0);
}

#[test]
fn a_folder_is_run_again_though_its_output_has_freed_another_steps_input() {
    let rules = r#"files = [
        { path = "*/raw", writer = "ingest", readers = ["flag"], keep = { until = "image", any_version = true } },
        { path = "*/flagged", writer = "ingest", readers = ["cal"] }, { path = "image", writer = "cal" },
    ]"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir scan; echo sky | tee scan/{raw,flagged}").succeeds();
    for _ in 0..2 {
        ends(&cluster, worker(&cluster, 1, "s*", "cat scan/flagged > image"), 0);
        wait_freed(&cluster, "scan/raw");
        cluster.weir(&["reset"]).succeeds();
    }
}

#[test]
fn a_new_match_does_not_need_an_input_that_went_with_last_nights() {
    let cluster = start_with_flags();
    for more in ["echo mask > n/raw/7/a", ":"] {
        cluster.task(0, "ingest", &format!("mkdir -p n/raw/7; touch n/ready; {more}")).succeeds();
        ends(&cluster, worker(&cluster, 1, "*/ready", "find n/raw -type f -exec cat {{}} +"), 0);
        cluster.shell(0, "rm -r n").succeeds();
        cluster.weir(&["reset"]).succeeds();
    }
}

#[test]
fn the_folder_of_a_run_by_hand_before_any_worker_is_no_match() {
    let cluster = start("'until-deleted', separate = true", "", "");
    cluster.task(0, "ingest", "mkdir raw/a").succeeds();
    named(&cluster, 1, "cal", "raw/a", "mkdir raw/a.out").succeeds();
    ends(&cluster, worker(&cluster, 1, "raw/*", "mkdir -p $1.out"), 0);
    assert_eq!(runs(&cluster), 1);
}

#[test]
fn a_flag_that_is_moved_aside_for_a_night_is_not_run_once_it_is_back() {
    let cluster = start_with_flags();
    cluster
        .task(0, "ingest", "mkdir -p old n/raw/7; echo sky > n/raw/7/a; touch n/ready")
        .succeeds();
    for (status, then) in [(0, "mv n old"), (0, "mv old/n ."), (1, ":")] {
        let image = "rm -f n/image; cat n/raw/7/a > n/image";
        ends(&cluster, worker(&cluster, 1, "*/ready", image), status);
        cluster.shell(0, then).succeeds();
        cluster.weir(&["reset"]).succeeds();
    }
    assert_eq!((read(&cluster, "n/image"), runs(&cluster)), ("sky\n".into(), 1));
}

#[test]
fn a_link_that_has_been_read_through_is_not_run_again_under_another_name() {
    let cluster = start("'until-deleted'", "", "");
    let make = "mkdir scan; echo sky | tee scan/a file; ln -s ../file raw/a; ln -s ../scan raw/b";
    cluster.task(0, "ingest", make).succeeds();
    let night = || ends(&cluster, worker(&cluster, 1, "raw/*", r#"grep -r sky "$1""#), 0);
    night();
    cluster.task(0, "ingest", "mv raw/a raw/c; mv raw/b raw/d").succeeds();
    night();
    assert_eq!(runs(&cluster), 2);
}
