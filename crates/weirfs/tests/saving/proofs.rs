//! A wait judges its path afresh once all is saved, and looks at the copy.

use super::*;

fn assert_times_out(cluster: &Cluster, path: &str) {
    assert_says(&cluster.weir(&["wait", "--saved", path, "--timeout", "2s"]).fails(), "timed out");
}

#[test]
fn idle_workers_may_still_bring_tonights_result() {
    let rules = "[[files]]\npath = 'other/*'\nwriter = 'ingest'\nreaders = ['image']\n\
                 [[files]]\npath = 'out/*'\nwriter = 'image'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "earlier", "echo monday > out/2").succeeds();
    cluster.weir(&["rm", "out/2"]).succeeds();
    let work =
        ["work", "--step", "image", "--each", "other/*", "--", "cp", "{}", "{mount}/out/{1}"];
    let _worker = cluster.spawn_weir(&work);
    cluster.task(0, "ingest", "echo tuesday > other/1").succeeds();
    cluster.weir(&["wait", "--saved", "out/1"]).succeeds();
    assert_times_out(&cluster, "out/2");
    cluster.task(0, "ingest", "echo tuesday > other/2").succeeds();
    cluster.weir(&["wait", "--saved", "out/2"]).succeeds();
    assert_eq!(contents(&archive(&cluster).join("out")), ["1: tuesday", "2: tuesday"]);
}

#[test]
fn a_fired_store_is_not_saved_while_a_part_grows_or_has_failed() {
    let rule = "[[directories]]\npath = 'closed/*'\nreaders = ['r']\ncommit = { after = ['closed/{1}/done'] }";
    let flag = "[[files]]\npath = 'closed/*/done'\nwriter = 'image'\ncommit = 'close'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, &format!("{flag}{PIPELINE}{rule}")));
    let line = "mkdir -p closed/z/sub; exec 3> closed/z/sub/a; echo > closed/z/done; echo half; read -r; kill -9 $$";
    let mut task = cluster.task(0, "image", line);
    task.wait_for_output("half");
    cluster.weir(&["wait", "--saved", "closed/z/done"]).succeeds();
    assert_times_out(&cluster, "closed/z");
    task.send_line("");
    task.fails();
    assert_says(&cluster.weir(&["wait", "--saved", "closed/z"]).fails(), "failed");
}

#[test]
fn a_store_that_a_task_fails_to_make_again_is_not_saved() {
    let cluster = with_stores("out/z");
    cluster.task(0, "image", "mkdir out/z; echo monday > out/z/0").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["0: monday"]);
    let line = "rm -r out/z; echo removed; read -r; mkdir out/z; echo tuesday > out/z/0; false";
    let mut task = cluster.task(1, "image", line);
    task.wait_for_output("removed");
    let mut wait = cluster.spawn_weir(&["wait", "--saved", "out/z"]);
    wait.assert_blocked();
    task.send_line("");
    task.fails();
    wait.fails_with("out/z");
}

#[test]
fn a_wait_ends_if_its_whole_store_is_removed_while_it_is_being_saved() {
    let cluster = with_stores("out/z");
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/z; echo 1 > out/z/a").succeeds();
    let _other = weir_testkit::tasks::started(&cluster, 0, "night", "echo; read -r");
    let mut wait = cluster.spawn_weir(&["wait", "--saved", "out/z"]);
    assert_times_out(&cluster, "out/z");
    cluster.weir(&["rm", "-r", "out/z"]).succeeds();
    wait.assert_blocked();
    end_outage(&cluster);
    wait.succeeds();
}

#[test]
fn two_folders_are_made_below_one_that_is_missing() {
    let rules = "files = [{ path = 'a', save_to = 'new/1' }, { path = 'b', save_to = 'new/2' }]";
    let cluster = Cluster::start(WEIR, rules);
    for name in ["a", "b"] {
        cluster.task(0, "image", &format!("echo > {name}")).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
    }
}

