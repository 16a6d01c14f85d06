//! Where mounts are, and how paths lead to them.

use std::fs;
use std::os::unix::fs::symlink;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use weir_testkit::wait_until;

use crate::*;

#[test]
fn a_second_cluster_leaves_the_firsts_mounts_alone() {
    let first = Cluster::start(WEIR, "");
    write_files(&first, 0, "f", 2);
    let (sandbox, mounts) = (first.sandbox(), first.mount(0).parent().unwrap().to_owned());
    let up = format!("up --cluster second --memory 32MiB --mount-dir {}", mounts.display());
    assert_says(&weir(sandbox, &up).fails(), &["another cluster or file system is mounted"]);
    weir(sandbox, "down --cluster second --discard").succeeds();
    (0..3).for_each(|node| check_files(&first, node));
}

#[test]
fn paths_reach_a_mount_through_links_and_dots() {
    let sandbox = sandbox();
    let root = sandbox.root();
    fs::create_dir_all(root.join("disk/deep")).unwrap();
    symlink("disk/deep", root.join("scratch")).unwrap();
    symlink("disk/mounts/n2/d", root.join("short")).unwrap();
    symlink("loop", root.join("loop")).unwrap();
    fs::write(root.join("rules"), "[[files]]\npath = 'kept'\nsave_to = 'short'\n").unwrap();
    weir(&sandbox, "up --memory 32MiB --mount-dir scratch/../mounts --pipeline rules").succeeds();
    let script = "mkdir disk/mounts/n2/d; echo 1 > short/f; export WEIR_CLUSTER=$PWD/.weir
        $0 ls short/f; $0 ls $PWD/short/f; ! $0 ls loop/f; cd short; $0 ls f
        $0 run --step any -- sh -c 'echo on ${WEIR_MOUNT##*/}; echo 2 > $WEIR_MOUNT/kept'";
    let mut shell = sandbox.command("bash");
    shell.args(["-ec", script, WEIR]);
    let printed = Running::spawn(&sandbox, shell).succeeds();
    assert_eq!(printed.matches(" d/f\n").count(), 3, "{printed}");
    assert_says(&printed, &["on n2"]);
    wait_until("a refusal", || weir(&sandbox, "status").succeeds().contains("inside a mount"));
}

#[test]
fn a_link_in_a_mounts_place_is_refused() {
    let sandbox = sandbox();
    fs::create_dir_all(sandbox.root().join("mounts/elsewhere")).unwrap();
    symlink("elsewhere", sandbox.root().join("mounts/n1")).unwrap();
    let refusal = weir(&sandbox, "up --memory 32MiB --mount-dir mounts").fails();
    assert_says(&refusal, &["n1 is a symbolic link"]);
    assert!(sandbox.mounts().is_empty());
}

#[test]
fn a_node_whose_mount_is_removed_stops_and_takes_no_task() {
    let cluster = Cluster::start(WEIR, "");
    write_files(&cluster, 0, "f", 2);
    for is_in_use in [false, true] {
        let user = is_in_use.then(|| fs::File::open(cluster.mount(0)).unwrap());
        let mut unmount = cluster.command("fusermount3");
        unmount.arg("-uz").arg(cluster.mount(0));
        cluster.spawn(unmount).succeeds();
        if is_in_use {
            let task = ["run", "--node=n1", "--step=any", "sh", "-c", "echo > $WEIR_MOUNT/lost"];
            cluster.weir(&task).fails();
        }
        let pid = cluster.pid(0);
        wait_until("the server's end", || !is_alive(pid));
        assert!(fs::write(cluster.path(0, "lost"), "").is_err());
        drop(user);
        cluster.restart();
        check_files(&cluster, 0);
    }
}

