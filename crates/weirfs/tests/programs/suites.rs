//! Other people's file system tests. docs/file-calls.md lists what pjdfstest is excused.

use std::fs;

const TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/tools/bin");

const PIPELINE: &str = r#"
[[files]]
path = "*.exit"
commit = "exit"

[[files]]
path = "follow.*"
writer = "w"
readers = ["r"]
commit= "close"
stream = true
"#;

const PJDFSTEST: &str = r#"
features = { posix_fallocate = {}, utime_now = {}, utimensat = {} }
settings = { naptime = 0.01, allow_remount = false }
dummy_auth.entries = [["daemon", "daemon"], ["bin", "bin"]]
"#;

/// pjdfstest has a group of cases for each of these.
const CALLS: &str = "chmod chown ftruncate link mkdir mkfifo mknod open posix_fallocate rename \
                     rmdir symlink truncate unlink utimensat";

/// A case may fail if its name holds one of these.
const EXCUSED: &[&str] = &[
    // No devices.
    "::block",
    "::char",
    // A hard link has an inode of its own, a pipe cannot have one, and a directory counts as one link.
    "^link::changed_ctime_success",
    "^link::remove_link",
    "^link::share_metadata",
    "^rename::preserve_metadata::",
    "^rename::to_multiply_linked",
    "^rename::updates_link_parent",
    "^unlink::unchanged_ctime_failed",
    "^unlink::update_ctime_success",
    // Every file has one owner, and all who may use the mount have that owner's rights.
    "::uid_gid_eq_euid_egid",
    "^chmod::failed_chmod_unchanged_ctime",
    "^link::unchanged_ctime_fails",
    "^rename::unchanged_ctime_failed",
    "^truncate::unchanged_ctime_failed",
    "^utimensat::nobody",
    "^utimensat::utime_now_nobody",
    "^utimensat::write_perm",
    // Writing to a program that is running starts a new generation.
    "^open::etxtbsy",
];

#[test]
fn pjdfstest() {
    let builder = crate::cluster(PIPELINE).arg("--mount-dir=mounts");
    // As root, it also makes calls as other users.
    let is_root = rustix::process::geteuid().is_root();
    let cluster = if is_root { builder.arg("--allow-other") } else { builder }.start();
    fs::write(cluster.scratch().join("pjdfstest.toml"), PJDFSTEST).unwrap();
    // Thousands of the cases' calls each wait for a sync of the log, which calls side by side share.
    let line = format!(
        "chmod 711 $SCRATCH/.. ..; export RUST_BACKTRACE=0
         for call in {CALLS}; do
           {TOOLS}/pjdfstest -c $SCRATCH/pjdfstest.toml tests::$call:: > $SCRATCH/$call.cases &
         done
         wait; cat $SCRATCH/*.cases"
    );
    let report = cluster.task(0, "w", &line).wait();
    let totals = report.stdout.lines().filter(|line| line.starts_with("Summary: "));
    let total = |line: &str| line.rsplit(' ').nth(1).unwrap().parse::<usize>().unwrap();
    assert_eq!(totals.map(total).sum::<usize>(), 398, "{report}");
    let cases = |result: &'static str| {
        let ends_so = move |line: &&str| line.trim_end().ends_with(result);
        report.stdout.lines().filter(ends_so).filter_map(|line| line.split_whitespace().next())
    };
    let is_excused = |case: &&str| EXCUSED.iter().any(|part| format!("^{case}").contains(part));
    let failed = Vec::from_iter(cases("FAILED").filter(|case| !is_excused(case)));
    assert!(failed.is_empty(), "{failed:#?}\n{}", report.stdout);
    assert!(cases(" ok").count() >= 120, "{}", report.stdout);
}

#[test]
fn fsx() {
    let cluster = crate::cluster(PIPELINE).start();
    let rare = "close_open invalidate truncate fsync fdatasync posix_fallocate posix_fadvise \
                sendfile copy_file_range";
    let weights: String = rare.split_whitespace().map(|call| format!("{call} = 1\n")).collect();
    let settings = format!("flen = 1048576\n[weights]\n{weights}");
    fs::write(cluster.scratch().join("fsx.toml"), settings).unwrap();
    let run = |(seed, name): (usize, &str)| {
        let fsx = format!("{TOOLS}/fsx -f $SCRATCH/fsx.toml -P $SCRATCH -N 2000 -S {seed}");
        let line = format!("{fsx} {name} >&2; cksum < {name}");
        let on_disk = cluster.shell(0, &format!("cd $SCRATCH; {line}"));
        (on_disk, cluster.task(seed % 2, "w", &line), format!("cksum < {name}"))
    };
    for (on_disk, on_weir, check) in [(1, "a"), (2, "b"), (3, "c.exit")].map(run) {
        let right = on_disk.succeeds();
        assert_eq!(on_weir.succeeds(), right);
        assert_eq!(cluster.shell(2, &check).succeeds(), right);
    }
}

const FIO: &str = "fio --verify=crc32c --verify_state_save=0 --size=24M --iodepth=8";

/// Together the files are larger than a node's memory.
#[test]
fn fio_verifies_random_writes_here_and_on_another_node() {
    let cluster = crate::cluster(PIPELINE).start();
    let job = |engine| format!("{FIO} --name={engine} --ioengine={engine} --rw=randwrite --bs=24k");
    let jobs = ["psync", "mmap", "libaio", "io_uring"].map(job);
    for (node, options) in [(0, ""), (1, "--verify_only")] {
        for run in jobs.each_ref().map(|job| cluster.task(node, "w", &format!("{job} {options}"))) {
            assert!(run.succeeds().contains("READ: "));
        }
    }
}