#[test]
fn a_stores_copy_with_other_names_is_not_confirmed_until_it_is_saved_again() {
    let cluster = with_stores("out/z");
    cluster.task(0, "image", "mkdir -p out/z/E; echo 1 > out/z/a; ln -s a out/z/link").succeeds();
    let whole = saved(&cluster, "out/z");
    for (spoil, said) in [
        ("rmdir E", "lacks out/z/E"),
        ("ln -sfn b link", "lacks out/z/link"),
        ("echo > b", "has out/z/b"),
    ] {
        cluster.shell(0, &format!("cd {:?}/out/z; {spoil}", archive(&cluster))).succeeds();
        for asked in
            [&["wait", "--saved", "out/z"][..], &["wait", "--saved", "out"], &["wait", "--saved"]]
        {
            assert_says(&cluster.weir(asked).fails(), said);
        }
        cluster.task(0, "flag", "echo 1 > out/z/a").succeeds();
        assert_eq!(saved(&cluster, "out/z"), whole);
    }
}

#[test]
fn a_stores_copy_that_lacks_a_file_is_not_confirmed() {
    let cluster = with_stores("out/z");
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{a,b}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    fs::rename(archive(&cluster).join("out/z/b"), archive(&cluster).join("out/z/c")).unwrap();
    assert_says(&cluster.weir(&["wait", "--saved", "out/z"]).fails(), "lacks out/z/b");
    assert_eq!(contents(&archive(&cluster).join("out/z")), ["a: 1", "c: 1"]);
    cluster.task(0, "flag", "echo 1 > out/z/b").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "b: 1"]);
}

#[test]
fn a_later_rule_takes_no_file_out_of_a_saved_folder() {
    let rules = "[[files]]\npath = 'out/*.z'\nsave_to = 'results'\nseparate = true\n\
                 [[files]]\npath = '**/index'\ncommit = 'close'";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "mkdir out/a.z; echo 1 | tee out/a.z/{0,1}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(0, "index", "echo 1 > out/a.z/index").succeeds();
    assert_says(
        &cluster.weir(&["wait", "--saved", "out/a.z"]).fails(),
        "its own rule has no save_to",
    );
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "nothing was discarded");
}

#[test]
fn a_discard_is_refused_while_its_scripts_own_result_has_yet_to_commit() {
    let rules = "[[files]]\npath = 'out/*'\ncommit = 'exit'\nsave_to = 'results'";
    let cluster = start(Cluster::builder(WEIR, rules));
    let script = "echo sky > out/a; cd /; $WEIR wait --saved; $WEIR down --discard; true";
    cluster.shell(0, script).fails_with("out/a is to be saved, and has not been committed");
}

#[test]
fn another_running_task_does_not_let_a_discard_take_a_finished_ones_result() {
    let rules = "[[files]]\npath = 'out/*'\ncommit.after = ['done']\nsave_to = 'results'\n[[files]]\npath = 'done'\nwriter = 'flagger'";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "echo sky > out/a").succeeds();
    let _other = weir_testkit::tasks::started(&cluster, 1, "monitor", "echo; read -r");
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "out/a is to be saved");
}

#[test]
fn a_freed_file_with_no_copy_hides_no_other_doubt_from_a_discard() {
    let rule =
        "[steps.r]\nsink = true\n[[files]]\npath = 'other/*'\nreaders = ['r']\nkeep = 'until-read'";
    let cluster = start(Cluster::builder(WEIR, &format!("{PIPELINE}{rule}{}", stores("out/z"))));
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee other/f out/z/{a,b}").succeeds();
    cluster.task(0, "r", "cat other/f").succeeds();
    weir_testkit::wait_until("its freeing", || {
        weir_testkit::operator::is_freed(&cluster, "other/f")
    });
    cluster.shell(0, "mv other/f out/f").succeeds();
    assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "weir has no copy");
    fs::remove_file(archive(&cluster).join("out/z/b")).unwrap();
    assert_says(&cluster.weir(&["down", "--discard"]).fails(), "lacks out/z/b");
}

