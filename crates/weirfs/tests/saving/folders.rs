//! Stores, whose copies never mix two versions.

use super::*;

#[test]
fn a_new_folders_last_files_are_not_taken_for_an_earlier_version() {
    let cluster = with_stores("closed/*");
    for round in 0..20 {
        let tasks = [0, 1, 2].map(|node| {
            let folder = format!("closed/{round}-{node}");
            let line =
                format!("mkdir {folder}; exec 3> {folder}/log; echo a > {folder}/a; echo b >&3");
            cluster.task(node, "image", &line)
        });
        tasks.into_iter().for_each(|task| drop(task.succeeds()));
    }
    assert_eq!(saved(&cluster, "closed").len(), 120);
    assert_eq!(set_aside(&cluster, "closed"), [""; 0]);
}

#[test]
fn a_rule_that_matches_a_folder_saves_what_is_in_it() {
    let cluster = start(Cluster::builder(WEIR, &stores("out/*.ms")));
    fs::create_dir_all(archive(&cluster).join("out/sky.ms")).unwrap();
    fs::write(archive(&cluster).join("out/sky.ms/a"), "old").unwrap();
    let line = "mkdir -p out/sky.ms/T; echo new | tee out/sky.ms/{a,T/b} out/unsaved";
    cluster.task(0, "image", line).succeeds();
    assert_eq!(saved(&cluster, "out"), ["sky.ms/T/b: new", "sky.ms/a: new"]);
    assert_eq!(set_aside(&cluster, "out/sky.ms"), ["a: old"]);
}

#[test]
fn a_version_that_is_replaced_before_it_is_saved_is_set_aside_whole() {
    let cluster = with_stores("out/*");
    begin_outage(&cluster);
    for night in [1, 2] {
        let line = format!("mkdir out/x; echo {night} | tee out/x/{{a,b,only{night}}}");
        cluster.task(0, "image", &line).succeeds();
        cluster.weir(&["rm", "-r", "out/x"]).succeeds();
    }
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out/x"), ["a: 2", "b: 2", "only2: 2"]);
    assert_eq!(set_aside(&cluster, "out/x"), ["a: 1", "b: 1", "only1: 1"]);
}

#[test]
fn a_large_folder_that_replaces_an_unsaved_one_is_saved() {
    let cluster = with_stores("out/*");
    begin_outage(&cluster);
    let store = |count| {
        format!(
            "rm -rf out/z; mkdir out/z; for n in $(seq {count}); do echo {count} > out/z/$n; done"
        )
    };
    cluster.task(2, "image", &store(400)).succeeds();
    cluster.task(0, "image", &store(200)).succeeds();
    end_outage(&cluster);
    let new = saved(&cluster, "out/z");
    assert!(new.len() == 200 && new.iter().all(|it| it.ends_with(": 200")), "{new:?}");
}

#[test]
fn a_retry_goes_on_with_its_first_attempts_folder() {
    let cluster = with_stores("{out,closed}/*");
    for top in ["out", "closed"] {
        cluster
            .task(0, "image", &format!("mkdir {top}/z; echo old | tee {top}/z/{{1..4}}"))
            .succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        cluster.weir(&["rm", "-r", &format!("{top}/z")]).succeeds();
        named_task(&cluster, 0, top, &format!("mkdir {top}/z; echo new > {top}/z/1; false"))
            .fails();
        let retry = format!("mkdir -p {top}/z; echo new | tee {top}/z/{{1,2}}");
        named_task(&cluster, 1, top, &retry).succeeds();
        assert_eq!(saved(&cluster, &format!("{top}/z")), ["1: new", "2: new"], "in {top}");
    }
}

#[test]
fn what_a_task_deletes_from_a_store_is_set_aside() {
    let cluster = with_stores("out/*");
    let line =
        "mkdir -p out/{changed,cleared}/c; echo old | tee out/{changed,cleared}/{meta,c/0,c/1}";
    cluster.task(0, "image", line).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(1, "image", "rm out/{changed,cleared}/c/1; echo new > out/changed/c/0").succeeds();
    assert_eq!(saved(&cluster, "out/changed"), ["c/0: new", "meta: old"]);
    assert_eq!(set_aside(&cluster, "out/changed"), ["c/0: old", "c/1: old", "meta: old"]);
    assert_eq!(saved(&cluster, "out/cleared"), ["c/0: old", "meta: old"]);
    assert_eq!(set_aside(&cluster, "out/cleared"), ["c/0: old", "c/1: old", "meta: old"]);
}

