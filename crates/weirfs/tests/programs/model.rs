//! Random file calls through two mounts, against the same calls on a local disk.
//!
//! `PROPTEST_CASES=2000 PROPTEST_RNG_SEED=7` makes a longer search.

use std::cell::Cell;

use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed, TestRunner};

/// A case's top folder has a rule. Those below it have none.
const PIPELINE: &str = "[[files]]\npath = '*/b'\nwriter = 'w'\ncommit = 'exit'";

fn call() -> impl Strategy<Value = String> {
    let path = || select(&["a", "a", "b", "b", "d", "d/a", "d/b", "d/d", "d/d/a"][..]);
    let bytes = || prop_oneof![0..20u32, select(&[4096, 65536][..]), 0..300_000u32];
    let access = select(&["RDONLY", "WRONLY", "RDWR", "RDWR"][..]);
    let flags =
        select(&["", "|CREAT", "|CREAT", "|CREAT|EXCL", "|CREAT|TRUNC", "|CREAT|APPEND"][..]);
    let words = |list: &'static str| select(Vec::from_iter(list.split(' ')));
    let on_handle = words(
        "close read pread write write pwrite pwrite ftruncate fallocate seek seek-end fsync fstat \
         map-read map-write",
    );
    prop_oneof![
        8 => (0..2, path(), access, flags)
            .prop_map(|(slot, path, access, flags)| format!("open {slot} {path} {access}{flags}")),
        16 => (on_handle, 0..2, bytes(), bytes())
            .prop_map(|(verb, slot, at, count)| format!("handle {verb} {slot} {at} {count}")),
        6 => (words("mkdir mkdir rmdir unlink unlink readlink stat stat list"), path())
            .prop_map(|(verb, path)| format!("{verb} {path}")),
        3 => (words("rename rename rename symlink"), path(), path())
            .prop_map(|(verb, from, to)| format!("{verb} {from} {to}")),
        1 => (path(), bytes()).prop_map(|(path, size)| format!("truncate {path} {size}")),
        1 => (path(), 0o700..0o777).prop_map(|(path, mode)| format!("chmod {path} {mode}")),
    ]
}

#[test]
fn two_mounts_act_as_one_disk() {
    let cluster = crate::cluster(PIPELINE).start();
    let tasks = prop::collection::vec((0..2usize, prop::collection::vec(call(), 0..40)), 1..5);
    let mut config =
        Config { failure_persistence: None, max_shrink_time: 20_000, ..Config::default() };
    if std::env::var_os("PROPTEST_CASES").is_none() {
        (config.cases, config.rng_seed) = (60, RngSeed::Fixed(1));
    }
    let cases = Cell::new(0);
    let outcome = TestRunner::new(config).run(&tasks, |tasks| {
        let case = cases.replace(cases.get() + 1);
        let surveys = [0, 1].map(|node| (node, vec!["survey".to_owned()]));
        for (node, calls) in tasks.iter().chain(&surveys) {
            let calls = calls.join("' '");
            let line = format!(
                "mkdir -p {case}; cd {case}; /usr/bin/python3 -S $SOURCES/calls.py '{calls}'"
            );
            let on_disk = cluster.shell(0, &format!("cd $SCRATCH; {line}"));
            let (got, right) = (cluster.task(*node, "w", &line).wait(), on_disk.succeeds());
            for (got, right) in got.stdout.lines().zip(right.lines()) {
                prop_assert_eq!(got, right);
            }
            prop_assert!(got.status.success(), "{}", got.stderr);
        }
        cluster.shell(0, &format!("rm -r {case} $SCRATCH/{case}")).succeeds();
        Ok(())
    });
    if let Err(failure) = outcome {
        panic!("{failure}");
    }
}
