//! The caps hold, whatever the load.

use weir_testkit::wait_until;

use super::*;

const STREAMED: &str = r#"
    [[files]]
    path = "*.vis"
    writer = "ingest"
    readers = ["calibrate"]
    commit= "close"
    stream = true
"#;

/// Holds 10,000 files open, and writes or checks 8 KiB of each in turn.
const MANY_FILES: &str = r#"
import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (10_100, 10_100))
noise = memoryview(open(os.environ["SCRATCH"] + "/noise", "rb").read(1 << 24))
writes = sys.argv[1] == "write"
flags = os.O_WRONLY | os.O_CREAT if writes else os.O_RDONLY
files = [os.open(f"{n}.vis", flags) for n in range(10_000)]
for turn in range(2):
    for n, file in enumerate(files):
        part = noise[n * 1001 + turn * 8192 :][:8192]
        assert os.write(file, part) == 8192 if writes else os.read(file, 8192) == part
    print(f"turn {turn}", flush=True)
input()
for file in files:
    assert writes or os.read(file, 1) == b""
    os.close(file)
"#;

#[test]
fn ten_thousand_open_files_fit_under_the_smallest_cap() {
    let cluster = start(small(STREAMED, "2GiB"));
    std::fs::write(cluster.scratch().join("many.py"), MANY_FILES).unwrap();
    let mut writer = cluster.task(0, "ingest", "python3 $SCRATCH/many.py write");
    let two_turns =
        |task: &mut Running| ["turn 0", "turn 1"].map(|turn| task.wait_for_output(turn));
    two_turns(&mut writer);
    let mut reader = cluster.task(1, "calibrate", "python3 $SCRATCH/many.py read");
    two_turns(&mut reader);
    let large = |n| format!("bytes {n} 60M > {n}.big; check {n}.big {n} 60M");
    let others: Vec<_> = (0..8).map(|n| shell(&cluster, 0, &large(n))).collect();
    others.into_iter().for_each(|other| drop(other.succeeds()));
    writer.send_line("");
    writer.succeeds();
    reader.send_line("");
    reader.succeeds();
    assert_within_cap(&cluster, 0..3);
}

#[test]
fn a_night_of_twenty_times_memory_spills_and_gives_the_disk_back() {
    let cluster = start(small(STREAMED, "4GiB"));
    let each = |step: &str, shift: usize, action: &str| -> Vec<_> {
        let line = |node| format!("for n in $(seq {node} 3 47); do {action}; done");
        (0..3).map(|node| task(&cluster, (node + shift) % 3, step, &line(node))).collect()
    };
    let writers = each("ingest", 0, "bytes $n 40M > $n.vis");
    let followers = each("calibrate", 1, "check $n.vis $n 40M; sleep 0.05");
    writers.into_iter().chain(followers).for_each(|task| drop(task.succeeds()));
    let latecomers = each("calibrate", 2, "check $n.vis $n 40M");
    latecomers.into_iter().for_each(|task| drop(task.succeeds()));
    assert_within_cap(&cluster, 0..3);

    let on_disk = || (0..3).map(|node| bytes_on_disk(&cluster, node)).sum::<u64>();
    assert!(on_disk() > 2 * 48 * 40 * MIB - 3 * 32 * MIB);
    cluster.shell(1, "rm *.vis").succeeds();
    wait_until("the disk to be empty", || on_disk() == 0);
}

#[test]
fn a_reader_that_has_stopped_holds_up_nobody() {
    let cluster = start(small(STREAMED, "1GiB"));
    let line = "exec 3< 1.vis; head -c 1 <&3 > /dev/null; echo started; read -r; \
                cat <&3 | cmp - <(bytes 1 120M | tail -c +2)";
    let mut slow = task(&cluster, 1, "calibrate", line);
    let line = "{ bytes 1 1M; read -r; bytes 1 120M | tail -c +1048577; } > 1.vis";
    let mut writer = task(&cluster, 0, "ingest", line);
    slow.wait_for_output("started");
    let others = [1, 2].map(|node| task(&cluster, node, "calibrate", "check 1.vis 1 120M"));
    writer.send_line("");
    writer.succeeds();
    others.into_iter().for_each(|reader| drop(reader.succeeds()));
    slow.send_line("");
    slow.succeeds();
}