#[test]
fn every_name_of_a_large_folder_is_tried() {
    let cluster = with_stores("out/*");
    for (text, names) in [("old", "200..299"), ("new", "100..199")] {
        let line =
            format!("mkdir out/z; for f in {{{names}}} zarr.json; do echo {text} > out/z/$f; done");
        cluster.task(0, "image", &line).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        cluster.weir(&["rm", "-r", "out/z"]).succeeds();
    }
    let new = saved(&cluster, "out/z");
    assert!(new.len() == 101 && new.iter().all(|it| it.ends_with("new")), "{new:?}");
}

#[test]
fn a_file_and_a_folder_take_each_others_place() {
    for has_outage in [false, true] {
        let cluster = cluster();
        has_outage.then(|| begin_outage(&cluster));
        cluster.task(0, "image", "mkdir out/a; echo old | tee out/a/t out/b").succeeds();
        (!has_outage).then(|| saved(&cluster, "out"));
        let line = "rm -r out/{a,b}; mkdir out/b; echo new | tee out/a out/b/t";
        cluster.task(1, "image", line).succeeds();
        has_outage.then(|| end_outage(&cluster));
        assert_eq!(saved(&cluster, "out"), ["a: new", "b/t: new"]);
        assert_eq!(
            [set_aside(&cluster, "out/a"), set_aside(&cluster, "out/b")],
            [["t: old"], [": old"]]
        );
    }
}

#[test]
fn a_file_or_link_that_replaces_a_folder_stays_however_much_is_owed() {
    let cluster = start(Cluster::builder(WEIR, PIPELINE).arg("--shards=1"));
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/{y,z}; echo old | tee out/{y,z}/1").succeeds();
    cluster.task(0, "tidy", "rm -r out/{y,z}; echo new > out/z; ln -s z out/y").succeeds();
    // More than a shard lists at a time.
    let fill = |part| format!("for name in out/f{part}{{1..257}}; do : > $name; done");
    let fillers = Vec::from_iter((1..=8).map(|part| cluster.task(0, "fill", &fill(part))));
    fillers.into_iter().for_each(|task| drop(task.succeeds()));
    end_outage(&cluster);
    let mut saved = saved(&cluster, "out");
    saved.retain(|it| !it.starts_with('f'));
    assert_eq!(saved, ["y -> z", "z: new"]);
    for folder in ["out/y", "out/z"] {
        assert_says(&set_aside(&cluster, folder).concat(), ": old");
    }
}

#[test]
fn a_store_that_is_made_again_is_a_new_version_whoever_fills_it() {
    let cluster = with_stores("out/*");
    cluster.task(0, "image", "mkdir out/all; echo 1 | tee out/all/{a,b,c}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.weir(&["rm", "-r", "out/all"]).succeeds();
    cluster.shell(0, "mkdir out/all").succeeds();
    cluster.task(1, "image", "echo 2 | tee out/all/{a,b}").succeeds();
    assert_eq!(saved(&cluster, "out/all"), ["a: 2", "b: 2"]);
    assert_eq!(set_aside(&cluster, "out/all"), ["a: 1", "b: 1", "c: 1"]);
}

#[test]
fn a_folder_that_its_task_makes_where_it_has_moved_one_away_is_a_new_version() {
    let cluster = with_stores("out/*");
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{a,b}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(1, "image", "mv out/z out/last; mkdir out/z; echo 2 > out/z/c").succeeds();
    assert_eq!(saved(&cluster, "out"), ["last/a: 1", "last/b: 1", "z/c: 2"]);
}

#[test]
fn a_retry_saves_the_links_and_empty_folders_that_it_finds_made() {
    let cluster = cluster();
    let line = "mkdir -p out/z/empty; [ -L out/z/link ] || ln -s t out/z/link; echo 1 > out/z/t";
    named_task(&cluster, 0, "z", &format!("{line}; false")).fails();
    named_task(&cluster, 1, "z", line).succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["empty/", "link -> t", "t: 1"]);
}

