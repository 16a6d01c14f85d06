//! Archives that other users share, and disks that come and go.

use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use super::*;

const OTHER: u32 = 54321;

/// Runs a line in a mount namespace of its own, where `up` starts a cluster that saves to `disk/results`.
fn with_mounts(line: &str) -> weir_testkit::Finished {
    let sandbox = weir_testkit::Sandbox::new(weir_testkit::Sandbox::TEST_LIFETIME);
    let start = r#"umount --all --lazy --no-canonicalize --types "$(findmnt -no FSTYPE | grep ^fuse | paste -sd,),fuse" || true
        echo 'files = [{ path = "*", save_to = "disk/results" }]' > rules.toml
        up() { $WEIR up --pipeline rules.toml --memory 64MiB --spill 100MB "$@" >&2; }
        write() { $WEIR run --step image -- sh -c "seq 1000000 > \$WEIR_MOUNT/$1"; }
        unmount() { until umount $1; do sleep 0.1; done; }"#;
    let mut command = sandbox.command("unshare");
    command.env_remove("WEIR_CLUSTER");
    command.env("WEIR", std::env::var_os("WEIR_TEST_PROGRAM").unwrap_or(WEIR.into()));
    command.args(["--mount", "bash", "-ec", &format!("{start}\n{line}")]);
    Running::spawn(&sandbox, command).wait()
}

#[test]
fn a_bound_folder_of_the_same_disk_is_missed_once_it_is_unmounted() {
    let line = "mkdir archive disk; mount --bind archive disk; up; write a; $WEIR wait --saved
        unmount disk; mkdir disk/results; write b; ! $WEIR wait --saved --timeout 2s || exit
        mount --bind archive disk; $WEIR wait --saved; ls archive/results";
    assert_eq!(with_mounts(line).succeeds(), "a\nb\n");
}

#[test]
fn a_disk_is_missed_before_its_folder_has_been_made() {
    // The saver has looked at every folder by the time that it has saved to one.
    let line = r#"mkdir archive disk; mount -t tmpfs none archive; mount --bind archive disk
        echo 'files = [{ path = "a", save_to = "other" }, { path = "b", save_to = "disk/results" }]' > rules.toml
        up; write a; $WEIR wait --saved
        unmount disk; write b; ! $WEIR wait --saved --timeout 2s || exit
        mount --bind archive disk; $WEIR wait --saved; ls archive/results"#;
    assert_eq!(with_mounts(line).succeeds(), "b\n");
}

#[test]
fn a_refused_discard_stops_no_server_that_cannot_save() {
    let line =
        "mkdir disk; mount -t tmpfs -o size=200m none disk; mkdir disk/results; touch disk/results/notes; up --data-dir disk
        cat /dev/zero > disk/filler || true; write a
        ! $WEIR down --discard >&2 || exit
        rm disk/filler; up; $WEIR wait --saved a; wc -l < disk/results/a";
    assert_eq!(with_mounts(line).succeeds(), "1000000\n");
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().mode() & 0o777
}

fn replace_store(cluster: &Cluster) {
    for version in [1, 2] {
        cluster
            .task(0, "image", &format!("rm -rf out/z; mkdir out/z; echo {version} > out/z/a"))
            .succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
    }
}

#[test]
fn what_is_set_aside_is_private() {
    let cluster = with_stores("out/z");
    let aside = archive(&cluster).join(".weir-replaced");
    replace_store(&cluster);
    assert_eq!(mode(&aside), 0o700);
    // As 0.10.0 left it.
    fs::set_permissions(&aside, fs::Permissions::from_mode(0o755)).unwrap();
    replace_store(&cluster);
    assert_eq!(mode(&aside), 0o700);

    chown(&aside, Some(OTHER), None).unwrap();
    let before = contents(&aside);
    replace_store(&cluster);
    assert_eq!(contents(&aside), before);
    assert_eq!(contents(&archive(&cluster).join(".weir-replaced-0")).len(), 2);
}

