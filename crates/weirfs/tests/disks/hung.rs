//! Disks that take no writes, with an error or without, and one that loses power.

use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use super::*;

#[test]
fn servers_go_on_and_save_their_files_while_their_logs_hang() {
    let cluster = nodes(4).start();
    down(&cluster);
    // A pipe that is full stands in for a shared disk that does not answer.
    let log = |node| cluster.folder().join(format!("logs/{}.log", cluster.name(node)));
    for node in 0..4 {
        fs::remove_file(log(node)).unwrap();
        run(&cluster, "mkfifo", &["-m", "600"], &[&log(node)]);
    }
    cluster.weir(&["up"]).succeeds();
    let open = |node| {
        let pipe = fs::File::options().write(true).custom_flags(libc::O_NONBLOCK).open(log(node));
        fs::remove_file(log(node)).unwrap();
        pipe.unwrap()
    };
    let pipes = Vec::from_iter((0..4).map(open));
    up(&cluster);
    pipes.iter().for_each(|mut pipe| while pipe.write(b"x").is_ok() {});

    cluster.kill(3);
    cluster.task(0, "w", MAKE).succeeds();
    let wanted = cluster.task(1, "r", LOOK).succeeds();
    (0..3).for_each(|node| cluster.stop(node));
    up(&cluster);
    assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
}

