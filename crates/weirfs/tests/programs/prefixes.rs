//! A task that stops at the size that `stat` gave is failed. Pollers and followers are not.

use weir_testkit::{Cluster, Running};

use crate::STOPPED;

const PIPELINE: &str = r#"
[[files]]
path = "*.in"
writer = "w"
readers = ["r"]
commit= "close"
stream = true

[[files]]
path = "*.exit"
commit = "exit"
"#;

/// Has written "hello", and adds each line that it is sent, until an empty one.
fn writer(cluster: &Cluster, path: &str) -> Running {
    let line = "printf hello; while read -r more && [[ $more ]]; do printf $more; done";
    let writer = cluster.task(0, "w", &format!("exec > {path}; {line}"));
    cluster.wait_safe_bytes(1, path, 5);
    writer
}

fn finish(mut writer: Running, more: &str) {
    writer.send_line(&format!("{more}\n"));
    writer.succeeds();
}

#[test]
fn a_task_that_stops_there_fails_with_its_outputs() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    let stop = "head -c $(stat -c %s a.in) a.in";
    let line = format!("echo early > before; {stop} > closed; cp closed kept.exit");
    cluster.task(1, "r", &line).fails_with(STOPPED);
    let states = ["before", "closed", "kept.exit"].map(|path| cluster.state(1, path).unwrap());
    assert_eq!(states, ["committed", "failed", "failed"]);

    let code = r#"n = os.path.getsize("a.in"); print(flush=True)
with open("a.in") as source, open(sys.argv[1], "w") as copy: copy.write(source.read(n))"#;
    let copy = |name| format!("exec python3 -c 'import os, sys; {code}' {name}");
    let mut readers = [cluster.task(1, "r", &copy("listed")), cluster.shell(1, &copy("lone"))];
    readers.iter_mut().for_each(|reader| drop(reader.wait_for_output("\n")));
    finish(writer, "world");
    let [listed, lone] = readers;
    listed.fails_with(STOPPED);
    lone.succeeds();
    cluster.wait_state(0, "listed", "failed");
    cluster.wait_state(0, "lone", "failed");
    assert!(cluster.weir(&["why", "lone"]).stdout.contains("read only 5 bytes of a.in"));
}

/// A busy poller gets its sizes from shared memory, without the server's knowing.
#[test]
fn a_busy_poller_that_stops_there_fails_too() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = writer(&cluster, "a.in");
    let code = r#"import os
for _ in range(10_000): os.stat("a.in")
print(flush=True)
while (size := os.path.getsize("a.in")) < 8: pass
os.read(os.open("a.in", os.O_RDONLY), size)"#;
    let mut reader = cluster.task(1, "r", &format!("python3 -c '{code}'"));
    reader.wait_for_output("\n");
    writer.send_line("big");
    reader.fails_with("read only 8 bytes of a.in");
    finish(writer, "end");
}

#[test]
fn pollers_and_followers_are_left_alone() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = writer(&cluster, "a.in");
    for line in [
        "ls -l; stat a.in",
        "stat a.in; head -c 2 a.in",
        "head -c $(getfattr --only-values -n user.weir.safe_bytes a.in) a.in",
    ] {
        cluster.task(1, "r", line).succeeds();
    }

    // It opens the file anew for each piece, and never reads an end-of-file.
    let line = "at=0; while ((at < 11)); do
        size=$(stat -c %s a.in); ((size > at)) || continue
        dd if=a.in bs=1 skip=$at count=$((size - at)) of=piece-$at status=none; at=$size; echo $at
    done";
    let mut follower = cluster.task(1, "r", line);
    follower.wait_for_output("5\n");
    writer.send_line("big");
    cluster.wait_state(0, "piece-0", "committed");
    follower.wait_for_output("8\n");
    finish(writer, "end");
    follower.succeeds();
    assert_eq!(cluster.shell(2, "cat piece-*").succeeds(), "hellobigend");
}

#[test]
fn a_size_that_turns_out_to_be_the_whole_is_no_fault() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = writer(&cluster, "a.in");
    let line = "head -c $(stat -c %s a.in) a.in > copy; echo copied; read -r";
    let mut reader = cluster.task(1, "r", line);
    reader.wait_for_output("copied");
    writer.send_line("");
    writer.succeeds();
    assert_eq!(cluster.shell(2, "cat copy").succeeds(), "hello");
    reader.send_line("");
    reader.succeeds();
}

#[test]
fn a_program_under_another_name_is_not_misled() {
    let cluster = crate::cluster(PIPELINE).start();
    let writer = writer(&cluster, "a.in");
    let start = |(program, arguments): (&str, &str)| {
        let copy = format!("$SCRATCH/my-{program}");
        let line = format!("cp $(type -P {program}) {copy}; echo; {copy} {arguments}");
        let mut reader = cluster.task(1, "r", &line);
        reader.wait_for_output("\n");
        reader.assert_blocked();
        reader
    };
    let ways = [("wc", "-c < a.in"), ("tail", "-c 3 a.in"), ("tar", "c a.in | tar xO")];
    let readers = ways.map(start);
    finish(writer, "world");
    assert_eq!(readers.map(Running::succeeds), ["\n10\n", "\nrld", "\nhelloworld"]);
}

#[test]
fn tar_under_another_name_does_not_take_an_unfinished_file_for_empty() {
    let cluster = crate::cluster(PIPELINE).start();
    let mut writer = cluster.task(0, "w", "exec 3> a.in; echo; read -r; printf late >&3");
    writer.wait_for_output("\n");
    let line = "cp $(type -P tar) $SCRATCH/pack; echo; $SCRATCH/pack c a.in | tar xO";
    let mut reader = cluster.task(1, "r", line);
    reader.wait_for_output("\n");
    reader.assert_blocked();
    writer.send_line("");
    writer.succeeds();
    assert_eq!(reader.succeeds(), "\nlate");
}