/// Makes 2,000 writes of 200 KiB at once, each to its own file, or checks the files.
const MANY_WRITERS: &str = r#"
import os, resource, sys, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (2_100, 2_100))
noise = memoryview(open(os.environ["SCRATCH"] + "/noise", "rb").read(1 << 24))
parts = [noise[n * 1001 :][: 200 << 10] for n in range(2_000)]
if sys.argv[1] == "check":
    sys.exit(not all(open(f"{n}.dat", "rb").read() == part for n, part in enumerate(parts)))
files = [os.open(f"{n}.dat", os.O_WRONLY | os.O_CREAT) for n in range(len(parts))]
threading.stack_size(256 << 10)
threads = [threading.Thread(target=os.write, args=pair) for pair in zip(files, parts)]
for step in (threading.Thread.start, threading.Thread.join):
    list(map(step, threads))
list(map(os.close, files))
"#;

#[test]
fn two_thousand_stalled_writers_fit_under_the_smallest_cap() {
    let cluster = start(small("", "1GiB"));
    std::fs::write(cluster.scratch().join("many.py"), MANY_WRITERS).unwrap();
    let squatters = block_spilling(&cluster, 0);
    let writers = cluster.task(0, "ingest", "python3 $SCRATCH/many.py write");
    cluster.wait_status("the stalls", |status| total(status, "stalled_writers") > 1_800);
    squatters.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    writers.succeeds();
    cluster.shell(2, "python3 $SCRATCH/many.py check").succeeds();
    assert_within_cap(&cluster, 0..3);
}

/// As `MANY_WRITERS`, but it notes each write that gets `ENOSPC`, whose file must then have failed.
const CROWD: &str = r#"
import errno, os, resource, sys, threading
resource.setrlimit(resource.RLIMIT_NOFILE, (2_100, 2_100))
noise = memoryview(open(os.environ["SCRATCH"] + "/noise", "rb").read(1 << 24))
parts = [noise[n * 1001 :][: 200 << 10] for n in range(2_000)]
files = [os.open(f"{n}.dat", os.O_WRONLY | os.O_CREAT) for n in range(len(parts))]
outcomes = {}
def write(n):
    try:
        outcomes[n] = os.write(files[n], parts[n]) - len(parts[n])
    except OSError as error:
        outcomes[n] = error.errno
threading.stack_size(256 << 10)
threads = [threading.Thread(target=write, args=[n]) for n in range(len(parts))]
list(map(threading.Thread.start, threads))
print("started", flush=True)
list(map(threading.Thread.join, threads))
assert set(outcomes.values()) == {0, errno.ENOSPC}
for n, outcome in outcomes.items():
    try:
        os.close(files[n])
        assert open(f"{n}.dat", "rb").read() == parts[n] and outcome == 0
    except OSError:
        assert outcome == errno.ENOSPC
print("checked", flush=True)
"#;

#[test]
fn stalled_writes_that_fit_neither_the_disk_nor_the_cap_are_refused() {
    let cluster = start(small("", "1GiB"));
    std::fs::write(cluster.scratch().join("crowd.py"), CROWD).unwrap();
    let _disk = give_small_disk(&cluster, 0, "600M");
    let hog = spill_dir(&cluster, 0).join("hog");
    std::fs::write(&hog, vec![1; 590 << 20]).unwrap();
    let mut writers = cluster.task(0, "ingest", "python3 $SCRATCH/crowd.py");
    writers.wait_for_output("started");
    stalls::wait_until_full(&cluster, 50);
    assert!(cluster.logs().contains("the write has nowhere to wait"));

    std::fs::remove_file(hog).unwrap();
    writers.wait_for_output("checked");
    assert_within_cap(&cluster, 0..3);
}
