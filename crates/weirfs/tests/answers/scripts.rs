//! A script that starts a step's tasks one by one, with their readers between them.

use std::time::Duration;

use crate::*;

const PIPELINE: &str = r#"
steps.w.tasks = 3
files = [
    { path = "raw/*/*.vis", writer = "w", readers = ["r"] },
]
"#;

/// `w` writes the file that it is given, and `r` reads a folder.
fn script(cluster: &Cluster, lines: &str) -> Running {
    let functions = r#"w() { $WEIR run --step w --node n1 -- sh -c "cd \$WEIR_MOUNT; mkdir -p ${1%/*}; echo $1 > $1.vis"; }
        r() { $WEIR run --step r --node n2 -- sh -c "cd \$WEIR_MOUNT; cat $1/*.vis"; }"#;
    cluster.shell(0, &format!("{functions}\n{lines}\nexit"))
}

#[test]
#[ignore = "takes 10 minutes"]
fn a_script_that_waits_for_its_reader_is_told_so_in_the_end() {
    let long = Duration::from_secs(660);
    let cluster = Cluster::builder(WEIR, PIPELINE).lifetime(2 * long).start();
    let mut night = script(&cluster, "w raw/1/a; r raw/1");
    weir_testkit::poll(long, || (!night.is_running()).then_some(())).expect("it has ended");
    night.fails();
    let why = cluster.weir(&["why", "raw/1"]).stdout;
    assert!(why.contains("in the background"), "{why}");
    cluster.task(2, "w", "echo > raw/1/late.vis").succeeds();
}

#[test]
fn a_reader_waits_while_more_tasks_may_come() {
    let scripts = [
        "w raw/1/a; r raw/1 & read -r; w raw/1/b; w raw/1/c; wait",
        "w raw/1/a; exec 3<&0; (read -r <&3; w raw/1/b; w raw/1/c) & r raw/1",
        "w raw/1/a; r raw/1",
    ];
    let clusters = scripts.map(|_| Cluster::start(WEIR, PIPELINE));
    let mut all = Vec::from_iter(clusters.iter().zip(scripts).map(|(it, line)| script(it, line)));
    let has_read = || all.iter().any(|it| !it.stdout().is_empty()).then_some(());
    assert_eq!(weir_testkit::poll(Duration::from_secs(10), has_read), None);
    all[..2].iter_mut().for_each(|it| it.send_line(""));
    script(&clusters[2], "w raw/1/b; w raw/1/c").succeeds();
    all.into_iter().for_each(|it| assert_eq!(it.succeeds(), "raw/1/a\nraw/1/b\nraw/1/c\n"));
}