#[test]
fn a_task_saves_those_that_it_made_before_any_rule_had_a_save_to() {
    let cluster = start(Cluster::builder(WEIR, ""));
    let line = "mkdir -p out/z/empty; ln -s t out/z/link; echo 1 > out/z/t; echo made; read -r";
    let mut image = cluster.task(0, "image", line);
    image.wait_for_output("made");
    let rules = cluster.root().join("new.toml");
    fs::write(&rules, PIPELINE.replace("\"results\"", &format!("{:?}", archive(&cluster))))
        .unwrap();
    fs::remove_dir(archive(&cluster)).unwrap();
    cluster.weir(&["apply", rules.to_str().unwrap()]).succeeds();
    // The saver has by then met what the new rules ask of the running task.
    cluster.weir(&["wait", "--saved"]).succeeds();
    image.send_line("");
    image.succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["empty/", "link -> t", "t: 1"]);
}

#[test]
fn what_a_task_removes_with_weir_rm_leaves_its_products_copy() {
    let cluster = with_stores("out/*");
    cluster.task(0, "image", "mkdir out/{a,b}; echo 1 | tee out/{a,b}/{0,1}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    let line = "$WEIR rm -r out/a out/b/1; mkdir out/a; echo 2 | tee out/{a/5,b/0} > /dev/null";
    assert_eq!(cluster.task(1, "image", line).succeeds(), "Removed 4 names.\n");
    assert_eq!(saved(&cluster, "out"), ["a/5: 2", "b/0: 2"]);

    let own = cluster.scratch().join("own");
    fs::write(&own, "").unwrap();
    cluster.task(1, "image", "ln -s $SCRATCH other/link; $WEIR rm other/link/own").fails();
    cluster.task(1, "image", "$WEIR rm -r .").fails_with("top of the mount");
    assert!(own.exists() && cluster.path(1, "out/b").exists());
}

#[test]
fn a_listed_reader_can_so_remove_a_folder_that_has_failed_or_not_fired() {
    let rules = "directories = [{ path = 'out/*', writer = 'w', readers = ['r'], commit = 'exit' }]
        files = [{ path = 'out/**', writer = 'w', readers = ['r'], save_to = 'results', separate = true }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "w", "mkdir -p out/a/sub out/b; echo 1 | tee out/{a,a/sub,b}/0").succeeds();
    cluster.task(0, "w", "echo 1 > out/b/1; false").fails();
    let mut writer = cluster.task(0, "w", "echo 1 > out/a/1; echo growing; read -r");
    writer.wait_for_output("growing");
    let said = cluster.task(1, "r", "$WEIR rm -r out/{a,b}; echo 1 > other/done").succeeds();
    assert_eq!(said, "Removed 8 names.\n");
    assert_eq!(cluster.task(2, "look", "ls out; cat other/done").succeeds(), "1\n");
}

#[test]
fn a_tasks_own_results_are_saved_though_it_removes_them_with_weir_rm() {
    let cluster = cluster();
    let line =
        "echo 1 > closed/a; $WEIR wait --saved closed/a; $WEIR rm closed/a; echo going; read -r
        mkdir closed/z; echo 2 > closed/z/b; $WEIR wait closed/z/b; $WEIR rm -r closed/z";
    let mut image = cluster.task(0, "image", line);
    image.wait_for_output("going");
    begin_outage(&cluster);
    image.send_line("");
    image.succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "closed"), ["a: 1", "z/b: 2"]);
}

#[test]
fn what_is_accepted_of_a_failed_product_is_a_new_version() {
    let cluster = with_stores("out/*");
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{a,b,c}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.weir(&["rm", "-r", "out/z"]).succeeds();
    cluster.task(0, "image", "mkdir out/z; echo 2 | tee out/z/{a,b}; false").fails();
    cluster.weir(&["accept", "out/z"]).succeeds();
    let mut saved = saved(&cluster, "out/z");
    saved.retain(|it| !it.contains("cut-short"));
    assert_eq!(saved, ["a: 2", "b: 2"]);
    assert_eq!(set_aside(&cluster, "out/z"), ["a: 1", "b: 1", "c: 1"]);
}

#[test]
fn a_failed_task_does_not_save_its_input_under_its_results_name() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir out/z; echo good | tee out/a out/z/a").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.weir(&["rm", "-r", "out/a", "out/z"]).succeeds();
    cluster.task(0, "ingest", "mkdir other/z; echo raw | tee other/a other/z/a").succeeds();
    let line = "echo edit | tee -a other/a other/z/a; mv other/{a,z} out; false";
    cluster.task(0, "image", line).fails();
    assert_eq!(saved(&cluster, "out"), ["a: good", "z/a: good"]);
    cluster.weir(&["salvage", "--restore", "out/z/a"]).succeeds();
    assert_eq!(saved(&cluster, "out"), ["a: good", "z/a: raw"]);
}

