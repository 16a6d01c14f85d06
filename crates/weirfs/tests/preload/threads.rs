//! Programs with threads are lent rings, and get what they get from a plain file.

use weir_testkit::{Cluster, wait_until};

use crate::{builder_of, builder_with, python};

fn cluster() -> Cluster {
    with_streams(builder_with("handles_errors = true").start())
}

fn with_streams(cluster: Cluster) -> Cluster {
    std::fs::write(cluster.scratch().join("streams.c"), include_str!("streams.c")).unwrap();
    cluster.shell(0, "cc -O1 -pthread $SCRATCH/streams.c -o $SCRATCH/streams").succeeds();
    cluster
}

fn run(cluster: &Cluster, step: &str, arguments: &str) -> weir_testkit::Running {
    cluster.task((step == "r").into(), step, &format!("exec $SCRATCH/streams {arguments}"))
}

/// No step of it declares anything.
fn undeclared() -> Cluster {
    builder_of("files = [{ path = '*.{exit,once,dat}', writer = 'w', readers = ['r'] }]").start()
}

/// `WEIR_SEEDS=100..200` draws others.
fn seeds() -> std::ops::Range<u32> {
    let text = std::env::var("WEIR_SEEDS").unwrap_or("0..3".into());
    let (start, end) = text.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn seeded_streams_with_threads_forks_and_signals_match_a_plain_file() {
    assert_streams_match(&cluster());
}

#[test]
fn so_do_those_of_a_step_that_may_make_raw_calls() {
    assert_streams_match(&with_streams(undeclared()));
}

fn assert_streams_match(cluster: &Cluster) {
    for seed in seeds() {
        let plain = |line: &str| cluster.shell(0, &format!("cd $SCRATCH; {line}")).succeeds();
        let written = run(cluster, "w", &format!("write {seed} .")).succeeds();
        assert_eq!(written, plain(&format!("./streams write {seed} .")), "seed {seed}");
        assert_eq!(cluster.shell(2, "cksum *.exit").succeeds(), plain("cksum *.exit"));
        let read = run(cluster, "r", &format!("read {seed} .")).succeeds();
        assert_eq!(read, plain(&format!("./streams read {seed} .")), "seed {seed}");
        cluster.shell(0, "rm *.exit").succeeds();
    }
}

/// Compiles `turns.c`, and gives the line that runs it.
fn turns(cluster: &Cluster) -> impl Fn(&str, u32, &str) -> String {
    std::fs::write(cluster.scratch().join("turns.c"), include_str!("turns.c")).unwrap();
    cluster.shell(0, "cc -O1 -pthread $SCRATCH/turns.c -o $SCRATCH/turns").succeeds();
    |verb, seed, folder| format!("mkdir -p {folder}; exec $SCRATCH/turns {verb} {seed} {folder}")
}

#[test]
fn seeded_calls_on_one_descriptor_beside_dup2_forks_and_signals_move_each_record_once() {
    let rules = |stream| {
        format!("{{ path = '{stream}/*/*', writer = 'w', readers = ['r'], stream = {stream} }}")
    };
    let steps = "steps = { w.raw_closes = false, r.raw_closes = false }";
    let cluster =
        builder_of(&format!("{steps}\nfiles = [{}, {}]", rules(false), rules(true))).start();
    let line = turns(&cluster);
    for seed in seeds() {
        let folder = format!("{}/{seed}", seed % 2 == 1);
        for (node, step, verb) in [(0, "w", "write"), (1, "r", "read")] {
            let plain = cluster.shell(0, &line(verb, seed, "$SCRATCH/plain")).succeeds();
            let said = cluster.task(node, step, &line(verb, seed, &folder)).succeeds();
            assert_eq!(said, plain.replace("by the", "past the"), "{verb}, seed {seed}");
        }
    }
}

#[test]
fn so_do_they_beside_a_raw_dup2_in_a_step_that_declares_nothing() {
    let cluster = undeclared();
    let line = turns(&cluster);
    let line = |verb, folder| format!("export RAW=1; {}", line(verb, seeds().start, folder));
    for (node, step, verb) in [(0, "w", "write"), (1, "r", "read")] {
        let plain = cluster.shell(0, &line(verb, "$SCRATCH/plain")).succeeds();
        assert_eq!(cluster.task(node, step, &line(verb, ".")).succeeds(), plain, "{verb}");
    }
    wait_until("the log has advice", || cluster.logs().contains("step w makes small calls"));
}

#[test]
fn a_stream_needs_no_declaration_until_its_program_asks_for_its_descriptor() {
    let cluster = undeclared();
    std::fs::write(cluster.scratch().join("private.cpp"), include_str!("private.cpp")).unwrap();
    cluster.shell(0, "c++ -pthread $SCRATCH/private.cpp -o $SCRATCH/private").succeeds();
    for kind in ["c", "c++"] {
        for (step, verb) in [("w", "write"), ("r", "read")] {
            let said = cluster.task(0, step, &format!("$SCRATCH/private {kind} {verb} {kind}.dat"));
            assert_eq!(said.succeeds(), "past the kernel\nby the kernel\n", "{kind} {verb}");
        }
    }
}

#[test]
fn nor_does_a_call_that_names_its_offset() {
    let cluster = undeclared();
    let program = |flags, kind, call| {
        format!(
            "threading.Thread(target=time.sleep, args=[99], daemon=True).start()
fd, offsets = os.open('a.dat', {flags}), iter(range(0, 32 * MIB, PAGE))
def move(at): assert {call}
until_in_ring('{kind}', lambda: move(next(offsets)))
for at in offsets: move(at)"
        )
    };
    let write = program("CREATE", "syscw", "os.pwrite(fd, pattern(at, PAGE), at) == PAGE");
    python(&cluster, 0, "w", &write).succeeds();
    let read = program("os.O_RDONLY", "syscr", "os.pread(fd, PAGE, at) == pattern(at, PAGE)");
    python(&cluster, 1, "r", &read).succeeds();
}

#[test]
fn a_file_that_gets_the_number_of_a_stream_after_a_raw_close_gets_its_own_bytes() {
    let cluster = undeclared();
    std::fs::write(cluster.scratch().join("swept.c"), include_str!("swept.c")).unwrap();
    cluster.shell(0, "cc -O1 -pthread $SCRATCH/swept.c -o $SCRATCH/swept").succeeds();
    for call in ["pwrite", "write", "dprintf"] {
        let said = cluster.task(0, "w", &format!("$SCRATCH/swept {call} {call}.dat $SCRATCH/b"));
        assert_eq!(said.succeeds(), "first second\n".repeat(8), "{call}");
    }
}

#[test]
fn a_kill_beside_threads_that_write_fails_their_files() {
    let cluster = cluster();
    cluster.task(0, "w", &turns(&cluster)("die", 0, ".")).fails();
    ["0.once", "1.once"].into_iter().for_each(|path| cluster.wait_state(1, path, "failed"));
}

#[test]
fn a_follower_waits_only_for_the_bytes_that_it_has_asked_for() {
    let cluster = cluster();
    let bytes = (6 << 20) + 8192;
    let mut writer =
        python(&cluster, 0, "w", &format!("write_all('a.stream', {bytes}, 8192, True)"));
    writer.wait_for_output("paused");
    // It has the bytes here, so that a refill is sure to find some waiting.
    cluster.task(1, "r", &format!("head -c {bytes} a.stream > /dev/null")).succeeds();
    let mut reader = run(&cluster, "r", &format!("follow a.stream {bytes}"));
    assert_eq!(reader.wait_for_output("\n"), "ring 1\n");
}

#[test]
fn a_ring_does_not_count_as_reading_to_the_end() {
    let cluster = cluster();
    python(&cluster, 0, "w", "write_all('a.fixed-once', 4 * MIB)").succeeds();
    for left in [8192, 0] {
        let mut reader = run(&cluster, "r", &format!("follow a.fixed-once {}", (4 << 20) - left));
        reader.send_line("");
        assert_eq!(reader.succeeds(), "ring 1\n");
    }
    wait_until("it is freed", || std::fs::File::open(cluster.path(1, "a.fixed-once")).is_err());
}

#[test]
fn a_reader_that_renames_and_changes_a_read_only_input_gets_the_new_bytes() {
    let cluster = cluster();
    python(&cluster, 0, "w", "write_all('a.fixed', 16 * MIB)").succeeds();
    let program = "threading.Thread(target=time.sleep, args=[99], daemon=True).start()
stream = Stdio('a.fixed', b'r')
while stream.tell() < 4 * MIB: stream.get(PAGE)
os.rename('a.fixed', 'b')
os.pwrite(os.open('b', os.O_WRONLY), b'new' * MIB, 4 * MIB + 4 * PAGE)
seen = ctypes.create_string_buffer(4 * PAGE + 3)
print(LIBC.fread(seen, len(seen), 1, stream.file), seen.raw[-3:])";
    assert_eq!(python(&cluster, 1, "r", program).succeeds(), "1 b'new'\n");
}
