//! `any_version` needs a whole output that really came later.

use crate::*;

#[test]
fn an_accepted_output_frees_nothing_that_its_task_did_not_open() {
    let cluster = start(ANY_VERSION, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    cluster.task(1, "cal", "echo hdr > cal/a; exit 1").fails();
    cluster.weir(&["accept", "cal/a"]).succeeds();
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn an_old_output_that_comes_back_frees_no_later_input() {
    for commit in ["", ", commit = 'close'"] {
        let cluster = start(ANY_VERSION, commit, "");
        cluster.task(1, "cal", "echo old | tee cal/{a,b,c}").succeeds();
        cluster.shell(2, "mv cal/a cal/a.old; mv cal/{b,c} .").succeeds();
        cluster.task(0, "ingest", "echo sky | tee raw/{a,b,c}").succeeds();
        cluster.task(2, "cal", "mv cal/a.old cal/a; mv b cal/b; ln c cal/c").succeeds();
        for path in ["raw/a", "raw/b", "raw/c"] {
            assert!(stays(&cluster, path), "{path}{commit}");
        }
    }
}

#[test]
fn a_later_output_that_another_task_moves_into_place_frees_its_input() {
    let cluster = start(ANY_VERSION, "", "");
    let imager = paused(cluster.task(1, "cal", &format!("{PAUSE}; echo new > staged")));
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    resumed(imager).succeeds();
    cluster.task(2, "cal", "mv staged cal/a").succeeds();
    wait_freed(&cluster, "raw/a");
}

#[test]
fn a_refused_move_does_not_make_an_old_output_new() {
    let rules = r#"
        files = [
            { path = "raw/*", keep = { until = "cal/{1}", any_version = true } },
            { path = "cal/*", writer = "cal", commit = "close" },
            { path = "public/*/*", writer = "publish" },
        ]
        directories = [{ path = "public", writer = "publish", commit = "exit" }]
        steps.publish.tasks = 1"#;
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(2, "publish", "mkdir public raw cal; echo old > cal/a").succeeds();
    cluster.weir(&["wait", "public"]).succeeds();
    cluster.task(0, "ingest", "echo sky > raw/a").succeeds();
    cluster.task(2, "publish", "mv cal public/").fails();
    cluster.wait_state(2, "cal/a", "committed");
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn an_accepted_input_is_not_freed_by_an_output_that_was_made_while_it_was_failed() {
    let cluster = start(ANY_VERSION, "", "");
    cluster.task(0, "ingest", "echo sky > raw/a; exit 1").fails();
    cluster.task(1, "cal", "echo without > cal/a").succeeds();
    cluster.weir(&["accept", "raw/a"]).succeeds();
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn nor_is_one_that_is_older_than_its_rule() {
    let cluster = Cluster::start(WEIR, "");
    cluster.task(0, "ingest", "mkdir raw cal").succeeds();
    cluster.task(0, "ingest", "echo sky > raw/a; exit 1").fails();
    cluster.task(1, "cal", "echo without > cal/a").succeeds();
    apply(
        &cluster,
        &format!(
            "files = [{{ path = 'raw/*', keep = {ANY_VERSION} }}, {{ path = 'cal/*', writer = 'cal' }}]"
        ),
    );
    cluster.weir(&["accept", "raw/a"]).succeeds();
    assert!(stays(&cluster, "raw/a"));
}

#[test]
fn a_ticket_that_an_attempt_moves_into_place_frees_nothing_before_its_success() {
    let keep = "{ until = 'done/{1}', any_version = true }";
    let cluster =
        start(keep, " }, { path = '{todo,done}/*', writer = 'ingest'", "steps.cal.attempts = 1");
    cluster.task(0, "ingest", "mkdir todo done; echo sky | tee raw/{a,b}").succeeds();
    for (name, status) in [("a", 1), ("b", 0)] {
        cluster.task(0, "ingest", &format!("echo go > todo/{name}")).succeeds();
        let line = format!("cp raw/{name} cal; mv todo/{name} done; exit {status}");
        ends(&cluster, worker(&cluster, 1, "todo/*", &line), 1);
    }
    wait_freed(&cluster, "raw/b");
    assert!(!is_freed(&cluster, "raw/a"));
}

#[test]
fn one_that_a_task_with_an_open_log_moves_frees_its_input_at_once() {
    let cluster = start(
        "{ until = 'done/{1}', any_version = true }",
        "}, { path = 'done/*', writer = 'cal', commit = 'close'",
        "",
    );
    cluster.task(0, "ingest", "mkdir done; echo sky > raw/a").succeeds();
    cluster.task(0, "ingest", "echo go > a").succeeds();
    let _task = paused(cluster.task(1, "cal", &format!("exec 3> log; mv a done; {PAUSE}")));
    wait_freed(&cluster, "raw/a");
}

#[test]
fn a_ticket_that_a_marked_task_moves_into_place_frees_nothing_that_was_left_out() {
    let rules = "files = [
        { path = 'raw/*/*', keep = { until = 'done/{1}', any_version = true } },
        { path = 'cal/*/*', writer = 'cal', readers = ['image'] },
        { path = 'done/*', writer = 'cal' },
    ]
    directories = [
        { path = 'cal/*', readers = ['image'], commit = { files = 2, matching = '*' }, at_least = 1, deadline = '1s' },
    ]";
    let cluster = Cluster::start(WEIR, rules);
    let line = "mkdir -p raw/{7,8} cal/7 todo done; echo sky | tee raw/{7,8}/{a,b}";
    cluster.task(0, "ingest", line).succeeds();
    cluster.task(0, "cal", "cp raw/7/a cal/7; echo go | tee todo/{7,8}").succeeds();
    cluster.task(1, "image", "cat cal/7/* > image; mv todo/7 done").succeeds();
    cluster.task(1, "image", "mv todo/8 done").succeeds();
    wait_freed(&cluster, "raw/8/b");
    assert!(!is_freed(&cluster, "raw/7/b"));
}

#[test]
fn an_older_output_frees_no_version_that_is_restored_after_its_folders_move() {
    let rules = "files = [{ path = 'raw/*/*', keep = { until = 'img/{1}', any_version = true } }, { path = 'img/*', writer = 'cal' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir -p raw/8 img 7; echo sky | tee 7/a raw/8/a").succeeds();
    cluster.task(0, "image", "echo old > img/7").succeeds();
    cluster.task(0, "w", "echo more >> 7/a; exit 1").fails();
    cluster.shell(0, "mv 7 raw").succeeds();
    cluster.weir(&["salvage", "--restore", "raw/7/a"]).succeeds();
    cluster.task(0, "image", "echo new > img/8").succeeds();
    wait_freed(&cluster, "raw/8/a");
    assert_eq!(read(&cluster, "raw/7/a"), "sky\n");
}

#[test]
fn an_output_that_matches_the_rule_of_its_inputs_does_not_free_itself() {
    let rules = "files = [{ path = 'scan/*/*', writer = 'cal', keep = { until = 'scan/{1}/image', any_version = true } }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir -p scan/{7,8}; echo sky | tee scan/{7,8}/raw").succeeds();
    for scan in ["scan/7", "scan/8"] {
        cluster.task(1, "image", &format!("cat {scan}/raw > {scan}/image")).succeeds();
        wait_freed(&cluster, &format!("{scan}/raw"));
    }
    assert_eq!(read(&cluster, "scan/{7,8}/image"), "sky\nsky\n");
}