#[test]
fn one_task_may_make_one_store_again_and_change_another() {
    let cluster = start(Cluster::builder(WEIR, &stores("out/*.zarr")));
    let write = "mkdir out/{a,b}.zarr; echo 1 | tee out/{a,b}.zarr/{0,1} out/file";
    cluster.task(0, "image", write).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    let again = "rm -r out/a.zarr out/b.zarr/1; mkdir out/a.zarr; echo 2 | tee out/{a,b}.zarr/0";
    cluster.task(1, "image", again).succeeds();
    assert_eq!(saved(&cluster, "out"), ["a.zarr/0: 2", "b.zarr/0: 2"]);
    assert_eq!(set_aside(&cluster, "out/a.zarr"), ["0: 1", "1: 1"]);
}

#[test]
fn a_folder_that_its_maker_fills_by_renames_is_a_new_version() {
    let cluster = with_stores("closed/*");
    cluster
        .task(0, "image", "mkdir -p closed/{y,z}/sub; echo 1 | tee closed/{y,z}/{a,b,sub/{c,d}}")
        .succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.weir(&["rm", "-r", "closed/y", "closed/z"]).succeeds();
    cluster.task(0, "stage", "mkdir other/sub; echo 2 | tee other/{a,e,sub/{c,f}}").succeeds();
    cluster
        .task(1, "image", "mkdir closed/{y,z}; mv other/{a,e} closed/y; mv other/sub closed/z")
        .succeeds();
    assert_eq!(saved(&cluster, "closed"), ["y/a: 2", "y/e: 2", "z/sub/c: 2", "z/sub/f: 2"]);
}

#[test]
fn links_and_empty_folders_are_saved_though_another_node_moves_them_while_their_task_runs() {
    let rules = "files = [{ path = 'other/**', commit = 'close' }, { path = 'out/*.ms', save_to = 'results', separate = true }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    let line = "mkdir -p other/a.ms/empty; cd other/a.ms; echo 1 > t; ln -s t link; $WEIR wait t; echo made; read -r
        mkdir later; ln -s t latest";
    let mut image = cluster.task(0, "image", line);
    image.wait_for_output("made");
    cluster.task(1, "publish", "mv other/a.ms out").succeeds();
    assert_eq!(saved(&cluster, "out/a.ms"), ["empty/", "link -> t", "t: 1"]);
    image.send_line("");
    image.succeeds();
    assert_eq!(
        saved(&cluster, "out/a.ms"),
        ["empty/", "later/", "latest -> t", "link -> t", "t: 1"]
    );
}

#[test]
fn a_file_that_its_task_renamed_and_back_is_saved_though_another_deletes_it() {
    let cluster = cluster();
    begin_outage(&cluster);
    let line =
        "cd closed; mkdir y z; echo 1 | tee y/a z/{27,meta}; $WEIR wait y/a; $WEIR wait z/meta
        mv z/meta z/aside; mv z/aside z/meta; mv y x; mv x y";
    cluster.task(0, "image", line).succeeds();
    cluster.task(1, "clear", "rm -r closed/{y,z}").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "closed"), ["y/a: 1", "z/27: 1", "z/meta: 1"]);
}

#[test]
fn an_empty_folder_is_saved_when_another_task_redoes_a_failed_ones_work() {
    let cluster = cluster();
    let line = "mkdir -p out/a/empty; echo 1 > out/a/f";
    cluster.task(0, "image", &format!("{line}; exit 1")).fails();
    cluster.task(1, "image", line).succeeds();
    assert_eq!(saved(&cluster, "out/a"), ["empty/", "f: 1"]);
}

#[test]
fn a_wait_does_not_pass_over_one_that_a_failed_task_has_left_among_committed_files() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir -p out/a/empty out/b; exit 1").fails();
    assert_eq!(saved(&cluster, "out"), [""; 0]);
    cluster.task(1, "repair", "echo 1 > out/a/f").succeeds();
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "out/a/empty is not saved");
    cluster.weir(&["accept", "out/a"]).succeeds();
    assert_eq!(saved(&cluster, "out/a"), ["empty/", "f: 1"]);
}