mod as_root {
    use std::os::fd::AsRawFd;
    use std::path::PathBuf;
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// A small ext4 disk. Dropping it thaws it.
    struct Disk<'c> {
        cluster: &'c Cluster,
        image: PathBuf,
        dir: PathBuf,
    }

    impl<'c> Disk<'c> {
        fn mount(cluster: &'c Cluster, dir: &Path) -> Self {
            let image = cluster.scratch().join(dir.file_name().unwrap()).with_extension("img");
            fs::File::create(&image).unwrap().set_len(128 << 20).unwrap();
            run(cluster, "/sbin/mkfs.ext4", &["-q", "-F"], &[&image]);
            fs::create_dir_all(dir).unwrap();
            run(cluster, "mount", &["-o", "loop"], &[&image, dir]);
            run(cluster, "chmod", &["700"], &[dir]);
            Self { cluster, image, dir: dir.into() }
        }

        fn ioctl(&self, request: u32, mut argument: u32) -> bool {
            let Ok(dir) = fs::File::open(&self.dir) else { return false };
            // SAFETY: each request that is used here reads one 32-bit number at most.
            unsafe { libc::ioctl(dir.as_raw_fd(), request as _, &raw mut argument) == 0 }
        }

        /// Writes wait, and give no error.
        fn hang(&self) {
            assert!(self.ioctl(0xC004_5877, 0), "FIFREEZE");
        }

        fn thaw(&self) {
            self.ioctl(0xC004_5878, 0);
        }

        /// Writes fail, and what was not synced is lost.
        fn die(&self) {
            assert!(self.ioctl(0x8004_587D, 2), "EXT4_IOC_SHUTDOWN");
        }

        fn cut_power(&self) {
            self.die();
            run(self.cluster, "umount", &[], &[&self.dir]);
            // Another test's namespace may hold the dead file system, which the same image would get again.
            let copy = self.image.with_extension("next");
            run(self.cluster, "cp", &[], &[&self.image, &copy]);
            run(self.cluster, "mv", &[], &[&copy, &self.image]);
            run(self.cluster, "mount", &["-o", "loop"], &[&self.image, &self.dir]);
        }
    }

    impl Drop for Disk<'_> {
        fn drop(&mut self) {
            self.thaw();
        }
    }

    /// Starts the cluster afresh, with a disk for each node.
    fn own_disks(cluster: &Cluster) -> Vec<Disk<'_>> {
        cluster.weir(&["down", "--discard"]).succeeds();
        let mount = |node| Disk::mount(cluster, cluster.data_dir(node));
        let disks = (0..cluster.node_count()).map(mount).collect();
        up(cluster);
        disks
    }

    fn follower(cluster: &Cluster) -> usize {
        let leaders = leaders(cluster);
        (0..cluster.node_count()).find(|node| !leaders.contains(node)).unwrap()
    }

    fn three() -> Cluster {
        nodes(3).arg("--shards=1").arg("--timeout=5s").start()
    }

    /// Three small nodes, and a disk for their overflow.
    fn overflow_disk(cluster: &Cluster) -> Disk<'_> {
        cluster.down();
        let disk = Disk::mount(cluster, &cluster.root().join("shared"));
        cluster.weir(&["up", "--memory=32MiB", "--spill=0", "--overflow=shared"]).succeeds();
        up(cluster);
        cluster.shell(0, "head -c 3000000 /dev/urandom > $SCRATCH/chunk").succeeds();
        disk
    }

    fn each_chunk(cluster: &Cluster, node: usize, program: &str) -> weir_testkit::Running {
        let line = format!("for n in $(seq 25); do {program} $SCRATCH/chunk $n || exit; done");
        cluster.shell(node, &line)
    }

    #[test]
    fn an_overflow_that_hangs_only_stalls_and_what_it_has_taken_outlasts_its_power_cut() {
        let cluster = three();
        let disk = overflow_disk(&cluster);
        disk.hang();
        let mut writer = each_chunk(&cluster, 0, "cp");
        wait_problem(&cluster, "it does not answer");
        cluster.wait_healthy();
        assert!(writer.is_running());
        disk.thaw();
        writer.succeeds();
        disk.die();
        cluster.down();
        disk.cut_power();
        up(&cluster);
        each_chunk(&cluster, 1, "cmp").succeeds();
    }

    #[test]
    fn an_overflow_that_is_full_only_stalls() {
        let cluster = three();
        let disk = overflow_disk(&cluster);
        let mut ballast = fs::File::create(disk.dir.join("ballast")).unwrap();
        while ballast.write_all(&[1; 1 << 16]).is_ok() {}
        let mut writer = each_chunk(&cluster, 0, "cp");
        wait_problem(&cluster, "No space left on device");
        assert!(writer.is_running());
        ballast.set_len(0).unwrap();
        writer.succeeds();
        each_chunk(&cluster, 1, "cmp").succeeds();
    }

    #[test]
    fn a_leader_whose_disk_dies_is_replaced() {
        let cluster = three();
        let (disks, leader) = (own_disks(&cluster), leaders(&cluster)[0]);
        disks[leader].die();
        cluster.task((leader + 1) % 3, "w", MAKE).succeeds();
        wait_problem(&cluster, "cannot write the catalog's log");
    }

    #[test]
    fn a_leader_whose_disk_hangs_is_replaced_and_votes_again_when_it_is_back() {
        let cluster = three();
        let (disks, leader) = (own_disks(&cluster), leaders(&cluster)[0]);
        disks[leader].hang();
        cluster.task((leader + 1) % 3, "w", MAKE).succeeds();
        wait_problem(&cluster, "has finished no write");
        disks[leader].thaw();
        cluster.wait_healthy();
        cluster.kill((leader + 1) % 3);
        cluster.task(leader, "w", CHANGE).succeeds();
    }

    #[test]
    fn changes_wait_while_most_disks_hang_and_then_succeed() {
        let cluster = three();
        let disks = own_disks(&cluster);
        disks[..2].iter().for_each(Disk::hang);
        let mut changes = [0, 2].map(|node| cluster.shell(node, &format!("echo new > {node}")));
        for name in ["n1", "n2"] {
            wait_problem(&cluster, &format!("{name}: its disk has finished no write"));
        }
        changes.iter_mut().for_each(|change| change.assert_blocked());
        disks[1].thaw();
        changes.into_iter().for_each(|change| drop(change.succeeds()));
    }

    #[test]
    fn a_voter_whose_disk_is_dead_does_not_count() {
        let cluster = three();
        let (disks, node) = (own_disks(&cluster), follower(&cluster));
        disks[node].die();
        cluster.task((node + 1) % 3, "w", "mkdir d").succeeds();
        cluster.wait_status("the voter to be missed", |status| {
            status.more["catalog"]["complete"] == true
                && status.more["catalog"]["settled"] == false
                && status.files.under_replicated > 0
        });
    }

    #[test]
    fn changes_go_on_after_a_restart_beside_a_dead_disk() {
        let cluster = three();
        let disks = own_disks(&cluster);
        disks[1].die();
        cluster.task(0, "w", MAKE).succeeds();
        wait_problem(&cluster, "cannot write the catalog's log");
        let leader = leaders(&cluster)[0];
        cluster.kill(2 - leader);
        cluster.spawn_node(2 - leader, &[]);
        let mut task = cluster.task(leader, "w", CHANGE);
        let end = weir_testkit::poll(Duration::from_secs(15), || task.try_wait());
        end.expect("the changes to be logged").succeeds();
        assert_eq!(cluster.task(leader, "r", "cat d?/made | uniq").succeeds(), "new\n");
    }

    #[test]
    fn down_names_a_node_whose_disk_hangs() {
        let cluster = three();
        let (disks, node) = (own_disks(&cluster), follower(&cluster));
        cluster.task(node, "w", "echo scan > raw").succeeds();
        disks[node].hang();
        let down = cluster.weir(&["down"]);
        assert!(down.stderr.contains(&format!("{} cannot save", cluster.name(node))), "{down}");
    }

    #[test]
    fn servers_that_are_told_to_stop_outwait_a_disk_that_hangs() {
        let cluster = nodes(3).arg("--timeout=3s").start();
        cluster.weir(&["down", "--discard"]).succeeds();
        let disk = Disk::mount(&cluster, cluster.data_dir(0).parent().unwrap());
        up(&cluster);
        cluster.task(0, "w", MAKE).succeeds();
        let wanted = cluster.task(0, "r", LOOK).succeeds();
        disk.hang();
        thread::scope(|scope| {
            let cluster = &cluster;
            (0..3).for_each(|node| drop(scope.spawn(move || cluster.stop(node))));
            // Longer than `weir down` waits for such a disk, for the copies and then for the log.
            thread::sleep(Duration::from_secs(24));
            disk.thaw();
        });
        cluster.restart();
        assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
    }

    #[test]
    fn a_rename_over_a_saved_file_needs_only_one_holders_disk() {
        let cluster = three();
        let disks = own_disks(&cluster);
        cluster.task(0, "w", "echo old > latest").succeeds();
        down(&cluster);
        up(&cluster);
        let node = follower(&cluster);
        cluster.task(node, "w", "echo new > draft").succeeds();
        disks[node].hang();
        let moved = cluster.task((node + 1) % 3, "w", "mv draft latest; cat latest");
        assert_eq!(moved.succeeds(), "new\n");
    }

    #[test]
    fn a_forced_drain_ends_though_the_nodes_disk_hangs() {
        let cluster = nodes(4).arg("--shards=1").arg("--timeout=3s").start();
        let (disks, node) = (own_disks(&cluster), follower(&cluster));
        disks[node].hang();
        cluster.task((node + 1) % 4, "w", "echo scan > raw").succeeds();
        let drain = cluster.weir(&["drain", "--force", cluster.name(node)]);
        assert!(drain.stderr.contains("disk does not answer"), "{drain}");
        drain.succeeds();
        assert_eq!(cluster.task((node + 1) % 4, "r", "cat raw").succeeds(), "scan\n");
    }

    #[test]
    fn a_power_cut_does_not_undo_a_discard() {
        let cluster = nodes(3).start();
        cluster.weir(&["down", "--discard"]).succeeds();
        let disk = Disk::mount(&cluster, cluster.data_dir(0).parent().unwrap());
        up(&cluster);
        cluster.task(0, "w", MAKE).succeeds();
        down(&cluster);
        cluster.weir(&["down", "--discard"]).succeeds();
        disk.cut_power();
        up(&cluster);
        assert_eq!(cluster.task(0, "r", "ls").succeeds(), "");
    }
}
