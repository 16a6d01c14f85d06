//! A script that starts a step's tasks one by one, with their readers between them.

use std::time::Duration;

use crate::*;

const PIPELINE: &str = r#"
steps.w.tasks = 3
files = [
    { path = "raw/*/*.vis", writer = "w", readers = ["r"] },
    { path = "flat/*.vis", writer = "w", readers = ["r"] },
]
"#;

/// `w` writes the file that it is given, and `r` reads a folder.
fn script(cluster: &Cluster, lines: &str) -> Running {
    let functions = r#"w() { $WEIR run --step w --node n1 -- sh -c "cd \$WEIR_MOUNT; mkdir -p ${1%/*}; echo $1 > $1.vis"; }
        r() { $WEIR run --step r --node n2 -- sh -c "cd \$WEIR_MOUNT; cat $1/*.vis"; }"#;
    cluster.shell(0, &format!("{functions}\n{lines}\nexit"))
}

#[test]
fn a_script_reads_each_scan_before_it_writes_the_next() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let night = script(&cluster, "w raw/1/a; r raw/1; w raw/2/a; echo $(r raw/2)");
    assert_eq!(night.succeeds(), "raw/1/a\nraw/2/a\n");
    cluster.task(2, "w", "echo > raw/1/late.vis").fails_with("Operation not permitted");
}

#[test]
fn its_reader_gets_an_error_in_a_folder_that_all_tasks_share() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    script(&cluster, "w flat/a; r flat").fails();
    let status = cluster.weir(&["why", "flat"]).stdout;
    assert!(status.contains("in the background"), "{status}");
    cluster.task(2, "w", "echo > flat/b.vis").succeeds();
}

#[test]
fn a_reader_waits_while_more_tasks_may_come() {
    let scripts = [
        "w raw/1/a; r raw/1 & read -r; w raw/1/b; w raw/1/c; wait",
        "w raw/1/a; exec 3<&0; (read -r <&3; w raw/1/b; w raw/1/c) & r raw/1",
        "export SLURM_ARRAY_TASK_ID=1; w raw/1/a; r raw/1",
    ];
    let clusters = scripts.map(|_| Cluster::start(WEIR, PIPELINE));
    let mut all = Vec::from_iter(clusters.iter().zip(scripts).map(|(it, line)| script(it, line)));
    let has_read = || all.iter().any(|it| !it.stdout().is_empty()).then_some(());
    assert_eq!(weir_testkit::poll(Duration::from_secs(10), has_read), None);
    all[..2].iter_mut().for_each(|it| it.send_line(""));
    script(&clusters[2], "w raw/1/b; w raw/1/c").succeeds();
    all.into_iter().for_each(|it| assert_eq!(it.succeeds(), "raw/1/a\nraw/1/b\nraw/1/c\n"));
}
