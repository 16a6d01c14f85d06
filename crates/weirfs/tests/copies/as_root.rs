//! Injected errors, which need root.

use weir_testkit::wait_until;

use crate::overflow::{is_lost, stow, with_raw};
use crate::save_all;

#[test]
fn a_lasting_error_for_one_file_in_the_overflow_reaches_its_reader() {
    let cluster = with_raw();
    let file = stow(&cluster);
    save_all(&cluster);
    let mut strace = cluster.command("strace");
    strace.args(["-f", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", "-P"]).arg(file);
    strace.args(["-p", &cluster.pid(1).to_string()]);
    let disk = cluster.spawn(strace);
    wait_until("the errors to begin", || disk.stderr().contains("attached"));
    cluster.task(1, "r", "cat raw > /dev/null").fails_with("Input/output error");
    wait_until("the catalog to know", || is_lost(&cluster));
    disk.signal(rustix::process::Signal::TERM);
    disk.wait();
    wait_until("it to be sound", || !is_lost(&cluster));
    cluster.task(1, "r", "cmp raw $SCRATCH/data").succeeds();
}

#[test]
fn a_new_cluster_makes_nothing_below_a_mount_point_that_the_host_lists() {
    assert_waits_for_the_disk("disk/below");
}

#[test]
fn nor_does_it_if_its_overflow_is_that_mount_point() {
    assert_waits_for_the_disk("disk");
}

/// Nothing is made in `disk` until the disk that `/etc/fstab` lists is mounted there.
fn assert_waits_for_the_disk(overflow: &str) {
    let line = r#"mkdir disk real; echo "none $(pwd -P)/disk nfs nofail" > fstab; mount --bind fstab /etc/fstab
        $WEIR up --memory 32MiB --spill 0 --overflow $OVERFLOW >&2
        until [ "$(ls disk)" ] || ($WEIR status || true) | grep 'cannot use the overflow' >&2; do sleep 0.1; done
        ls disk; mount --bind real disk
        until [ "$(ls real)" ]; do sleep 0.1; done; $WEIR down --discard >&2"#;
    assert_eq!(with_own_mounts(line, overflow), "");
}

#[test]
fn nor_does_a_start_after_a_discard_though_the_host_does_not_list_it() {
    let line = r#"mkdir disk real; mount --bind real disk
        $WEIR up --memory 32MiB --spill 0 --overflow $OVERFLOW >&2
        until [ "$(ls real)" ]; do sleep 0.1; done; $WEIR down --discard >&2
        umount disk; $WEIR up >&2
        until [ "$(ls disk)" ] || ($WEIR status || true) | grep 'cannot use the overflow' >&2; do sleep 0.1; done
        ls disk; mount --bind real disk
        until [ "$(ls real)" ]; do sleep 0.1; done; $WEIR down --discard >&2"#;
    assert_eq!(with_own_mounts(line, "disk"), "");
}

fn with_own_mounts(line: &str, overflow: &str) -> String {
    let sandbox = weir_testkit::Sandbox::new(weir_testkit::Sandbox::TEST_LIFETIME);
    let mut command = sandbox.command("unshare");
    command.env_remove("WEIR_CLUSTER").env("OVERFLOW", overflow);
    command.env("WEIR", std::env::var_os("WEIR_TEST_PROGRAM").unwrap_or(crate::WEIR.into()));
    // Other tests' mounts must not be kept alive in this namespace.
    let start = r#"umount --all --lazy --no-canonicalize --types "$(findmnt -no FSTYPE | grep ^fuse | paste -sd,),fuse" || true"#;
    command.args(["--mount", "bash", "-ec", &format!("{start}\n{line}")]);
    weir_testkit::Running::spawn(&sandbox, command).succeeds()
}

#[test]
fn a_first_start_takes_a_bare_mount_point_that_the_host_does_not_list() {
    let after = |line: &str| {
        let hides = r#"until [ "$(ls disk)" ]; do sleep 0.1; done; mount --bind real disk; ls disk; umount -l disk; echo hidden"#;
        with_own_mounts(
            &format!("mkdir disk real; {line}; {hides}; $WEIR down --discard >&2 || true"),
            "disk",
        )
    };
    let found =
        ["$WEIR up --memory 32MiB --spill 0 --overflow $OVERFLOW >&2", "mkdir -p $OVERFLOW/files"]
            .map(after);
    weir_testkit::shared_limit("restart-writes-below-bare-mount-point", found, "hidden\n".into());
}
