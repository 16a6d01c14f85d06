//! Files that are closed, and wait for their task's end.

use super::*;

/// The smallest node can keep 10,240 awake.
const FILES: usize = 15_000;

/// Eight at a time, each with its number.
fn write(folder: &str) -> String {
    let each = format!(r#"open F, ">{folder}/$_" or die $!; print F "$_\n"; close F or die $!"#);
    let share = format!("perl -e 'for (grep $_ % 8 == $ARGV[0], 1..{FILES}) {{ {each} }}'");
    format!("mkdir {folder}; seq 0 7 | xargs -P8 -n1 {share}")
}

#[test]
fn a_task_leaves_more_closed_than_a_node_could_keep_open() {
    let cluster = small("files = [{ path = '*/*', writer = 'w' }]", "1GiB").nodes(5).start();
    let change = "echo 0 >> part/1; rm part/2; mv part/3 part/2; touch -d @7 part/4; mv part all";
    let mut writer =
        cluster.task(0, "w", &format!("{}; {change}; echo ready; read -r", write("part")));
    writer.wait_for_output("ready");
    assert_eq!(cluster.status().files.committed, 0);
    cluster.shell(0, "rm all/5").succeeds();
    writer.send_line("");
    writer.succeeds();
    assert_within_cap(&cluster, 0..5);

    cluster.kill(0);
    let check = format!(
        "cd all; cat 1 2 4; stat -c %Y 4; ls | wc -l; seq 6 50 {FILES} | xargs cat | cmp - <(seq 6 50 {FILES})"
    );
    assert_eq!(cluster.task(1, "r", &check).succeeds(), format!("1\n0\n3\n4\n7\n{}\n", FILES - 2));
}

#[test]
fn they_all_fail_with_their_task_and_keep_their_bytes() {
    let cluster = small("", "1GiB").nodes(5).start();
    cluster.task(0, "w", &format!("{}; exit 1", write("d"))).fails();
    assert_eq!(cluster.status().files.failed, FILES as u64);
    assert_within_cap(&cluster, 0..5);
    cluster.weir(&["accept", "d/1", "d/9000"]).succeeds();
    assert_eq!(cluster.shell(1, "cat d/1 d/9000").succeeds(), "1\n9000\n");
}
