//! A rule means what it says. Where that lets a part through, a plain folder gives the same part.

use crate::*;

const PIPELINE: &str = r#"
steps.r.sink = true
files = [
    { path = "*.close", writer = "w", readers = ["r"], commit = "close" },
    { path = "*.exit", writer = "w", readers = ["r"], commit = "exit" },
    { path = "*.once", writer = "w", readers = ["r"], keep = "until-read" },
    { path = "*.after", writer = "w", readers = ["r"], commit = { after = ["{1}.flag"] } },
    { path = "*.flag", writer = "flagger" },
]
directories = [{ path = "*.scan", readers = ["r"], commit = { after = ["{1}.flag"] } }]
"#;

/// Runs a line in a folder on a disk.
fn on_disk(cluster: &Cluster, line: &str) -> Running {
    cluster.shell(0, &format!("mkdir -p $SCRATCH/disk; cd $SCRATCH/disk; {line}"))
}

/// `writer` takes a file's name, leaves a part of it, and fails.
fn close_commits_the_part_and_exit_does_not(writer: &str) {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = |name| format!("{writer} {name}");
    on_disk(&cluster, &write("a.close")).fails();
    let part = on_disk(&cluster, "test -s a.close; cksum < a.close").succeeds();
    cluster.task(0, "w", &write("a.close")).fails_with("had committed 1 file:\n  a.close");
    assert_eq!(cluster.task(1, "r", "cksum < a.close").succeeds(), part);
    cluster.task(0, "w", &write("a.exit")).fails();
    cluster.task(1, "r", "cat a.exit").fails_with(EIO);
}

fn pooled(job: &str) -> String {
    python(&format!(
        "import concurrent.futures as futures, pickle\ndef save(name):\n {job}
with futures.ProcessPoolExecutor(1) as pool: pool.submit(save, sys.argv[1]).result()"
    ))
}

#[test]
fn a_close_on_a_programs_way_out_is_a_close() {
    close_commits_the_part_and_exit_does_not(
        r#"perl -e 'sub save { open my $f, ">", $ARGV[0]; print $f "half"; die } save'"#,
    );
}

#[test]
fn so_is_the_end_of_a_worker_whose_failed_job_left_its_file_open() {
    close_commits_the_part_and_exit_does_not(&pooled(
        r#"global file; file = open(name, "wb", 0); file.write(b"half"); 1 / 0"#,
    ));
}

#[test]
fn so_is_the_drop_of_a_file_by_a_jobs_exception() {
    close_commits_the_part_and_exit_does_not(&pooled(
        r#"pickle.dump([bytes(200000), lambda: 0], open(name, "wb"))"#,
    ));
}

/// A forked worker fills half of its parent's mapping, and then runs `ending`.
fn the_stores_are_the_parents_to_check(ending: &str) {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let parent = python(&format!(
        r#"import mmap; f = open(sys.argv[1], "w+b"); f.truncate(16384)
m = mmap.mmap(f.fileno(), 0); m[:] = b"-" * 16384
if not os.fork(): m[:8192] = b"x" * 8192; {ending}
status = os.wait()[1]; m.close(); f.close()
sys.exit(status != 0 and sys.argv[2] == "checks")"#
    ));
    let half = "x".repeat(8192) + &"-".repeat(8192);
    assert_eq!(on_disk(&cluster, &format!("{parent} a trusts; cat a")).succeeds(), half);
    for name in ["a.close", "a.exit"] {
        cluster.task(0, "w", &format!("{parent} {name} trusts")).succeeds();
        let read = cluster.task(1, "r", &format!("cat {name}")).wait();
        let answers = weir_testkit::Answers { right: None, wrong: Some(&half) };
        let found = read.status.success().then_some(&read.stdout);
        weir_testkit::known_bug("killed-mapping-writer-commits", found, answers);
    }
    cluster.task(0, "w", &format!("{parent} b.exit checks")).fails();
    cluster.task(1, "r", "cat b.exit").fails_with(EIO);
}

#[test]
fn a_mappings_worker_that_gets_sigterm_is_its_parents_to_check() {
    the_stores_are_the_parents_to_check("os.kill(os.getpid(), 15)");
}

#[test]
fn a_mappings_worker_that_exits_1_with_no_descriptor_is_its_parents_to_check() {
    the_stores_are_the_parents_to_check("os.closerange(f.fileno(), f.fileno() + 2); os._exit(1)");
}

