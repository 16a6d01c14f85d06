//! A log that cannot be written is never erased.

use weir_testkit::wait_until;

use super::*;

#[test]
fn a_compaction_that_cannot_make_its_file_loses_nothing() {
    let cluster = nodes(3).arg("--shards=1").start();
    cluster.task(0, "w", MAKE).succeeds();
    let wanted = cluster.task(0, "r", LOOK).succeeds();
    down(&cluster);
    up(&cluster);
    let draft = |node| cluster.data_dir(node).join("catalog/catalog.log.new");
    (0..3).for_each(|node| fs::create_dir(draft(node)).unwrap());
    let churn = "python3 -c \"import os\nfor _ in range(400): os.symlink('x' * 4000, 'l'); os.unlink('l')\"";
    wait_until("each log to be due for compaction", || {
        cluster.task(0, "w", churn).succeeds();
        cluster.logs().matches("Is a directory").count() >= 3
    });
    cluster.kill_together(&[0, 1, 2]);
    (0..3).for_each(|node| fs::remove_dir(draft(node)).unwrap());
    up(&cluster);
    assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
}

mod as_root {
    use std::io;

    use super::*;

    #[test]
    fn saved_files_outlast_a_disk_that_another_program_fills() {
        let cluster = nodes(3).start();
        cluster.weir(&["down", "--discard"]).succeeds();
        let disk = cluster.data_dir(0).parent().unwrap();
        fs::create_dir_all(disk).unwrap();
        run(&cluster, "mount", &["-t", "tmpfs", "-o", "size=96M,mode=700", "small"], &[disk]);
        up(&cluster);
        cluster.task(0, "w", MAKE).succeeds();
        let wanted = cluster.task(0, "r", LOOK).succeeds();
        down(&cluster);
        up(&cluster);

        let mut ballast = fs::File::create(disk.join("ballast")).unwrap();
        for turn in 0..3 {
            drop(io::copy(&mut io::repeat(1), &mut ballast));
            cluster.task(0, "w", &format!("mkdir {turn}; cd {turn}; mkdir $(seq 400)")).succeeds();
        }
        cluster.kill_together(&[0, 1, 2]);
        ballast.set_len(0).unwrap();
        up(&cluster);
        assert_eq!(cluster.task(1, "r", LOOK).succeeds(), wanted);
        assert_eq!(cluster.task(1, "r", "ls 2 | wc -l").succeeds(), "400\n");
    }
}
