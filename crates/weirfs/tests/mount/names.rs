//! Renames between folders, hard links and named pipes.

use weir_testkit::{Cluster, wait_until};

const PIPELINE: &str = r#"
[steps.r]
sink = true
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
commit  = { files = 3, matching = "*" }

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
fn the_names_of_a_hard_link_share_their_attributes_and_refuse_an_exclusive_lock() {
    let cluster = cluster();
    let make = "mkdir {0..7}; echo a > 0/f; for i in {1..7}; do ln 0/f $i/f; done
        touch -cd @1000 3/f; chmod 640 5/f";
    cluster.task(0, "w", make).succeeds();
    let look = |node| cluster.task(node, "x", "stat -c '%a %Y' */* | uniq -c | xargs").succeeds();
    assert_eq!(look(1), "8 640 1000\n");
    cluster.task(1, "x", "mv 1/f 2/moved; chmod 600 7/f; touch -cd @2000 2/moved").succeeds();
    assert_eq!(look(2), "8 600 2000\n");
    let racers = [(0, "604 0/f"), (0, "644 3/f"), (1, "660 4/f")].map(|(node, change)| {
        cluster.task(node, "x", &format!("for _ in {{1..10}}; do chmod {change}; done"))
    });
    drop(racers.map(|racer| racer.succeeds()));
    assert!(look(2).starts_with("8 "));
    // It would not keep out those who lock another of the names.
    cluster.task(0, "x", "flock -s 0/f true; flock 0/f true").fails_with("Operation not permitted");
}

/// The watcher asks for one end of each rename until that changes, and then for the other.
#[test]
fn a_task_on_another_node_sees_both_ends_of_a_rename_at_once() {
    let cluster = cluster();
    let make = "mkdir {0..7}; for i in {0..199}; do echo > $((i % 8))/$i; done; mkfifo $SCRATCH/go";
    cluster.task(0, "w", make).succeeds();
    let each = r#"for i in range(200):
    old, new = f"{i % 8}/{i}", f"{(i + 1 + i % 7) % 8}/{i}""#;
    let go = r#"go = os.environ["SCRATCH"] + "/go""#;
    let rename =
        format!("{go}; go = open(go, \"rb\", 0)\n{each}\n    go.read(1); os.rename(old, new)");
    let watch = format!(
        r#"{go}; go = open(go, "wb", 0)
def has(path): return os.path.basename(path) in os.listdir(os.path.dirname(path))
{each}
    assert has(old) and not has(new); go.write(b".")
    while has(old) if i % 3 == 0 else not has(new): pass
    assert has(new) if i % 3 == 0 else not has(old), i"#
    );
    let renamer = cluster.task(0, "w", &python(&rename));
    cluster.task(1, "x", &python(&watch)).succeeds();
    renamer.succeeds();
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
