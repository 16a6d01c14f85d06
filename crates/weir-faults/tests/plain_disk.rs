//! The workload and the checker, as used by hand, on something that is known to lie: a plain disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use weir_testkit::{Running, Sandbox};

/// Takes the place of `weir run --step STEP --node NODE --`.
const NO_WEIR: &str = "#!/bin/sh\nshift 6\nexec \"$@\"\n";

#[test]
fn two_merged_records_convict_a_plain_disk_of_false_ends() {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let stand_in = sandbox.root().join("no-weir");
    fs::write(&stand_in, NO_WEIR).unwrap();
    fs::set_permissions(&stand_in, fs::Permissions::from_mode(0o755)).unwrap();
    let start = |line: &str| {
        let mut command = sandbox.command(env!("CARGO_BIN_EXE_weir-faults"));
        command.env("WEIR_MOUNT", sandbox.root()).args(line.split(' '));
        Running::spawn(&sandbox, command)
    };

    let work = "work --weir ./no-weir --scans 20 --every 20ms --shares 2 \
                --chains 0 --ledgers 0 --no-batches";
    let shares =
        [0, 1].map(|n| start(&format!("{work} --share {n} --node n{n} --record {n}.jsonl")));
    shares.into_iter().for_each(|share| _ = share.succeeds());
    let check = start("check 0.jsonl 1.jsonl").wait();

    assert_eq!(check.status.code(), Some(1), "{check}");
    let line = |number: &str| check.stdout.lines().find(|line| line.starts_with(number)).unwrap();
    assert!(line("P3 ").contains("BROKEN"), "{check}");
    for kept in ["P9 ", "P13 ", "P31 "] {
        assert!(line(kept).contains("kept"), "{check}");
    }
}
