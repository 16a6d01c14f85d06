//! What another user of the same host can reach.

use std::os::unix::process::CommandExt;

use weir_testkit::{Finished, Running, Sandbox};

use crate::*;

const NOBODY: u32 = 65534;

fn bash(sandbox: &Sandbox, user: u32, line: &str) -> Finished {
    let mut command = sandbox.command("bash");
    command.args(["-ec", line]).env("WEIR", WEIR).env("LC_ALL", "C").uid(user).gid(user);
    Running::spawn(sandbox, command).wait()
}

/// The worst case: every folder that weir is given is open to all, and so is the umask.
fn open_cluster() -> Sandbox {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let line = "umask 0; chmod 755 .; mkdir -m 755 .weir scratch mounts; cp $WEIR weir
         ./weir up --memory 32MiB --spill 1GB --data-dir scratch --mount-dir mounts
         ./weir run --step s -- sh -c 'yes private | head -c 100000000 > mounts/n1/private'";
    bash(&sandbox, 0, line).succeeds();
    sandbox
}

#[test]
fn another_user_reads_no_mount_secret_spill_or_log_and_runs_nothing() {
    let sandbox = open_cluster();
    let private = "echo .weir/secret mounts/n1/private; find .weir/logs scratch -type f -size +0";
    let private = bash(&sandbox, 0, private).succeeds();
    assert_says(&private, &["/spill/", "/catalog/", "n1.log"]);
    let server =
        bash(&sandbox, 0, "./weir status --json | grep -m1 '\"pid\"' | tr -dc 0-9").succeeds();
    let socket = bash(&sandbox, 0, "ls scratch/*/n1/control.sock").succeeds();
    let mut attempts: Vec<_> =
        private.split_whitespace().map(|file| format!("cat {file}")).collect();
    attempts.extend(
        [
            "ls mounts/n1",
            "touch mounts/n1/new",
            "./weir status",
            "./weir down",
            "./weir run --step s -- true",
        ]
        .map(Into::into),
    );
    // The server's descriptors are the only way to the memory that it shares with tasks.
    attempts.extend([format!("ls /proc/{server}/fd"), format!("stat {socket}")]);
    for attempt in attempts {
        assert_says(&bash(&sandbox, NOBODY, &attempt).fails(), &["Permission denied"]);
    }
}

#[test]
fn allow_other_opens_the_mount_and_nothing_else() {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let line = "chmod 755 .; cp $WEIR weir; ./weir up --memory 32MiB --allow-other
                ./weir run --step s -- sh -c 'echo shared > $WEIR_MOUNT/file'";
    bash(&sandbox, 0, line).succeeds();
    assert_eq!(bash(&sandbox, NOBODY, "cat .weir/mnt/n2/file").succeeds(), "shared\n");
    for attempt in [
        "./weir run --step s -- true",
        "cat .weir/secret",
        "ls .weir/data/n1",
        "cat .weir/logs/n1.log",
    ] {
        assert_says(&bash(&sandbox, NOBODY, attempt).fails(), &["Permission denied"]);
    }
}

#[test]
fn a_scratch_folder_that_another_user_made_is_refused() {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let line = format!(
        "$WEIR up --memory 32MiB --data-dir scratch; $WEIR down --discard; chown {NOBODY} scratch/weir-*; $WEIR up"
    );
    assert_says(&bash(&sandbox, 0, &line).fails(), &["belongs to another user"]);
}

#[test]
fn an_ordinary_user_gets_a_cluster_or_is_told_what_the_host_lacks() {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    bash(&sandbox, 0, &format!("cp $WEIR weir; chown {NOBODY} .")).succeeds();
    let night =
        "./weir up --memory 32MiB; ./weir run --step s -- sh -c 'echo hello > $WEIR_MOUNT/a'
                 cat .weir/mnt/n2/a; ./weir down";
    if bash(&sandbox, NOBODY, "test -w /dev/fuse").status.success() {
        assert_says(&bash(&sandbox, NOBODY, night).succeeds(), &["hello"]);
    } else {
        assert_says(&bash(&sandbox, NOBODY, night).fails(), &["/dev/fuse"]);
        assert_says(
            &bash(&sandbox, NOBODY, "./weir doctor 2>&1 || true").succeeds(),
            &["/dev/fuse", "666"],
        );
    }
    assert!(sandbox.mounts().is_empty());
}
