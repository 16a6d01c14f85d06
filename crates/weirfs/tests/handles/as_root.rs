//! Tests that cut links, or take a capability away.

use super::*;

/// Node `near` has a view of `count` that lags, and takes a lock that other nodes can grant.
/// Both run `add` in a folder, and `near` has read `count` before the other's update.
fn add_behind_a_cut_link(run: impl Fn(&Cluster, usize, &str) -> weir_testkit::Running, add: &str) {
    let cluster = Cluster::builder(WEIR, PIPELINE).nodes(5).separate_networks().start();
    let status = cluster.status();
    let [root, far] = [0, 1].map(|group| {
        let leader = &status.more["catalog"]["groups"][group]["nodes"][0];
        (0..5).position(|node| leader == cluster.name(node)).expect("a leader")
    });
    let mut others = (0..5).filter(|node| ![root, far].contains(node));
    let (near, other) = (others.next().unwrap(), others.next().unwrap());
    // Folders at the top are spread over the shards, so some have another leader than the top.
    let folders = ["a", "b", "c", "d", "e", "f"];
    make(&cluster, "for f in {a..f}; do mkdir $f; : > $f/lock; echo 41 > $f.close; done");
    let line = |folder| add.replace("COUNT", &format!("../{folder}.close"));
    let mut slow = folders.map(|folder| {
        let first = format!("cd {folder}; read -r n < ../{folder}.close; ls; read -r");
        run(&cluster, near, &format!("{first}; {}", line(folder)))
    });
    slow.iter_mut().for_each(|it| drop(it.wait_for_output("lock")));
    cluster.network().drop_packets(&[far], &[near]);
    let fast = folders.map(|it| run(&cluster, other, &format!("cd {it}; {}", line(it))));
    drop(fast.map(weir_testkit::Running::succeeds));
    slow.iter_mut().for_each(|it| it.send_line(""));
    drop(slow.map(weir_testkit::Running::succeeds));
    cluster.network().heal();
    assert_eq!(cluster.task(other, "look", "cat *.close").succeeds(), "43\n".repeat(6));
}

#[test]
fn a_lock_that_a_child_takes_renews_its_shells_views() {
    let add = "{ flock 9; read -r n < COUNT; echo $((n + 1)) > COUNT; } 9< lock";
    add_behind_a_cut_link(Cluster::shell, add);
}

#[test]
fn a_lock_on_a_new_file_renews_its_tasks_views() {
    let add = "{ flock 9; read -r n < COUNT; echo $((n + 1)) > COUNT; rm new; } 9<> new";
    add_behind_a_cut_link(|cluster, node, line| cluster.task(node, "add", line), add);
}

#[test]
fn a_name_that_serves_as_a_lock_renews_its_makers_views() {
    for take in ["mkdir held", "(set -C; : > held)"] {
        let add = format!(
            "until {take}; do sleep .1; done; read -r n < COUNT; echo $((n + 1)) > COUNT; rm -r held"
        );
        add_behind_a_cut_link(|cluster, node, line| cluster.task(node, "add", line), &add);
    }
}

#[test]
fn a_hidden_program_that_declines_to_append_is_not_appended() {
    let source = r#"#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>
int main(void) {
    int fd = open("f", O_WRONLY | O_CREAT | O_APPEND, 0644), declines = 0x20;
    struct iovec patch = {"XX", 2};
    prctl(PR_SET_DUMPABLE, 0);
    if (write(fd, "aaaa", 4) != 4 || ftruncate(fd, 12)) return 1;
    return pwritev2(fd, &patch, 1, 6, declines) == 2 && lseek(fd, 0, SEEK_END) != 12;
}"#;
    let cluster = with_a_blind_node();
    cluster.shell(0, &format!("{BLIND} {}", compile(&cluster, source))).succeeds();
}

const BLIND: &str = "setpriv --bounding-set=-sys_ptrace";

/// Node 0 may not inspect a program that is not dumpable.
fn with_a_blind_node() -> Cluster {
    let cluster = start();
    cluster.kill(0);
    cluster.shell(1, &format!("cd /; {BLIND} \"$WEIR\" up")).succeeds();
    cluster.restart();
    cluster
}

#[test]
fn hidden_programs_appends_of_many_small_buffers_stay_whole() {
    let source = r#"#include <fcntl.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/uio.h>
int main(int count, char **words) {
    prctl(PR_SET_DUMPABLE, 0);
    int fd = open("records", O_RDWR | O_APPEND);
    struct iovec parts[1000];
    for (int at = 0; at < 1000; at++) parts[at] = (struct iovec){words[1], 1};
    puts("open"), fflush(stdout), getchar();
    for (int n = 0; n < 200; n++) if (writev(fd, parts, 1000) != 1000) return 1;
    puts("written"), fflush(stdout), getchar();
}"#;
    let cluster = with_a_blind_node();
    let program = compile(&cluster, source);
    make(&cluster, ": > records");
    let mut writers = ["a", "b"].map(|it| cluster.shell(0, &format!("{BLIND} {program} {it}")));
    for said in ["open", "written"] {
        writers.iter_mut().for_each(|writer| drop(writer.wait_for_output(said)));
        writers.iter_mut().for_each(|writer| writer.send_line(""));
    }
    drop(writers.map(weir_testkit::Running::succeeds));
    let records = look(&cluster, "cat records");
    let is_whole = |record: &&[u8]| record.iter().all(|&byte| byte == record[0]);
    assert_eq!(records.as_bytes().chunks(1000).filter(is_whole).count(), 400);
}

/// Node 0 is cut off while another removes `f`, so its view still has the name when the open begins.
#[test]
fn a_hidden_programs_truncation_makes_a_removed_name_only_if_it_may_create_it() {
    let builder = Cluster::builder(WEIR, PIPELINE).arg("--timeout=120s");
    let cluster = builder.separate_networks().start();
    cluster.kill(0);
    let mut server = cluster.command("nsenter");
    server.args(cluster.weir_command(Some(0)).get_args().take(2)).args(BLIND.split(' '));
    server.args([WEIR, "node", "--name", "n1"]);
    let server = cluster.spawn(server);
    cluster.wait_status("node 0", |it| it.healthy && it.nodes[0].pid == Some(server.pid()));
    for (flags, left) in [("0", "missing\n"), ("os.O_CREAT", "f\n")] {
        cluster.task(1, "make", "echo old > f").succeeds();
        let program = format!(
            "import ctypes, os
ctypes.CDLL(None).prctl(4, 0)  # PR_SET_DUMPABLE
os.stat('f'); print('ready', flush=True); input()
try: os.close(os.open('f', os.O_WRONLY | os.O_TRUNC | {flags}))
except FileNotFoundError: pass"
        );
        let mut late = cluster.shell(0, &format!("python3 -c \"{program}\""));
        late.wait_for_output("ready");
        cluster.network().partition(&[0], &[1, 2]);
        cluster.task(1, "remove", "rm f").succeeds();
        late.send_line("");
        late.assert_blocked();
        cluster.network().heal();
        late.succeeds();
        assert_eq!(look(&cluster, "ls f || echo missing"), left);
    }
}
