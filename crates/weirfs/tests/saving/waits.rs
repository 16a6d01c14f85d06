//! What a 0 from `weir wait --saved` proves.

use super::*;

#[test]
fn an_earlier_nights_copy_does_not_end_the_wait_for_tonights() {
    let rules = "[steps.image]\ntasks = 1\n\
                 [[files]]\npath = 'out/*'\nwriter = 'image'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "echo first > out/sky").succeeds();
    cluster.weir(&["rm", "out/sky"]).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.weir(&["wait", "--saved", "out/sky"]).succeeds();

    cluster.weir(&["reset"]).succeeds();
    let wait = ["wait", "--saved", "out/sky", "--timeout", "1s"];
    assert_says(&cluster.weir(&wait).fails(), "timed out");
    let mut image = cluster.task(0, "image", "echo running; read -r; echo second > out/sky");
    image.wait_for_output("running");
    let mut wait = cluster.spawn_weir(&wait[..3]);
    wait.assert_blocked();
    image.send_line("");
    wait.succeeds();
    assert_eq!(contents(&archive(&cluster)), ["out/sky: second"]);
}

#[test]
fn a_wait_follows_a_file_from_shard_to_shard() {
    let rules = "[[files]]\npath = '*/*.fits'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules).arg("--shards=8"));
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir d{0..6}; echo sky > d0/a.fits").succeeds();
    let mut wait = cluster.spawn_weir(&["wait", "--saved"]);
    for from in 0..6 {
        wait.assert_blocked();
        cluster.shell(1, &format!("mv d{from}/a.fits d{}", from + 1)).succeeds();
    }
    wait.assert_blocked();
    end_outage(&cluster);
    wait.succeeds();
    assert_eq!(contents(&archive(&cluster)), ["d6/a.fits: sky"]);
}

#[test]
fn a_wait_for_what_no_rule_saves_is_refused() {
    let rules = "[[files]]\npath = 'out/*-psf.fits'\nwriter = 'image'\nreaders = ['clean']\n\
                 [[files]]\npath = 'out/**.fits'\nsave_to = 'results'\nseparate = true";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster
        .task(0, "image", "mkdir out/d; echo a | tee out/{a.fits,a-psf.fits,a.png,d/a}")
        .succeeds();
    cluster.weir(&["finish", "image"]).succeeds();
    cluster.weir(&["wait", "--saved", "out/a.fits", "out"]).succeeds();
    for path in ["out/a-psf.fits", "out/a.png", "out/d"] {
        assert_says(&cluster.weir(&["wait", "--saved", path]).fails(), "no rule");
    }
}

#[test]
fn a_copy_from_another_cluster_does_not_end_the_wait() {
    let cluster = cluster();
    fs::create_dir(archive(&cluster).join("out")).unwrap();
    fs::write(archive(&cluster).join("out/sky"), "old").unwrap();
    let finished = cluster.weir(&["wait", "--saved", "out/sky", "--timeout", "1s"]);
    assert!(!finished.status.success(), "{finished}");
}

#[test]
fn a_wait_has_the_links_of_a_running_task_saved() {
    let cluster = cluster();
    let mut task =
        cluster.task(0, "image", "ln -s 1 out/latest; mkdir out/next; echo made; read -r");
    task.wait_for_output("made");
    cluster.weir(&["wait", "--saved", "out"]).succeeds();
    assert_eq!(contents(&archive(&cluster)), ["out/latest -> 1", "out/next/"]);
}