#[test]
fn a_discard_saves_the_links_of_an_accepted_store() {
    let cluster = with_stores("out/z");
    cluster.task(0, "image", "mkdir out/z; echo 1 > out/z/a; ln -s a out/z/link; false").fails();
    cluster.weir(&["accept", "out/z"]).succeeds();
    cluster.weir(&["down", "--discard"]).succeeds();
    assert!(archive(&cluster).join("out/z/link").is_symlink());
}

#[test]
fn last_nights_copy_does_not_stand_for_a_result_that_never_came() {
    let rules = "steps.image.tasks = 1\nfiles = [{ path = 'out/*', writer = 'image', save_to = 'results' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    for reset in [&["reset"][..], &["reset", "image"]] {
        cluster.task(0, "image", "echo monday | tee out/{a,b}").succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        cluster.weir(&["rm", "out/a", "out/b"]).succeeds();
        cluster.weir(reset).succeeds();
        cluster.task(0, "image", "echo tuesday >out/a").succeeds();
        cluster.weir(&["rm", "out/a"]).succeeds();
        cluster.weir(&["wait", "--saved", "out/a"]).succeeds();
        cluster.weir(&["wait", "--saved", "out/b"]).fails();
        cluster.weir(reset).succeeds();
    }
}

#[test]
fn last_nights_result_is_not_tonights_for_being_saved_late() {
    let cluster = cluster();
    cluster.task(0, "image", "echo monday >out/a").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    begin_outage(&cluster);
    cluster.task(0, "image", "echo monday >out/b").succeeds();
    cluster.weir(&["rm", "out/b"]).succeeds();
    cluster.weir(&["reset"]).succeeds();
    end_outage(&cluster);
    assert_says(&cluster.weir(&["wait", "--saved", "out/b"]).fails(), "which night");
}

#[test]
fn a_directorys_writer_may_still_bring_its_store() {
    let rules = "steps.image.tasks = 1\nfiles = [{ path = 'out/*', save_to = 'results', separate = true }]\n\
                 directories = [{ path = 'out/*', writer = 'image', commit = 'exit' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "mkdir out/z; echo monday >out/z/0").succeeds();
    cluster.weir(&["wait", "--saved", "out/z"]).succeeds();
    cluster.weir(&["rm", "-r", "out/z"]).succeeds();
    cluster.weir(&["reset", "image"]).succeeds();
    assert_times_out(&cluster, "out/z");
}

