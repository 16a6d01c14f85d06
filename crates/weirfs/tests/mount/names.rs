//! Renames between folders, hard links and named pipes.

use weir_testkit::{Cluster, wait_until};

const PIPELINE: &str = r#"
[[files]]
path    = "cal/*/*.vis"
writer  = "w"
readers = ["r"]
commit  = "close"
keep    = "until-read"

[[directories]]
path    = "cal/*"
writer  = "w"
readers = ["r"]
commit  = { files = 3 }

[[files]]
path    = "exit/*/*"
commit  = "exit"
"#;

fn cluster() -> Cluster {
    Cluster::start(env!("CARGO_BIN_EXE_weir"), PIPELINE)
}

fn python(code: &str) -> String {
    format!("python3 -c 'import os\n{code}'")
}

/// Eight folders are in all four shards, or nearly.
#[test]
fn files_in_every_state_are_renamed_between_any_folders() {
    let cluster = cluster();
    cluster.task(1, "w", "mkdir -p tmp cal/{0..7} exit/{0..7}; for i in {0..7}; do echo c > tmp/c$i; echo e > tmp/e$i; done").succeeds();
    let reader = cluster.task(2, "r", "for i in {0..7}; do cat cal/$i/*; done | xargs");
    let write = python(
        r#"
for i in range(8):
    with open("tmp/a", "w") as closed: closed.write("a\n")
    os.replace("tmp/a", f"cal/{i}/a.vis")
    with open("tmp/b", "w") as growing:
        growing.write("b"); growing.flush()
        os.replace("tmp/b", f"exit/{i}/b")
        os.replace(f"exit/{i}/b", f"cal/{i}/b.vis")
        growing.write("b\n")
    os.replace(f"tmp/c{i}", f"cal/{i}/c.vis")
    os.replace(f"tmp/e{i}", f"exit/{i}/e")
"#,
    );
    cluster.task(0, "w", &write).succeeds();
    assert_eq!(reader.succeeds().trim(), ["a bb c"; 8].join(" "));
    assert_eq!(
        cluster.task(1, "x", "ls tmp; cat exit/*/* | xargs").succeeds(),
        "e e e e e e e e\n"
    );
    cluster.wait_status("those that were read to be freed", |status| status.files.committed == 8);

    // The copies are repaired and claimed in the shards that the files went to.
    for node in 0..3 {
        cluster.wipe(node);
        cluster.restart();
        cluster.wait_healthy();
    }
    assert_eq!(cluster.task(1, "x", "cat exit/*/* | xargs").succeeds(), "e e e e e e e e\n");
}

#[test]
fn of_tasks_that_claim_a_file_by_renaming_it_one_succeeds() {
    let cluster = cluster();
    cluster.task(0, "w", "mkdir queue t{0..2}; cd queue; seq 60 | xargs touch").succeeds();
    let claim = |node| {
        let code = format!(
            "for n in range(1, 61):\n  try: os.rename(f\"queue/{{n}}\", f\"t{node}/{{n}}\"); print(n)\n  except FileNotFoundError: pass"
        );
        cluster.task(node, "w", &python(&code))
    };
    let claimed: String = [0, 1, 2].map(claim).map(|task| task.succeeds()).concat();
    assert_eq!(claimed.lines().count(), 60);
    assert_eq!(
        cluster
            .task(0, "x", "ls queue; find t? -type f -printf '%f\\n' | sort -u | wc -l")
            .succeeds(),
        "60\n"
    );
}

#[test]
fn a_folder_that_is_moved_to_another_takes_its_rule() {
    let cluster = cluster();
    let line = "mkdir cal; for i in {0..7}; do mkdir -p top$i/scan; for f in a b c; do echo $f > top$i/scan/$f.vis; done; done";
    cluster.task(0, "w", line).succeeds();
    cluster
        .task(1, "w", &python("for i in range(8): os.rename(f\"top{i}/scan\", f\"cal/{i}\")"))
        .succeeds();
    assert_eq!(cluster.task(2, "r", "cat cal/{0..7}/* | wc -l").succeeds(), "24\n");
}

