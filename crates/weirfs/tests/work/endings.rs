//! How a step of workers ends after a short scan, a lost or deleted input, a signal or a command.

use weir_testkit::operator::*;
use weir_testkit::scripts::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, wait_until};

use crate::WEIR;

const INGEST: &str = "steps.ingest.tasks = 1
files = [{ path = 'raw/**', writer = 'ingest', readers = ['cal'], separate = true }]";

/// A scan of two chunks, which fires short with one.
const SHORT: &str = "files = [{ path = 'cal/*/*.vis', writer = 'cal', readers = ['image'] }]
[[directories]]
path = 'cal/*'
writer = 'cal'
readers = ['image']
commit = { files = 2, matching = '*.vis' }
at_least = 1
deadline = '1s'";

#[test]
fn workers_end_though_a_later_steps_rule_could_match_their_pattern() {
    let rules = "steps.ingest.tasks = 1
        directories = [{ path = 'raw/*', writer = 'ingest', readers = ['image'], commit = 'exit' }]
        files = [{ path = 'raw/*/*.vis', writer = 'ingest', readers = ['image'] },
            { path = 'images/*.txt', writer = 'image', readers = ['plot'] },
            { path = '**/*.png', writer = 'plot' }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir -p raw/1 images; echo a >raw/1/a.vis").succeeds();
    let _plot = script(
        &cluster,
        "weir work --step plot --each 'images/*.txt' -- cp {} {mount}/images/{1}.png",
    );
    let mut image = script(
        &cluster,
        "weir work --step image --each 'raw/*' -- cp {}/a.vis {mount}/images/{1}.txt",
    );
    cluster.wait_state(0, "images/1.png", "committed");
    wait_until("the end", || !image.is_running());
}

#[test]
fn a_worker_passes_a_warning_signal_on() {
    let cluster = Cluster::start(WEIR, INGEST);
    cluster.task(0, "ingest", "mkdir raw; echo a >raw/a").succeeds();
    let worker = paused(script(
        &cluster,
        r#"exec weir work --step cal --each 'raw/*' -- \
        bash -c 'trap "echo warned; exit" USR1; echo paused; while :; do sleep 0.1 || :; done'"#,
    ));
    worker.signal(weir_testkit::Signal::USR1);
    let found = answer(worker);
    assert_eq!(found, "warned");
}

#[test]
fn the_retry_of_a_match_with_a_long_path_runs() {
    let cluster = Cluster::start(WEIR, INGEST);
    cluster
        .task(0, "ingest", "n=$(printf %0130d 7); mkdir -p raw/$n; echo a >raw/$n/$n.vis")
        .succeeds();
    script(&cluster, "weir work --step cal --each 'raw/*/*.vis' -- test -e mended").fails();
    script(&cluster, "touch mended; weir retries | bash -e").succeeds();
}

#[test]
fn a_chunk_that_was_left_out_is_no_match() {
    let cluster = Cluster::start(WEIR, SHORT);
    named(&cluster, 0, "cal", "a", "mkdir -p cal/7; echo a >cal/7/a.vis").succeeds();
    cluster.task(1, "image", "ls cal/7").succeeds();
    named(&cluster, 0, "cal", "b", "echo b >cal/7/b.vis").succeeds();
    end_step(&cluster, "cal");
    script(&cluster, "weir work --step image --each 'cal/*/*.vis' -- cat {}").succeeds();
}

#[test]
fn a_write_off_ends_the_trouble_of_a_workers_step() {
    let rules = "steps.cal.attempts = 1
        files = [{ path = 'raw/*', writer = 'ingest', readers = ['cal'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir raw; echo a >raw/a").succeeds();
    let _worker = script(&cluster, "weir work --step cal --each 'raw/*' -- false");
    wait_until("the failure", || awaited(&cluster) == 1 && step(&cluster, "cal").0 == "troubled");
    cluster.weir(&["write-off", "--step", "cal"]).succeeds();
    wait_until("the end", || step(&cluster, "cal").0 != "troubled");
}

#[test]
fn a_match_is_run_once_its_holders_are_back() {
    let cluster = Cluster::builder(WEIR, INGEST).nodes(5).start();
    cluster.task(0, "ingest", "mkdir raw; echo sky >raw/a").succeeds();
    cluster.task(0, "keep", "sync raw/a").succeeds();
    let listing = cluster.weir(&["ls", "raw/a"]).succeeds();
    let (holders, others): (Vec<_>, Vec<_>) =
        (0..5).partition(|&node| listing.contains(cluster.name(node)));
    cluster.kill_together(&holders);
    cluster.wait_status("the loss", |status| status.files.more["lost"] == 1);
    let line = format!("weir work --node n{} --step cal --each 'raw/*' -- cat {{}}", others[0] + 1);
    let mut worker = script(&cluster, &line);
    weir_testkit::poll(std::time::Duration::from_secs(5), || worker.try_wait());
    cluster.restart();
    let found = answer(worker);
    assert_eq!(found, "sky");
}

#[test]
fn a_match_runs_again_once_its_failed_chunk_is_left_out() {
    let rules = "files = [{ path = 'cal/*/*', writer = 'cal', readers = ['image'] }]
        [[directories]]
        path = 'cal/*'
        writer = 'cal'
        readers = ['image']
        commit = { files = 3, matching = '*' }
        at_least = 2
        deadline = '1s'";
    let cluster = Cluster::start(WEIR, rules);
    named(&cluster, 0, "cal", "c", "mkdir -p cal/7; echo c >cal/7/c").succeeds();
    named(&cluster, 0, "cal", "a", "echo >cal/7/a; exit 1").fails();
    named(&cluster, 0, "cal", "b", "echo >cal/7/b; exit 1").fails();
    let worker = script(
        &cluster,
        "weir work --step image --each 'cal/*' -- sh -c 'cat $0/a $0/b $0/c >/dev/null || :' {}",
    );
    wait_until("the first attempt", || worker.stderr().contains("cal/7 has failed"));
    named(&cluster, 0, "cal", "b", "echo b >cal/7/b").succeeds();
    cluster.weir(&["wait", "cal/7"]).succeeds();
    end_step(&cluster, "cal");
    worker.succeeds();
}

#[test]
fn a_match_that_is_deleted_after_a_failed_attempt_is_given_up() {
    let rules = "files = [{ path = 'cal/*', writer = 'cal' },
            { path = 'raw/*', writer = 'ingest', readers = ['cal'], stream = true }]";
    let cluster = Cluster::start(WEIR, rules);
    let writer = paused(cluster.task(
        0,
        "ingest",
        "mkdir raw cal; echo sky >raw/a; echo paused; read -r; exit 1",
    ));
    let mut worker = script(
        &cluster,
        r"weir work --node n2 --step cal --each 'raw/*' -- \
        sh -c 'exec <$0 3>$1; head -c 4; cat >&3' {} {mount}/cal/{1}",
    );
    worker.wait_for_output("sky");
    resumed(writer).fails();
    wait_until("the attempt's failure", || worker.stderr().contains("raw/a has failed"));
    cluster.task(0, "tidy", "rm raw/a").succeeds();
    end_step(&cluster, "ingest");
    let found = answer(worker);
    assert_eq!(found, "sky (exit status: 1)");
}