#[test]
fn a_restore_does_not_take_the_rewrite_of_a_freed_chunk_for_a_new_file() {
    let rules = "steps.r.sink = true
        files = [{ path = 'out/*', save_to = 'results', separate = true },
        { path = 'out/*/chunk*', save_to = 'results', writer = 'w', readers = ['r'], keep = 'until-read' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "w", "mkdir out/z; echo old | tee out/z/{index,chunk}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.task(1, "r", "cat out/z/chunk").succeeds();
    weir_testkit::wait_until("the freeing", || {
        cluster.weir(&["ls", "out/z/chunk"]).succeeds().contains("freed")
    });
    cluster.task(0, "w", "echo new | tee out/z/{index,chunk,chunk2}; false").fails();
    assert_says(&cluster.weir(&["salvage", "--restore", "out/z"]).fails(), "1 failed file");
    assert_eq!(saved(&cluster, "out/z"), ["chunk: old", "index: old"]);
}

/// A task has failed in a rewrite of the store `out/z`, whose chunk had been freed.
fn with_failed_rewrite(save_to: &str) -> Cluster {
    let rules = format!("steps.image.retry = 'clean'
        steps.r.sink = true
        files = [{{ path = 'out/*'{save_to} }},
        {{ path = 'out/*/chunk*', writer = 'image', readers = ['r'], keep = 'until-read'{save_to} }}]");
    let cluster = start(Cluster::builder(WEIR, &rules));
    named_task(&cluster, 0, "1", "mkdir out/z; echo old | tee out/z/{index,chunk1,chunk2}")
        .succeeds();
    cluster.task(1, "r", "cat out/z/chunk{1,2}").succeeds();
    weir_testkit::wait_until("the freeing", || {
        ["out/z/chunk1", "out/z/chunk2"]
            .iter()
            .all(|it| weir_testkit::operator::is_freed(&cluster, it))
    });
    let line =
        "echo new | tee out/z/{index,chunk1,chunk3,draft}; mv out/z/draft out/z/chunk2; false";
    named_task(&cluster, 0, "2", line).fails();
    cluster
}

#[test]
fn a_clean_retry_does_not_take_the_rewrite_of_a_freed_chunk_for_a_new_file() {
    let cluster = with_failed_rewrite(", save_to = 'results', separate = true");
    named_task(&cluster, 0, "2", "false").fails();
    assert_eq!(cluster.shell(1, "ls out/z").succeeds(), "chunk1\nchunk2\nindex\n");
    assert_eq!(saved(&cluster, "out/z"), ["chunk1: old", "chunk2: old", "index: old"]);
}

#[test]
fn nor_does_a_restore_of_a_store_that_is_not_saved() {
    let cluster = with_failed_rewrite("");
    assert_says(&cluster.weir(&["salvage", "--restore", "out/z"]).fails(), "2 failed files");
    assert_eq!(cluster.shell(1, "ls out/z").succeeds(), "chunk1\nchunk2\nindex\n");
}

#[test]
fn nor_does_it_if_the_rewrite_has_been_moved_aside_and_back() {
    let cluster = with_failed_rewrite("");
    let line = "cd out/z; echo newer | tee index chunk1; mv chunk1 aside; mv aside chunk1; false";
    named_task(&cluster, 0, "3", line).fails();
    cluster.weir(&["salvage", "--restore", "out/z"]).fails();
    assert_says(&cluster.shell(1, "ls out/z").succeeds(), "chunk1");
}

#[test]
fn a_restore_does_not_take_a_chunk_that_was_removed_and_made_again_for_a_new_file() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir out/z; echo old | tee out/z/{index,chunk}").succeeds();
    let line = "cd out/z; echo new | tee index draft; rm draft; install index draft; install index chunk; false";
    cluster.task(0, "image", line).fails();
    assert_says(&cluster.weir(&["salvage", "--restore", "out/z"]).fails(), "1 failed file");
    assert_eq!(cluster.shell(1, "ls out/z").succeeds(), "chunk\nindex\n");
}

#[test]
fn a_restore_does_not_take_the_chunks_of_a_folder_that_was_made_again_for_new_files() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir -p out/z/c; echo old | tee out/z/{index,c/0}").succeeds();
    let line = "cd out/z; rm -r c; mkdir c; echo new | tee index c/0; false";
    cluster.task(0, "image", line).fails();
    assert_says(&cluster.weir(&["salvage", "--restore", "out/z"]).fails(), "1 failed file");
    assert_eq!(cluster.shell(1, "ls out/z/c").succeeds(), "0\n");
}

#[test]
fn nor_those_of_a_folder_that_was_moved_aside() {
    let cluster = cluster();
    for (store, edit) in [
        ("out/x", "mv c old; mkdir c; echo new >c/0"),
        ("out/y", "mv c old; rm old/0; mv old c; echo new >c/0"),
        ("out/z", "rm c/0; mv c old; echo new >old/0; mv old c"),
    ] {
        let make = format!("mkdir -p {store}/c; echo old | tee {store}/{{index,c/0}}");
        cluster.task(0, "image", &make).succeeds();
        cluster.task(0, "image", &format!("cd {store}; echo new >index; {edit}; false")).fails();
        assert_says(&cluster.weir(&["salvage", "--restore", store]).fails(), "1 failed file");
        assert_eq!(
            cluster.shell(1, &format!("cd {store}; cat index; ls c")).succeeds(),
            "old\n0\n"
        );
    }
}

#[test]
fn a_restore_removes_the_folders_that_a_failed_task_has_made_and_moved() {
    let cluster = cluster();
    cluster.task(0, "image", "mkdir out/z; echo old >out/z/index").succeeds();
    let line = "cd out/z; echo new >index
        for c in a b; do mkdir next; echo new >next/0; mv next $c; echo new >$c/1; done; false";
    cluster.task(0, "image", line).fails();
    cluster.weir(&["salvage", "--restore", "out/z"]).succeeds();
    assert_eq!(cluster.shell(1, "cd out/z; cat index; ls").succeeds(), "old\nindex\n");
}

#[test]
fn an_incomplete_file_keeps_its_note_in_the_place_of_a_folder() {
    let rules = "files = [{ path = 'out/*', save_to = 'results', separate = true }]
        directories = [{ path = 'scan', writer = 'w', readers = ['image'], commit = { files = 2, matching = '*' }, at_least = 1, deadline = '1s' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "old", "mkdir out/sky; echo old >out/sky/0").succeeds();
    cluster.shell(0, "$WEIR wait --saved out/sky; $WEIR rm -r out/sky").succeeds();
    cluster.task(0, "w", "mkdir scan; echo half >scan/1").succeeds();
    cluster.task(1, "image", "cat scan/* >out/sky").succeeds();
    assert_says(&saved(&cluster, "out").concat(), "sky.weir-incomplete");
    assert_eq!(set_aside(&cluster, "out/sky"), ["0: old"]);
}

#[test]
fn an_earlier_nights_copy_is_not_taken_for_tonights_after_a_restart() {
    let rules = "steps.image.tasks = 1
        files = [{ path = 'out/*', writer = 'image', save_to = 'results' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "image", "echo monday >out/a").succeeds();
    cluster.shell(0, "$WEIR wait --saved; $WEIR rm out/a; $WEIR reset").succeeds();
    cluster.down();
    cluster.restart();
    cluster.task(0, "image", "echo tuesday >out/b").succeeds();
    cluster.weir(&["rm", "out/b"]).succeeds();
    cluster.weir(&["wait", "--saved", "out/a"]).fails();
    cluster.weir(&["wait", "--saved", "out/b"]).succeeds();
}

#[test]
fn a_wait_for_a_result_that_was_deleted_before_a_restart_finds_its_copy() {
    let cluster = cluster();
    cluster.shell(0, "echo sky >out/a; $WEIR wait --saved out/a; $WEIR rm out/a").succeeds();
    cluster.down();
    cluster.restart();
    cluster.weir(&["wait", "--saved", "out/a"]).succeeds();
}

#[test]
fn a_restore_brings_back_the_chunks_of_a_stores_folder_that_was_replaced() {
    let cluster = with_stores("out/z");
    cluster.task(0, "image", "mkdir -p out/z/arr; echo old | tee out/z/{index,arr/0}").succeeds();
    for edit in [
        "mkdir new; echo new | tee out/z/index new/0; mv out/z/arr old1; mv new out/z/arr",
        "echo new | tee out/z/index chunk; mv out/z/arr old2; mkdir out/z/arr; mv chunk out/z/arr/0",
    ] {
        cluster.task(1, "edit", &format!("{edit}; echo edited >&2; false")).fails_with("edited");
        cluster.weir(&["salvage", "--restore", "out/z"]).succeeds();
        assert_eq!(contents(&cluster.path(2, "out/z")), ["arr/0: old", "index: old"]);
    }
}

#[test]
fn a_wait_beside_the_removal_of_a_store_leaves_its_copy_whole() {
    let cluster = with_stores("out/z");
    cluster.task(0, "image", "mkdir -p out/z/sub; echo 1 | tee out/z/{a,sub/b}").succeeds();
    let whole = saved(&cluster, "out/z");
    // As `weir rm -r` leaves it half-way.
    cluster.weir(&["rm", "-r", "out/z/sub"]).succeeds();
    assert_eq!(saved(&cluster, "out/z"), whole);
    cluster.weir(&["wait", "--saved", "out/z"]).fails();
    cluster.weir(&["rm", "-r", "out/z"]).succeeds();
    assert_eq!(saved(&cluster, "out/z"), whole);
}
