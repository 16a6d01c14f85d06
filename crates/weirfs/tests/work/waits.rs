//! What attempts wait for, and how other steps wait for them.

use weir_testkit::operator::*;
use weir_testkit::scripts::*;
use weir_testkit::tasks::*;
use weir_testkit::{Cluster, wait_until};

use crate::WEIR;

#[test]
fn a_reader_waits_while_a_clean_retry_two_steps_back_has_removed_its_stream() {
    let rules = "steps = { ingest.tasks = 1, flag.retry = 'clean', cal.retry = 'clean' }
        files = [{ path = 'raw/*', writer = 'ingest', readers = ['flag'] },
            { path = 'flagged/*', writer = 'flag', readers = ['cal'], stream = true },
            { path = 'cal/*', writer = 'cal', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir raw flagged cal; echo sky >raw/a").succeeds();
    let mut flag = script(
        &cluster,
        "weir work --node n1 --step flag --each 'raw/*' -- bash -c '
        await() { until [ -e $SCRATCH/$1 ]; do sleep 0.05; done; }
        if mkdir once; then exec >$1; cat $0; await die; kill -9 $$; fi
        echo retrying; await go; cat $0 >$1' {} {mount}/flagged/{1}",
    );
    let mut cal = script(
        &cluster,
        "weir work --node n2 --step cal --each 'flagged/*' -- sh -c 'tee $1 <$0' {} {mount}/cal/{1}",
    );
    wait_until("its output", || cal.is_running() && cluster.state(1, "cal/a").is_some());
    let reader = waiting_reader(&cluster, "cal/a", "cat cal/a");
    touch(&cluster, "die");
    flag.wait_for_output("retrying");
    let reader = settled(&cluster, reader);
    touch(&cluster, "go");
    assert_eq!(reader.succeeds(), "sky\n");
}

#[test]
fn a_listing_waits_for_the_retry_of_the_folders_maker() {
    let rules = "steps.ingest.tasks = 1
        files = [{ path = 'raw/*', writer = 'ingest', readers = ['cal'] },
            { path = 'cal/*/*.vis', writer = 'cal', readers = ['image'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "ingest", "mkdir raw cal; echo sky >raw/7").succeeds();
    let _worker = paused(script(&cluster, "weir work --step cal --each 'raw/*' -- sh -c 'mkdir -p $1
        if mkdir once; then echo half >$1/a.vis; exit 1; fi
        echo paused; until [ -e $SCRATCH/go ]; do sleep 0.05; done; cat $0 >$1/a.vis' {} {mount}/cal/{1}"));
    let reader = settled(&cluster, cluster.task(1, "image", "ls cal/7"));
    touch(&cluster, "go");
    assert_eq!(reader.succeeds(), "a.vis\n");
}

#[test]
fn attempts_that_open_their_inputs_by_name_take_slots() {
    let rules = "files = [{ path = 'cal/*/*', writer = 'cal', readers = ['image'] }]
        directories = [{ path = 'cal/*', writer = 'cal', readers = ['image'], commit = { files = 1, matching = '*' } }]";
    let cluster = Cluster::start(WEIR, rules);
    let writer = paused(cluster.task(
        0,
        "cal",
        "for n in 1 2 3; do mkdir -p cal/$n; echo sky >cal/$n/a; done; echo paused; read -r",
    ));
    let worker = script(
        &cluster,
        r"weir work --node n2 --step image --each 'cal/*' --slots 1 -- \
        sh -c 'echo began; cat $0/a; mkdir busy || echo beside; until [ -e $SCRATCH/go ]; do sleep 0.02; done; rmdir busy' {}",
    );
    let count = |word| worker.stdout().matches(word).count();
    wait_until("three attempts", || count("began") == 3);
    finish(writer);
    wait_until("one to have opened its input", || count("sky") > 0);
    wait_until("the others to wait or go on", || {
        count("sky") == 3
            || cluster.status().more["waits"].as_array().is_some_and(|it| it.len() == 2)
    });
    touch(&cluster, "go");
    end_step(&cluster, "cal");
    assert!(!worker.succeeds().contains("beside"));
}