#[test]
fn a_lock_does_not_guard_against_a_writer_that_takes_none_but_a_rule_does() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for kind in ["LOCK_SH", "LOCK_EX"] {
        let hold = python(&format!(
            r#"import fcntl; fd = os.open(sys.argv[1], 0); print(); input()
fcntl.flock(fd, fcntl.{kind}); print(os.pread(fd, 99, 0).decode())"#
        ));
        let read_in_mid_rewrite = |name: &str, start: &dyn Fn(&str, &str) -> Running| {
            start("w", &format!("printf old > {name}")).succeeds();
            let mut holder = start("r", &format!("{hold} {name}"));
            holder.wait_for_output("\n");
            let rewrite = format!("exec 3> {name}; printf HALF >&3; echo; read -r; printf WAY >&3");
            let mut writer = start("w", &rewrite);
            writer.wait_for_output("\n");
            holder.send_line("");
            wait_ended_or_waiting(&cluster, &mut holder, name);
            finish(writer);
            holder.succeeds().trim().to_owned()
        };
        let in_task = |step: &str, line: &str| cluster.task(0, step, line);
        assert_eq!(read_in_mid_rewrite(kind, &|_, line| on_disk(&cluster, line)), "HALF");
        assert_eq!(read_in_mid_rewrite(kind, &in_task), "HALF");
        let listed = read_in_mid_rewrite(&format!("{kind}.close"), &in_task);
        assert!(["old", "HALFWAY"].contains(&&*listed), "{listed}");
    }
}

#[test]
fn until_read_counts_what_fills_a_programs_buffer() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let write = "head -c 200000 /dev/zero > large.once; head -c 43200 /dev/zero > small.once";
    // It prints how many bytes were delivered for its 80.
    let peek = python(
        r#"for name in sys.argv[1:]:
    with open(name, "rb", 65536) as file: file.read(80); print(file.raw.tell())"#,
    ) + " large.once small.once";
    let delivered = on_disk(&cluster, &format!("{write}; {peek}")).succeeds();
    assert_eq!(delivered, "65536\n43200\n");
    cluster.task(0, "w", write).succeeds();
    assert_eq!(cluster.task(1, "r", &peek).succeeds(), delivered);
    wait_until("it to be freed", || {
        cluster.weir(&["ls", "small.once"]).succeeds().contains("freed")
    });
    cluster.task(2, "r", "cat small.once").fails_with("No data available");
    assert_eq!(cluster.task(2, "r", "cat large.once | wc -c").succeeds(), "200000\n");
}

#[test]
fn a_fifo_is_as_good_a_flag_as_an_empty_file() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    for make in ["touch", "mkfifo"] {
        let write = format!("mkdir {make}.scan; echo 1 | tee {make}.scan/a > {make}.after");
        let (flag, read) =
            (format!("{make} {make}.flag"), format!("ls {make}.scan; cat {make}.after"));
        let staged = format!("{write}; {flag}; test -e {make}.flag; {read}");
        let expected = on_disk(&cluster, &staged).succeeds();
        cluster.task(0, "w", &write).succeeds();
        let mut lister = cluster.task(1, "r", &read);
        let mut reader = cluster.task(1, "r", &format!("cat {make}.after"));
        lister.assert_blocked();
        reader.assert_blocked();
        cluster.task(2, "w", &flag).succeeds();
        cluster.weir(&["wait", &format!("{make}.flag")]).succeeds();
        assert_eq!(lister.succeeds(), expected);
        assert_eq!(reader.succeeds(), "1\n");
    }
}

#[test]
fn a_task_has_no_file_to_lose_with_another_nodes_mount() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    let line = format!("echo 1 > {}", cluster.path(1, "f.exit").display());
    cluster.task(0, "w", &line).fails_with("Operation not permitted");
    cluster.task(1, "w", "test ! -e f.exit").succeeds();
}

#[test]
fn a_task_that_ignores_the_error_of_another_nodes_dead_mount_succeeds() {
    let cluster = Cluster::start(WEIR, PIPELINE);
    cluster.task(0, "w", "echo 1 > in.exit").succeeds();
    let input = cluster.path(1, "in.exit");
    let line = format!("echo; read -r; ! cat {} > out.exit", input.display());
    let mut task = started(&cluster, 0, "w", &line);
    cluster.kill(1);
    task.send_line("");
    task.succeeds();
    let found = weir_testkit::scripts::answer(cluster.task(0, "w", "wc -c < out.exit"));
    let plain = weir_testkit::scripts::in_plain_folder(
        &cluster,
        &format!("! cat {} > out.exit; wc -c < out.exit", input.display()),
    );
    weir_testkit::shared_limit("error-on-another-mount-fails-no-output", [&*found, &plain], "0");
}
