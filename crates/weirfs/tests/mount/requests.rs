//! How many requests everyday calls take from the kernel, and how often the server needs another thread to
//! look at their caller.

use std::collections::BTreeMap;

use super::*;

const RULES: &str = r#"files = [{ path = "raw/*", commit = "close", stream = true, readers = ["watch"], poll = ["watch"] }]"#;
const FILES: u32 = 40;
const LOOK: &str = "a look at a caller takes another thread";

fn builder() -> weir_testkit::Builder {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_weir"), RULES);
    let filter = "warn,fuser::request=debug,weir_process::sight=trace,weir_catalog::client=trace";
    builder.env("WEIR_LOG", filter)
}

fn start() -> Cluster {
    let cluster = builder().start();
    cluster.shell(0, "mkdir raw").succeeds();
    cluster
}

/// What the servers log while a task runs `line`.
fn log_of(cluster: &Cluster, step: &str, line: &str) -> String {
    let line = format!("test ! -e from-here; ({line}) > /dev/null; test ! -e to-here");
    cluster.task(0, step, &line).succeeds();
    wait_logged(cluster, "to-here");
    let log = cluster.logs();
    log.rsplit_once("from-here").unwrap().1.split_once("to-here").unwrap().0.into()
}

/// The kernel's requests for each file, by kind. That leaves out the rare ones, and those that no call waits for.
fn requests(log: &str) -> String {
    let mut counts = BTreeMap::<_, u32>::new();
    for (_, request) in log.lines().filter_map(|line| line.split_once(" ino 0x")) {
        *counts.entry(request.split(' ').nth(1).unwrap()).or_default() += 1;
    }
    counts.retain(|kind, count| *count >= FILES && !kind.contains("FORGET") && *kind != "RELEASE");
    Vec::from_iter(counts.iter().map(|(kind, count)| format!("{} {kind}", count / FILES)))
        .join(", ")
}

fn make_files(cluster: &Cluster) {
    cluster
        .task(0, "ingest", &format!("for n in $(seq {FILES}); do echo $n > raw/$n; done"))
        .succeeds();
}

/// A task on another node that has them all open.
fn grow_files(cluster: &Cluster) -> Running {
    let open = format!(
        r#"[os.write(os.open(f"raw/{{n}}", os.O_WRONLY | os.O_CREAT), b"x") for n in range({FILES})]"#
    );
    let mut writer = cluster.task(1, "ingest", &python(&format!("{open}\nprint()\ninput()")));
    writer.wait_for_output("\n");
    writer
}

#[test]
fn a_long_listing_asks_about_no_label_or_acl_but_the_first() {
    let cluster = start();
    make_files(&cluster);
    let log = log_of(&cluster, "look", "cd raw && ls -l");
    assert!(
        log.contains("READDIRPLUS") && !requests(&log).contains("GETXATTR"),
        "{}",
        requests(&log)
    );
}

#[test]
fn a_removal_asks_the_catalog_once() {
    let cluster = start();
    make_files(&cluster);
    let log = log_of(&cluster, "clean", "rm -r raw");
    assert_eq!(
        [" Unlink {", "Query(Locate"].map(|it| log.matches(it).count()),
        [FILES as usize, 0]
    );
}

#[test]
fn a_program_is_looked_at_once_however_many_files_it_closes() {
    let cluster = start();
    let log = log_of(&cluster, "ingest", &format!("echo x | tee raw/{{1..{FILES}}}"));
    // The library announces a create now and then.
    assert_eq!(requests(&log).replace("1 GETXATTR, ", ""), "1 CREATE, 1 FLUSH, 2 LOOKUP, 1 WRITE");
    assert!((1..10).contains(&log.matches(LOOK).count()), "{log}");
}

#[test]
fn a_poller_is_looked_at_once_however_many_files_it_measures() {
    let cluster = start();
    let writer = grow_files(&cluster);
    let log = log_of(
        &cluster,
        "watch",
        &format!("for ((n = 0; n < {FILES}; n++)); do test -f raw/$n; done"),
    );
    assert_eq!(requests(&log), "1 GETATTR, 2 LOOKUP");
    assert!((1..10).contains(&log.matches(LOOK).count()), "{log}");
    finish(writer);
}

#[test]
fn a_python_poller_is_looked_at_once_for_each_stat() {
    let cluster = start();
    let writer = grow_files(&cluster);
    let poll = python(&format!(r#"[os.stat(f"raw/{{n}}") for n in range({FILES})]"#));
    let looks = log_of(&cluster, "watch", &poll).matches(LOOK).count() as u32;
    assert!((1..2 * FILES).contains(&looks), "{looks}");
    finish(writer);
}

#[test]
fn a_poller_that_becomes_an_archiver_waits_for_the_commit() {
    let cluster = start();
    let writer = half_written(&cluster, 1, "raw/a");
    cluster.wait_safe_bytes(0, "raw/a", 5);
    let measure = python(
        "import io, tarfile\nprint(tarfile.open(fileobj=io.BytesIO(), mode=\"w\").gettarinfo(\"raw/a\").size)",
    );
    let mut packer = cluster.task(0, "watch", &format!("test -f raw/a && {measure}"));
    weir_testkit::operator::wait_ended_or_waiting(&cluster, &mut packer, "raw/a");
    finish(writer);
    assert_eq!(packer.succeeds(), "10\n");
}

/// Otherwise a scan's writers would each fetch their name under the kernel's lock on its folder, one after another.
#[test]
fn a_create_is_announced_again_once_its_missing_folder_has_been_made() {
    let cluster = builder().env("WEIR_NO_PRELOAD", "0").start();
    let make = "try: open(\"scan/chunk\", \"w\")\nexcept FileNotFoundError: os.mkdir(\"scan\"), open(\"scan/chunk\", \"w\")";
    let log = log_of(&cluster, "ingest", &python(make));
    assert_eq!(log.matches("user.weir.create:666scan/chunk").count(), 2, "{log}");
}