#[test]
fn nothing_is_drafted_in_another_users_folder() {
    let cluster = cluster();
    // The work folder is there only during a round, and this keeps rounds coming.
    symlink("nowhere", archive(&cluster).join("out")).unwrap();
    cluster.task(0, "image", "echo 1 > out/a").succeeds();
    let work = weir_testkit::wait_for("the saver's folder", || {
        let mut names = fs::read_dir(archive(&cluster)).unwrap().map(|it| it.unwrap().path());
        names.find(|path| path.to_string_lossy().contains(".weir-saving-"))
    });
    cluster.weir(&["down"]).succeeds();
    fs::create_dir_all(&work).unwrap();
    chown(&work, Some(OTHER), None).unwrap();
    fs::remove_file(archive(&cluster).join("out")).unwrap();
    cluster.restart();
    weir_testkit::wait_until("the refusal", || {
        assert!(!archive(&cluster).join("out/a").exists());
        cluster.weir(&["status"]).stdout.contains("belongs to another user")
    });
    fs::remove_dir_all(&work).unwrap();
    assert_eq!(saved(&cluster, "out"), ["a: 1"]);
}

#[test]
fn a_note_and_a_salvaged_copy_are_as_private_as_their_file() {
    let cluster = cluster();
    cluster.task(0, "image", "umask 077; echo half > out/a; false").fails();
    cluster.weir(&["salvage", "out/a", "salvaged"]).succeeds();
    assert_eq!(mode(&cluster.root().join("salvaged")), 0o600);
    cluster.weir(&["accept", "out/a"]).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    assert_eq!(mode(&archive(&cluster).join("out/a.weir-cut-short")), 0o600);
}

#[test]
fn a_disk_that_the_host_lists_is_missed_though_it_has_never_been_seen() {
    let line = r#"mkdir archive disk; echo "none $(pwd -P)/disk nfs nofail" > fstab; mount --bind fstab /etc/fstab
        up; write a; ! $WEIR wait --saved --timeout 2s || exit
        mount --bind archive disk; $WEIR wait --saved; ls archive/results"#;
    assert_eq!(with_mounts(line).succeeds(), "a\n");
}

/// A thread that looks up a name behind another, which hangs there, cannot even be killed.
#[test]
fn rules_are_applied_while_an_archive_hangs() {
    let line = r#"mkdir disk; touch disk/notes; up
        exec 9<>/dev/fuse; mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 hung disk
        stat disk/results >/dev/null 2>&1 9>&- & until grep -q '^State:.D' /proc/$!/status; do sleep 0.01; done
        echo 'files = [{ path = "a", save_to = "other" }, { path = "b", save_to = "disk/results" }]' > new.toml
        for rules in rules.toml new.toml; do timeout -s KILL 20 $WEIR apply $rules >&2 9>&-; done
        write a; $WEIR wait --saved a; ls other"#;
    assert_eq!(with_mounts(line).succeeds(), "a\n");
}

#[test]
fn a_cut_link_holds_up_no_wait_and_no_removal() {
    use weir_testkit::tasks::{PAUSE, paused};
    let cluster = start(Cluster::builder(WEIR, PIPELINE).nodes(4).separate_networks());
    cluster.shell(1, "mkdir other/plain; echo 1 >other/plain/a").succeeds();
    let _writer = paused(cluster.task(1, "image", &format!("exec 3>out/a 4>out/b; {PAUSE}")));
    cluster.network().partition(&[0], &[1]);
    let line = "$WEIR wait --saved; $WEIR wait other/plain; $WEIR rm out/a; rm out/b";
    cluster.task(0, "check", line).succeeds();
    assert!(!cluster.logs().contains("has failed"), "the writer's node was retired");
}

#[test]
fn a_cut_link_fails_no_apply() {
    let cluster = Cluster::builder(WEIR, "").nodes(4).separate_networks().start();
    std::fs::write(cluster.root().join("new.toml"), "files = [{ path = 'a' }]").unwrap();
    cluster.network().partition(&[0], &[1]);
    let mut apply = cluster.weir_command(Some(0));
    apply.args(["apply", "new.toml"]);
    cluster.spawn(apply).succeeds();
}