#[test]
fn a_hard_link_publishes_a_file_once_and_never_hides_a_change() {
    let cluster = cluster();
    cluster.task(0, "w", "mkdir a b; echo old > a/committed").succeeds();
    let line = "echo new > a/tmp; ln a/tmp b/key; ! ln a/committed b/key 2>/dev/null; stat -c %h a/tmp b/key
        rm a/tmp; stat -c %h b/key; echo more >> b/key; ln a/committed b/second";
    assert_eq!(cluster.task(1, "w", line).succeeds(), "2\n2\n1\n");
    assert_eq!(cluster.task(2, "x", "cat b/key b/second").succeeds(), "new\nmore\nold\n");
    for name in ["a/committed", "b/second"] {
        let refused = cluster.task(2, "x", &format!("echo changed >> {name}")).wait();
        assert!(refused.stderr.contains("Operation not permitted"), "{refused}");
    }
    let line =
        "echo other > tmp; mv tmp a/committed; echo changed >> b/second; cat a/committed b/second";
    assert_eq!(cluster.task(0, "x", line).succeeds(), "other\nold\nchanged\n");
}

#[test]
fn what_rm_has_removed_is_gone_everywhere() {
    let cluster = cluster();
    let fill = "mkdir -p n/{1,2}/in; for d in n/* n/*/in; do (cd $d; seq 300 | xargs touch); done";
    cluster.task(0, "w", fill).succeeds();
    cluster.shell(1, "rm -r n/1").succeeds();
    assert_eq!(cluster.task(2, "x", "ls n").succeeds(), "2\n");
    assert_eq!(cluster.status().files.committed, 600);

    // Without a quorum nothing is logged, so it must not end.
    cluster.pause(0);
    cluster.pause(2);
    let remover = cluster.shell(1, "rm -r n; touch $SCRATCH/removed");
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(!cluster.scratch().join("removed").exists());
    cluster.resume(0);
    cluster.resume(2);
    remover.succeeds();
    let scratch = format!("{fill}; rm -r n; ls");
    assert_eq!(cluster.task(2, "w", &scratch).succeeds(), "");
    assert_eq!(cluster.status().files.committed, 0);
}

#[test]
fn another_steps_task_cannot_rename_a_growing_file_out_of_its_rule() {
    let cluster = cluster();
    let line = "mkdir -p exit/1; cd exit/1; seq 5 > f; touch $SCRATCH/half
        until [ -e $SCRATCH/go ]; do sleep 0.05; done; seq 5 >> f";
    let writer = cluster.task(0, "w", line);
    wait_until("half of it", || cluster.scratch().join("half").exists());
    let refused = cluster.task(0, "r", "mv exit/1/f mine").wait();
    assert!(refused.stderr.contains("Device or resource busy"), "{refused}");
    let reader = cluster.task(0, "r", "mv exit/1 mine; touch $SCRATCH/moved; wc -l < mine/f");
    wait_until("the folder's rename", || cluster.scratch().join("moved").exists());
    std::thread::sleep(std::time::Duration::from_millis(500));
    std::fs::write(cluster.scratch().join("go"), "").unwrap();
    writer.succeeds();
    assert_eq!(reader.succeeds(), "10\n");
}

#[test]
fn a_named_pipe_joins_the_programs_of_a_node() {
    let cluster = cluster();
    cluster.task(0, "w", "mkdir a b; mkfifo -m 640 a/pipe; mv a/pipe b").succeeds();
    let reader =
        cluster.task(1, "r", "stat -c '%F %a' b/pipe; touch $SCRATCH/reading; wc -c < b/pipe");
    wait_until("the reader", || cluster.scratch().join("reading").exists());
    cluster.task(1, "w", "head -c 1000000 /dev/zero > b/pipe").succeeds();
    assert_eq!(reader.succeeds(), "fifo 640\n1000000\n");
    assert_eq!(cluster.task(2, "x", "find b -type p; rm b/pipe; ls b").succeeds(), "b/pipe\n");
}
