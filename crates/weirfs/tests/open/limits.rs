//! What the manual gives as limits, though a disk does better.

use crate::*;

#[test]
fn a_lister_that_opens_its_folder_by_itself_waits_for_its_inputs() {
    let rules = "steps.w.tasks = 2
        files = [{ path = 'scan/*', writer = 'w', readers = ['r'] }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir scan; echo > scan/a").succeeds();
    let lister = python("print(sorted(next(os.fwalk(\"scan\", onerror=sys.exit))[2]))");
    let reader = settled(&cluster, cluster.task(1, "r", &lister));
    cluster.task(0, "w", "echo > scan/b").succeeds();
    known_error("early-lister-gets-eio", &reader.wait(), "Input/output error");
}

#[test]
fn gzip_reads_a_committed_input_before_its_writer_step_has_ended() {
    let rules = "steps.w.tasks = 2
        files = [{ path = 'raw/**', writer = 'w', readers = ['r'], separate = true }]";
    let cluster = Cluster::start(WEIR, rules);
    cluster.task(0, "w", "mkdir raw; echo sky | gzip > raw/1.gz").succeeds();
    let mut reader = cluster.task(1, "r", "zcat raw/1.gz");
    known_hang("zcat-waits-for-the-whole-writer-step", || reader.try_wait().is_some());
    cluster.task(0, "w", "echo > raw/2").succeeds();
    assert_eq!(reader.succeeds(), "sky\n");
}

#[test]
fn a_repeat_whose_input_has_come_again_has_the_room_of_the_output_that_it_removes() {
    let rules = "steps.image.sink = true\nsteps.r.sink = true
        files = [
        { path = 'raw', readers = ['r'], keep = 'until-read' },
        { path = 'gains', readers = ['r', 'image'], keep = 'until-read' },
    ]";
    let cluster = Cluster::builder(WEIR, rules).memory("128MiB").spill("0").start();
    let line = "rm -f cube; cat gains raw; head -c 60M /dev/zero > cube";
    cluster.task(0, "w", "echo sky | tee gains raw").succeeds();
    named(&cluster, 1, "r", "a", line).succeeds();
    cluster.task(0, "w", "echo again > raw").succeeds();
    let mut repeat = named(&cluster, 1, "r", "a", line);
    repeat.wait_for_output("again");
    known_hang("retry-of-a-lost-task-destroys-outputs-of-freed-inputs", || !repeat.is_running());
}

#[test]
fn a_task_ends_if_its_output_would_free_the_room_that_its_other_file_needs() {
    let rules = "files = [{ path = 'raw', writer = 'sky', readers = ['w'], keep.until = 'cal' },
        { path = '{cal,side,old*}', writer = 'w' }]";
    let cluster = Cluster::builder(WEIR, rules).memory("64MiB").spill("0").start();
    cluster.task(0, "sky", "head -c 40M /dev/zero >raw").succeeds();
    let listing = cluster.weir(&["ls", "raw"]).succeeds();
    let holds_raw = |node| listing.split([' ', ',', '\n']).any(|word| word == cluster.name(node));
    let spare = (0..3).find(|&node| !holds_raw(node)).expect("a node without the input");
    // Each holder of `raw` has room for the second copy of just one of these, and then none for `side`.
    for old in ["old1", "old2"] {
        cluster.task(spare, "w", &format!("head -c 18M /dev/zero >{old}")).succeeds();
    }
    let line = "head -c 4 raw >cal; head -c 6M /dev/zero >side; echo written";
    let mut task = cluster.task(spare, "w", line);
    task.wait_for_output("written");
    known_hang("output-that-would-free-room-waits-for-room", || !task.is_running());
    cluster.weir(&["rm", "old1", "old2"]).succeeds();
    task.succeeds();
}
