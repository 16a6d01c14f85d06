//! Files that a task writes, though its node has not seen it open them.

use super::*;

/// `dash` opens a command's output itself, before it forks.
fn in_dash(cluster: &Cluster, line: &str) {
    let (run, mount) = (cluster.task_command(0, "w"), cluster.mount(0));
    let mut dash = cluster.command("dash");
    dash.args(["-c", &format!("cd {mount:?}; {line}"), "dash"]);
    dash.arg(run.get_program()).args(run.get_args());
    cluster.spawn(dash).succeeds();
}

#[test]
fn a_tasks_redirected_output_fails_with_it() {
    let cluster = start();
    for name in ["f", "f.exit", "f.close"] {
        for (end, state) in [
            ("kill -9 $$", "failed"),
            ("exit 1", "failed"),
            ("seq 2; exit 1", "failed"),
            ("true", "committed"),
        ] {
            in_dash(&cluster, &format!(r#""$@" sh -c '{end}' > {name}; true"#));
            cluster.wait_state(0, name, state);
            make(&cluster, &format!("rm {name}"));
        }
    }
}

#[test]
fn a_tasks_redirected_output_commits_while_its_script_goes_on() {
    let cluster = start();
    in_dash(&cluster, r#""$@" seq 3 > f.exit; "$@" cp f.exit copy; echo 4 >> f.exit"#);
    assert_eq!(look(&cluster, "cat copy"), "1\n2\n3\n");
    cluster.wait_state(0, "f.exit", "committed");
    assert_eq!(look(&cluster, "cat f.exit"), "1\n2\n3\n4\n");
}

#[test]
fn a_reader_waits_for_all_that_a_script_adds_to_its_tasks_output() {
    let cluster = start();
    let reader = r#""$@" cp f.exit other &"#;
    let line = format!(
        r#""$@" seq 2 > f.exit; {reader} sleep 2; "$@" sleep 2; "$@" echo 3 >> f.exit; wait"#
    );
    in_dash(&cluster, &line);
    assert_eq!(look(&cluster, "cat other"), "1\n2\n3\n");
    in_dash(&cluster, r#""$@" seq 2 > g.exit; cat g.exit > copy.close"#);
    assert_eq!(look(&cluster, "cat copy.close"), "1\n2\n");
}

#[test]
fn a_steps_shared_output_fails_with_any_task_that_wrote_to_it() {
    let cluster =
        Cluster::start(env!("CARGO_BIN_EXE_weir"), r#"files = [{ path = "all", writer = "w" }]"#);
    in_dash(
        &cluster,
        r#"for end in true false true; do "$@" sh -c "seq 2; $end"; done > all; true"#,
    );
    cluster.wait_state(0, "all", "failed");
}

#[test]
fn a_scripts_output_outlasts_a_task_that_wrote_nothing() {
    let cluster = start();
    let scripts = [
        r#"exec > log; echo a; "$@" false; true"#,
        r#"{ "$@" false; echo a; } > log"#,
        r#""$@" sh -c '/bin/echo a; false' > log 2>&1; true"#,
        r#"{ echo a; "$@" false || "$@" true; } > log"#,
        r#"for word in a b; do echo a | "$@" grep $word || true; done > log"#,
        r#"{ echo a; "$@" false || true; } > log"#,
        r#"for word in b c; do echo a | "$@" grep $word || true; done > log; echo a >> log"#,
    ];
    for script in scripts {
        in_dash(&cluster, script);
        assert_eq!(look(&cluster, "cat log"), "a\n", "{script}");
    }
}

#[test]
fn a_file_written_through_another_mount_ends_with_its_task() {
    let cluster = start();
    let line = |name| {
        let path = cluster.path(1, name);
        format!("seq 2 > {path:?}; seq 3 4 >> {path:?}; cat {path:?}")
    };
    assert_eq!(cluster.task(0, "w", &line("good.exit")).succeeds(), "1\n2\n3\n4\n");
    assert_eq!(look(&cluster, "cat good.exit"), "1\n2\n3\n4\n");
    cluster.task(0, "w", &format!("{}; false", line("bad.exit"))).fails();
    cluster.task(2, "look", "cat bad.exit").fails_with(EIO);
}

#[test]
fn a_task_reads_what_it_has_written_through_another_mount() {
    let cluster = start();
    let other = cluster.path(1, "f.exit");
    let line = format!(
        "echo a > {other:?}; echo ready; read -r; cat f.exit; echo b >> f.exit; stat -c '%F %s' f.exit; \
         cp f.exit copy; cat copy; read -r; false"
    );
    let mut task = cluster.task(0, "w", &line);
    task.wait_for_output("ready");
    cluster.wait_state(0, "f.exit", "growing");
    let reader = cluster.task(0, "look", "cat f.exit");
    task.send_line("");
    task.wait_for_output("a\nregular file 4\na\nb\n");
    task.send_line("");
    task.fails();
    reader.fails_with(EIO);
}

#[test]
fn a_step_that_handles_errors_does_so_through_another_mount() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), "steps.h.handles_errors = true");
    cluster.task(0, "w", "echo 1 > bad; false").fails();
    let line = format!("cd {:?}; cat bad || seq 2 > out", cluster.mount(1));
    cluster.task(0, "h", &line).succeeds();
    assert_eq!(look(&cluster, "cat out"), "1\n2\n");
}