#[test]
fn a_later_version_that_the_catalog_has_lost_does_not_pass_for_the_present_one() {
    let cluster = cluster();
    let disks = (0..3).map(|node| format!("{:?}", cluster.data_dir(node))).enumerate();
    let on_disks = |line: &str| {
        let lines = disks.clone().map(|(n, disk)| {
            format!("disk={disk} copy={:?}; {line}; ", cluster.scratch().join(n.to_string()))
        });
        let mut bash = cluster.command("bash");
        bash.args(["-ec", &String::from_iter(lines)]);
        cluster.spawn(bash).succeeds();
    };
    cluster.task(0, "image", "echo 1 | tee out/{a,b}").succeeds();
    cluster.weir(&["down"]).succeeds();
    on_disks("cp -a --sparse=always $disk $copy");
    cluster.restart();
    cluster.task(0, "image", "echo 2 > out/a").succeeds();
    cluster.weir(&["down"]).succeeds();
    on_disks("rm -r $disk; mv $copy $disk");
    cluster.weir(&["up", "--accept-loss"]).succeeds();
    cluster.wait_healthy();

    cluster.weir(&["wait", "--saved", "out/b"]).succeeds();
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "another version of out/a");
    assert_eq!(contents(&archive(&cluster)), ["out/a: 2", "out/b: 1"]);
    cluster.shell(0, "touch out/a").succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: 1", "b: 1"]);
}

#[test]
fn a_wait_for_a_link_lasts_until_what_it_leads_to_is_saved() {
    let rules = r#"files = [{ path = "out/*/*", save_to = "results" }, { path = "out/latest", save_to = "links" }]"#;
    let cluster = start(Cluster::builder(WEIR, rules));
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/1; echo sky > out/1/a; ln -s 1 out/latest").succeeds();
    weir_testkit::wait_until("the link's copy", || {
        cluster.root().join("links/out/latest").is_symlink()
    });
    cluster
        .spawn_weir(&["wait", "--saved", "out/latest", "--timeout", "2s"])
        .fails_with("timed out");
    end_outage(&cluster);
    cluster.weir(&["wait", "--saved", "out/latest"]).succeeds();
    assert!(archive(&cluster).join("out/1/a").exists());
}

#[test]
fn a_wait_through_a_link_to_a_folder_goes_by_the_real_path() {
    let rules = "[[files]]\npath = 'out/*/*'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules));
    let wait = |path| cluster.spawn_weir(&["wait", "--saved", path]);
    begin_outage(&cluster);
    let line = "mkdir out/1 tmp; echo sky | tee out/1/a tmp/a
        ln -s out/1 night; ln -s night latest; ln -s tmp unsaved; ln -s circle circle";
    cluster.task(0, "image", line).succeeds();
    let mut waiting = wait("latest/a");
    waiting.assert_blocked();
    end_outage(&cluster);
    waiting.succeeds();
    assert_eq!(contents(&archive(&cluster)), ["out/1/a: sky"]);
    wait("unsaved/a").fails_with("no rule gives it a save_to folder");
    wait("circle/a").fails();
}

#[test]
fn a_wait_that_names_the_top_of_the_mount_covers_each_result_and_nothing_else() {
    use weir_testkit::tasks::{PAUSE, named, paused, resumed};
    let rules = "steps.image.tasks = 1
        files = [
            { path = '*.fits', writer = 'image', save_to = 'results' },
            { path = '*.txt', save_to = 'results' },
            { path = 'raw/*', writer = 'ingest', readers = ['image'] },
        ]
        directories = [{ path = 'a.zarr', writer = 'notes', store = true, commit = 'maker', save_to = 'results' }]";
    let cluster = Cluster::start(WEIR, rules);
    let wait = |flags| cluster.shell(1, &format!("$WEIR wait --saved {flags} ."));
    let _log = paused(cluster.task(2, "job", &format!("echo > job.log; {PAUSE}")));
    wait("--timeout 1s").fails_with("timed out");
    cluster.task(0, "image", "echo sky > sky.fits").succeeds();
    cluster.task(0, "notes", "mkdir a.zarr").succeeds();
    for (id, line) in [("file", "echo > a.txt"), ("store", "mkdir -p a.zarr; echo > a.zarr/0")] {
        let task = paused(named(&cluster, 0, "notes", id, &format!("{line}; {PAUSE}; false")));
        wait("--timeout 1s").fails_with("timed out");
        resumed(task).fails();
        wait("").fails_with("has failed");
        named(&cluster, 0, "notes", id, line).succeeds();
        wait("").succeeds();
    }
    for name in ["sky.fits", "a.txt", "a.zarr/0"] {
        assert!(cluster.root().join("results").join(name).exists(), "{name}");
    }
}
