//! A line from `weir retries` never empties a file that other tasks have printed into.

use weir_testkit::{Cluster, Running};

use crate::{WEIR, assert_says};

/// Prints its row, unless it is the one that `$SCRATCH/broken` names.
const ROW: &str =
    r#"$WEIR run --step w --task $i -- sh -c '! grep -qsx $0 $SCRATCH/broken && echo $0' $i"#;

fn with_broken(row: u32, nodes: usize) -> Cluster {
    // Only the lines of a step that reads can be run.
    let rules = r#"files = [{ path = "input", readers = ["w"] }]"#;
    let cluster = Cluster::builder(WEIR, rules).nodes(nodes).start();
    std::fs::write(cluster.scratch().join("broken"), format!("{row}\n")).unwrap();
    cluster
}

/// Mends the fault, and runs what `weir retries` prints after it has gone through `filter`.
fn retry(cluster: &Cluster, filter: &str) -> Running {
    let line = format!(
        "PATH=${{WEIR%/*}}:$PATH; rm -f $SCRATCH/broken; weir retries | {filter} | bash -e"
    );
    let mut bash = cluster.command("bash");
    bash.args(["-eo", "pipefail", "-c", &line]);
    cluster.spawn(bash)
}

fn table(cluster: &Cluster) -> String {
    cluster.task(1, "r", "sort table").succeeds()
}

#[test]
fn a_task_whose_row_fails_with_anothers_is_listed() {
    let cluster = with_broken(2, 3);
    let first =
        "$WEIR run --step w --task 1 -- sh -c 'echo 1; touch $SCRATCH/printed; read line' >> table";
    let mut first = cluster.shell(0, first);
    weir_testkit::wait_until("the first row", || cluster.scratch().join("printed").exists());
    cluster.shell(0, "$WEIR run --step w --task 2 -- sh -c 'echo 2; kill -9 $$' >> table").fails();
    cluster.wait_state(0, "table", "failed");
    first.send_line("");
    first.fails_with("table");
    assert_eq!(weir_testkit::operator::awaited(&cluster), 2);
}

#[test]
fn a_later_task_of_a_loop_adds_its_row() {
    let cluster = with_broken(2, 3);
    cluster.shell(0, &format!("for i in 1 2 3; do {ROW} || true; done > table")).succeeds();
    retry(&cluster, "cat").succeeds();
    assert_eq!(table(&cluster), "1\n2\n3\n");
}

#[test]
fn the_first_task_of_a_loop_refuses_until_it_is_told_where_to_print() {
    let cluster = with_broken(1, 3);
    cluster.shell(0, &format!("for i in 1 2 3; do {ROW} || true; done > table")).succeeds();
    assert_says(&retry(&cluster, "cat").fails(), &["standard output", "--needs stdout"]);
    assert_eq!(table(&cluster), "2\n3\n");
    retry(&cluster, "sed 's/--needs stdout//; s/) </ >>table) </'").succeeds();
    assert_eq!(table(&cluster), "1\n2\n3\n");
}

#[test]
fn a_task_under_a_wrapper_writes_its_own_file_again() {
    let cluster = with_broken(1, 3);
    cluster.shell(0, &format!("i=1; timeout 100 nice {ROW} > table || true")).succeeds();
    retry(&cluster, "cat").succeeds();
    assert_eq!(table(&cluster), "1\n");
}

#[test]
fn a_task_that_dash_has_redirected_writes_its_own_file_again() {
    for before in ["", "echo half;"] {
        let cluster = with_broken(1, 3);
        let job = ROW.replace(
            "-c '",
            &format!("-c 'test ! -e $SCRATCH/broken || {{ {before} false; }} && "),
        );
        std::fs::write(cluster.scratch().join("job"), format!("i=1; {job} > table; true")).unwrap();
        cluster.shell(0, "dash $SCRATCH/job").succeeds();
        retry(&cluster, "cat").succeeds();
        assert_eq!(table(&cluster), "1\n");
    }
}

#[test]
fn a_second_task_that_began_at_the_start_does_not_empty_what_the_first_has_printed() {
    let cluster = with_broken(1, 3);
    std::fs::write(cluster.scratch().join("broken"), "1\n2\n").unwrap();
    cluster.shell(0, &format!("for i in 1 2; do {ROW} || true; done > table")).succeeds();
    assert_says(&retry(&cluster, "cat").fails(), &["--needs stdout"]);
    assert_eq!(table(&cluster), "1\n");
}