/// `scripts/test` also runs this as an ordinary user.
#[test]
fn a_restarting_nodes_mount_is_never_an_empty_folder() {
    let cluster = Cluster::start(WEIR, "");
    write_files(&cluster, 0, "f", 1);
    let is_over = AtomicBool::new(false);
    let mount = cluster.mount(0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                let first = fs::read_dir(mount).map(|mut names| names.next());
                assert!(!matches!(first, Ok(None)), "the mount was listed as empty");
            }
        });
        let restarts = scope.spawn(|| {
            cluster.kill(0);
            cluster.restart();
            cluster.weir(&["down"]).succeeds();
            cluster.restart();
        });
        let restarted = restarts.join();
        is_over.store(true, SeqCst);
        restarted.unwrap();
    });
    check_files(&cluster, 0);
}

/// `scripts/test` also runs this where user namespaces are forbidden.
#[test]
fn a_mount_alone_in_its_folder_is_never_a_local_folder() {
    let cluster = Cluster::start(WEIR, "");
    cluster.weir(&["down"]).succeeds();
    let settings = cluster.folder().join("cluster.toml");
    let moved = fs::read_to_string(&settings).unwrap().replace("mnt/n1", "alone/n1");
    fs::write(settings, moved).unwrap();
    cluster.restart();
    let (mount, is_over) = (cluster.folder().join("alone/n1"), AtomicBool::new(false));
    let device = |file: fs::File| rustix::fs::fstat(file).map(|found| found.st_dev).ok();
    let local = device(fs::File::open(cluster.folder()).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                let made = fs::File::create(mount.join("stray")).ok().and_then(device);
                assert_ne!(made, local, "a file was made on the local disk");
                assert_ne!(fs::File::open(&mount).ok().and_then(device), local, "it was bare");
            }
        });
        let restarts = scope.spawn(|| {
            cluster.kill(0);
            cluster.restart();
            cluster.weir(&["down"]).succeeds();
            cluster.restart();
        });
        let restarted = restarts.join();
        is_over.store(true, SeqCst);
        restarted.unwrap();
    });
}

#[test]
fn the_kernel_kills_tasks_before_servers() {
    let cluster = Cluster::start(WEIR, "");
    let line = format!("cat /proc/self/oom_score /proc/{}/oom_score", cluster.pid(0));
    let printed = cluster.task(0, "any", &line).succeeds();
    let scores = Vec::from_iter(printed.lines().map(|score| score.parse::<u32>().unwrap()));
    assert!(scores[0] > scores[1], "{scores:?}");
}

/// Runs `line` in a folder that cannot swap two names, as on NFS. Another cluster's mount is one.
fn on_a_shared_disk(line: &str) -> String {
    let disk = Cluster::start(WEIR, "");
    let script = format!(
        r#"weir() {{ "$0" "$@"; }}; unset WEIR_CLUSTER; home={}; small="--memory 32MiB --data-dir $SCRATCH"
        finish() {{ weir down --discard >&2; local own=$(readlink $home/.weir/mnt); rm -r $own; rmdir ${{own%/mnt}}; }}
        {line}"#,
        disk.mount(0).display()
    );
    let mut shell = disk.command("bash");
    shell.args(["-ec", &script, WEIR]);
    disk.spawn(shell).succeeds()
}

#[test]
fn a_cluster_starts_from_a_folder_in_which_no_mount_can_be_replaced() {
    let line = "cd $home; weir up $small >&2; trap finish EXIT
        echo kept > .weir/mnt/n1/f; weir wait $PWD/.weir/mnt/n1/f; weir down >&2
        if mkdir -p .weir/mnt/n1/bare; then exit 1; fi
        weir up --nodes 4 >&2; find .weir/mnt/n4 -name f -exec cat {} +";
    assert_eq!(on_a_shared_disk(line), "kept\n");
}

#[test]
fn so_does_one_whose_mounts_were_there() {
    let line = "cd $SCRATCH; weir up $small >&2; echo kept > .weir/mnt/n1/f
        ln -s $home/.weir/mnt/n1/f .weir/mnt/n1/link; weir down >&2; cp -a .weir $home
        cd $home; weir up >&2; trap finish EXIT; cat .weir/mnt/n2/link";
    assert_eq!(on_a_shared_disk(line), "kept\n");
}
