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

const EPERM: &str = "Operation not permitted";

#[test]
fn a_task_changes_nothing_through_another_mount() {
    let cluster = start();
    make(&cluster, "mkdir -p d/empty; echo old | tee d/f d/open");
    let tree = "find d -printf '%p %m\\n' | sort; stat -c %y d/f d/empty; cat d/f";
    let before = look(&cluster, tree);
    let mut writer = cluster.shell(1, "exec 3> d/open; echo old >&3; echo ready; read -r");
    writer.wait_for_output("ready");
    let changes = [
        "echo new > new",
        "echo new > f",
        "echo new >> f",
        "/bin/echo new 1<> f",
        "echo new >> open",
        "/bin/echo new 1<> open",
        "truncate -s 1 f",
        "python3 -c 'import os; os.truncate(\"open\", 1)'",
        "chmod 600 f",
        "chmod 600 open",
        "touch -d 2001-01-01 empty",
        "mv f moved",
        "mv empty moved",
        "ln f twin",
        "ln -s f link",
        "mkdir folder",
        "rm f",
        "rmdir empty",
    ];
    for change in changes {
        let line = format!("cd {:?}; {change}", cluster.path(1, "d"));
        cluster.task(0, "w", &line).fails_with(EPERM);
    }
    writer.send_line("");
    writer.succeeds();
    assert_eq!(look(&cluster, tree), before);
    assert_eq!(look(&cluster, "cat d/open"), "old\n");
    assert!(cluster.weir(&["why", "d/f"]).stdout.contains("use $WEIR_MOUNT"));
}

#[test]
fn a_task_that_ignores_another_mounts_refusal_commits_nothing_more() {
    let cluster = start();
    make(&cluster, "echo whole > whole");
    cluster.task(0, "w", "echo half > bad; false").fails();
    let mut writer = cluster.task(2, "w", "echo a > f.exit; echo ready; read -r");
    writer.wait_for_output("ready");
    for used in ["cat whole", "cat f.exit", "cat bad", "ls", "touch new"] {
        let other = cluster.mount(1);
        let line = format!("(cd {other:?}; {used}) || true; echo 1 > out.close || true");
        let ended = cluster.task(0, "w", &line).wait();
        assert_eq!(ended.status.code(), Some(125), "{used}");
        assert!(ended.stderr.contains(EPERM) && ended.stderr.contains("use $WEIR_MOUNT"), "{used}");
        cluster.shell(2, "cat out.close").fails();
    }
    writer.send_line("");
    writer.succeeds();
}

/// Starts a task on the node that `weir add` has made.
fn on_n4(cluster: &Cluster, line: &str) -> weir_testkit::Running {
    let line = format!("cd $WEIR_MOUNT; {line}");
    cluster.spawn_weir(&["run", "--step", "w", "--node", "n4", "--", "bash", "-c", &line])
}

#[test]
fn an_older_nodes_refusal_fails_a_task_of_an_added_node() {
    let cluster = start();
    cluster.weir(&["add"]).succeeds();
    make(&cluster, "echo whole > whole");
    let line = format!("cat {:?}/whole; echo 1 > out.close; true", cluster.mount(0));
    let ended = on_n4(&cluster, &line).wait();
    assert_eq!(ended.status.code(), Some(125));
    assert!(ended.stderr.contains(EPERM) && ended.stderr.contains("use $WEIR_MOUNT"));
    cluster.shell(2, "cat out.close").fails();
}

#[test]
fn an_older_node_refuses_only_once_it_can_read_which_nodes_there_are() {
    let cluster = start();
    cluster.weir(&["add"]).succeeds();
    let mut task =
        on_n4(&cluster, &format!("echo ready; read -r; ls {:?}; true", cluster.mount(0)));
    task.wait_for_output("ready");
    let (list, aside) = (cluster.folder().join("cluster.toml"), cluster.folder().join("aside"));
    std::fs::rename(&list, &aside).unwrap();
    task.send_line("");
    weir_testkit::wait_until("it waits", || cluster.logs().contains("waits to be refused"));
    std::fs::rename(aside, list).unwrap();
    assert_eq!(task.wait().status.code(), Some(125));
}

#[test]
fn an_older_node_follows_a_link_into_an_added_nodes_mount() {
    let cluster = start();
    cluster.weir(&["add"]).succeeds();
    let links = "ln -s $WEIR_MOUNT/good to-good && ln -s $WEIR_MOUNT/bad to-bad";
    on_n4(&cluster, &format!("echo whole > good && {links}")).succeeds();
    on_n4(&cluster, "echo half > bad; false").fails();
    cluster.shell(0, "$WEIR wait to-good").succeeds();
    cluster.shell(0, "$WEIR wait to-bad").fails();
}

#[test]
fn another_mount_tells_a_task_neither_half_a_size_nor_that_a_late_input_is_missing() {
    let rules = r#"files = [{ path = "raw/*/*", writer = "i", readers = ["w"] }]
        directories = [{ path = "cal/*", readers = ["w"], commit = { files = 1, matching = "*" } }]"#;
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), rules);
    let line = "mkdir -p raw/1 cal; ln -s $WEIR_MOUNT far; echo a > raw/1/a; echo ready; read -r";
    let mut writer = cluster.task(1, "i", line);
    writer.wait_for_output("ready");
    let looks = [
        "stat -c %s far/raw/1/a",
        "test -e far/raw/1/b",
        "cat far/raw/1/b",
        "cat far/raw/2/a",
        "ls far/cal/1",
    ];
    for look in looks {
        let ended = cluster.task(0, "w", &format!("{look} || true")).wait();
        assert_eq!(ended.status.code(), Some(125), "{look}");
        assert!(ended.stdout.is_empty() && ended.stderr.contains("use $WEIR_MOUNT"), "{look}");
    }
    // So a task may still be started from a folder there.
    cluster.task(0, "w", "cd far/raw/1; bash -c 'test ! -e ../../no-input'").succeeds();
    writer.send_line("");
    writer.succeeds();
}

#[test]
fn a_task_is_not_started_with_what_a_shell_has_opened_in_another_mount() {
    let cluster = start();
    let run = |node| format!("$WEIR run --node {} --step w --", cluster.name(node));
    for redirection in ["> f", "2>&1 >> f", "< f", "7< f"] {
        let ended = cluster.shell(1, &format!("{} touch ran {redirection}", run(0))).wait();
        let said = ended.stdout + &ended.stderr;
        assert!(!ended.status.success() && said.contains("give --node"), "{redirection}: {said}");
    }
    let run = run(1);
    for shell in ["bash", "dash"] {
        let script = format!(
            r#"{run} seq 2 > {shell}; {run} sh -c "echo 3; echo 4 >> /dev/stdout" >> {shell}
               {run} sh -c "echo 5 > /dev/stdout" > {shell}.again; true"#
        );
        cluster.shell(1, &format!("{shell} -ec '{script}'")).succeeds();
        assert_eq!(look(&cluster, &format!("cat {shell} {shell}.again")), "1\n2\n3\n4\n5\n");
    }
}

#[test]
fn a_step_that_handles_errors_does_so_through_another_mount() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), "steps.h.handles_errors = true");
    cluster.task(0, "w", "echo 1 > bad; false").fails();
    cluster.task(0, "h", &format!("(cat {:?} || seq 2) > out", cluster.path(1, "bad"))).succeeds();
    assert_eq!(look(&cluster, "cat out"), "1\n2\n");
}
