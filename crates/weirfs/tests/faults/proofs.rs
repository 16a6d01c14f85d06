//! What a 0 from `weir run` proves of files that its task did not open.

use weir_testkit::Cluster;

use crate::WEIR;

/// A paused node holds some of the commits up, and the writer's node dies as soon as the 0 is out.
#[test]
fn status_0_proves_the_commit_of_a_redirected_output_that_has_all_its_bytes() {
    let rules = r#"files = [{ path = "*/out", commit = { bytes = 5 } }]"#;
    let cluster = Cluster::builder(WEIR, rules).nodes(5).start();
    let line = format!(
        r#"for n in {{10..25}}; do mkdir $n; eval "exec $n> $n/out"; done
        "$WEIR" run --node {} --step w -- bash -ec 'echo; read -r; for n in {{10..25}}; do printf whole >&$n; done'
        echo proved; read -r"#,
        cluster.name(0)
    );
    let mut job = cluster.shell(0, &line);
    job.wait_for_output("\n");
    cluster.pause(1);
    job.send_line("");
    job.wait_for_output("proved");
    cluster.kill(0);
    cluster.resume(1);
    assert_eq!(cluster.task(2, "r", "cat {10..25}/out").succeeds(), "whole".repeat(16));
}

/// The shell closes it after the run, so the task has not met its rule.
#[test]
fn status_0_leaves_a_redirected_output_under_close_to_its_opener() {
    let cluster = Cluster::start(WEIR, r#"files = [{ path = "out", commit = "close" }]"#);
    let run = format!(r#""$WEIR" run --node {} --step w --"#, cluster.name(0));
    let mut job = cluster.shell(0, &format!("exec 3> out; {run} echo whole >&3; echo; read -r"));
    job.wait_for_output("\n");
    cluster.wait_state(1, "out", "growing");
    job.send_line("");
    job.succeeds();
    cluster.weir(&["wait", "out"]).succeeds();
    assert_eq!(cluster.task(1, "r", "cat out").succeeds(), "whole\n");
}