#[test]
fn a_line_that_would_append_to_a_failed_file_says_how_to_mend_it() {
    let cluster = with_broken(1, 3);
    let job = ROW
        .replace("! grep -qsx $0 $SCRATCH/broken && echo $0", "echo $0; ! test -e $SCRATCH/broken");
    cluster.shell(0, &format!("i=1; echo 0 > table; {job} >> table")).fails();
    assert_says(&retry(&cluster, "cat").fails(), &["weir salvage --restore"]);
    cluster.weir(&["salvage", "--restore", "table"]).succeeds();
    retry(&cluster, "cat").succeeds();
    assert_eq!(table(&cluster), "0\n1\n");
}

#[test]
fn a_failed_table_of_parallel_tasks_is_not_replaced_by_one_row() {
    let cluster = with_broken(1, 3);
    let run = "$WEIR run --step w --task";
    let first = "touch $SCRATCH/begun; until test -e $SCRATCH/done; do sleep 0.05; done; echo 1; ! test -e $SCRATCH/broken";
    let line = format!(
        "{{ {run} 1 -- sh -c '{first}' & until test -e $SCRATCH/begun; do sleep 0.05; done
        {run} 2 -- echo 2; touch $SCRATCH/done; wait; }} > table || true"
    );
    cluster.shell(0, &line).wait();
    assert_says(&retry(&cluster, "cat").fails(), &["--needs stdout"]);
}

#[test]
fn the_failed_table_of_a_loop_is_not_replaced_by_its_first_row() {
    let rules = r#"files = [{ path = "raw*", readers = ["r"], keep = "until-read" }, { path = "table", writer = "r" }]"#;
    for loses_node in [false, true] {
        let cluster = Cluster::builder(WEIR, rules).nodes(4).start();
        cluster.task(1, "w", "echo 1 | tee raw{1,2,3}").succeeds();
        let task = format!("$WEIR run --step r --node {} -- cat raw$n", cluster.name(0));
        let line = format!(
            "exec 3> table; for n in 1 2 3; do {task} >&3; done; echo done; read -r; kill -9 $$"
        );
        let mut script = cluster.shell(0, &line);
        script.wait_for_output("done");
        match loses_node {
            true => cluster.kill(0),
            false => script.send_line(""),
        }
        cluster.wait_state(1, "table", "failed");
        weir_testkit::wait_until("its tasks to fail", || {
            cluster.weir(&["retries"]).stdout.matches("cat raw").count() == 3
        });
        retry(&cluster, "cat").succeeds();
        assert_eq!(table(&cluster), "1\n1\n1\n");
    }
}

#[test]
fn redirections_leave_the_mount_of_a_node_that_has_been_drained() {
    let cluster = with_broken(1, 4);
    cluster.shell(0, &format!("i=1; echo > in; {ROW} < in > table || true")).succeeds();
    cluster.weir(&["drain", cluster.name(0)]).succeeds();
    retry(&cluster, "cat").succeeds();
    assert_eq!(table(&cluster), "1\n");
}

#[test]
fn a_line_does_not_replace_what_another_has_printed_under_one_temporary_name() {
    let cluster = with_broken(1, 3);
    std::fs::write(cluster.scratch().join("broken"), "1\n2\n").unwrap();
    cluster
        .shell(0, &format!("for i in 1 2; do {ROW} > table && mv table $i || true; done"))
        .succeeds();
    // By the second time, the first line has succeeded and is gone.
    for _ in 0..2 {
        assert_says(&retry(&cluster, "cat").fails(), &["--needs stdout"]);
        assert_eq!(table(&cluster), "1\n");
    }
    cluster.shell(0, "mv table 1").succeeds();
    retry(&cluster, "cat").succeeds();
    assert_eq!(table(&cluster), "2\n");
}

#[test]
fn a_task_that_has_failed_twice_writes_its_own_file_again() {
    let cluster = with_broken(1, 3);
    let job = ROW.replace("--task $i ", "");
    cluster.shell(0, &format!("i=1; {job} > table || true; {job} > table || true")).succeeds();
    retry(&cluster, "cat").succeeds();
    assert_eq!(table(&cluster), "1\n");
}

#[test]
fn a_line_replaces_its_own_file_after_that_has_been_accepted_or_restored() {
    for mend in [&["accept", "table"][..], &["salvage", "--restore", "table"]] {
        let cluster = with_broken(1, 3);
        let job = ROW.replace(
            "! grep -qsx $0 $SCRATCH/broken && echo $0",
            "echo $0; ! test -e $SCRATCH/broken && echo 2",
        );
        if mend[0] == "salvage" {
            cluster.task(0, "earlier", "echo 0 > table").succeeds();
        }
        cluster.shell(0, &format!("i=1; {job} > table")).fails();
        cluster.wait_state(0, "table", "failed");
        cluster.weir(mend).succeeds();
        retry(&cluster, "cat").succeeds();
        assert_eq!(table(&cluster), "1\n2\n");
    }
}
