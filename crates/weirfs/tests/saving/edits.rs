//! What a task removes from a store leaves its copy when that task succeeds. Any other removal leaves the copy whole.

use super::*;

const STORES: &str = "{out,closed}/?";
const WHOLE: [&str; 4] = ["a: 1", "b: 1", "c: 1", "sub/d: 1"];

fn with_store() -> Cluster {
    let cluster = with_stores(STORES);
    cluster.task(0, "image", "mkdir -p out/z/sub; echo 1 | tee out/z/{a,b,c,sub/d}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster
}

fn apply(cluster: &Cluster, rules: &str) {
    let file = cluster.root().join("new.toml");
    fs::write(&file, rules).unwrap();
    cluster.weir(&["apply", file.to_str().unwrap()]).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
}

fn apply_target(cluster: &Cluster, folder: &str) {
    apply(
        cluster,
        &(PIPELINE.to_owned() + &stores(STORES))
            .replace("\"results\"", &format!("{:?}", cluster.root().join(folder))),
    );
}

#[test]
fn what_an_attempt_deleted_before_its_node_died_is_set_aside_once_its_retry_succeeds() {
    let (cluster, line) = (with_store(), "rm -rf out/z/{b,sub}; echo 2 > out/z/e");
    let mut first = named_task(&cluster, 2, "z", &format!("{line}; echo deleted; read -r"));
    first.wait_for_output("deleted");
    cluster.kill(2);
    cluster.wait_state(1, "out/z/e", "failed");
    assert_eq!(saved(&cluster, "out/z"), WHOLE);
    named_task(&cluster, 1, "z", &format!("rm out/z/e; {line}")).succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "c: 1", "e: 2"]);
    assert_eq!(set_aside(&cluster, "out/z"), WHOLE);
}

#[test]
fn so_is_a_file_whose_name_a_pipe_has_taken() {
    let cluster = with_store();
    cluster.task(1, "flag", "rm out/z/b; mkfifo out/z/b").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "c: 1", "sub/d: 1"]);
}

#[test]
fn the_last_version_is_saved_whole_after_a_crash_of_all_nodes_under_its_remover() {
    let cluster = with_stores(STORES);
    begin_outage(&cluster);
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{a,b}; sync out/z/{a,b}").succeeds();
    let mut task = cluster.task(1, "flag", "rm out/z/a; echo deleted; read -r");
    task.wait_for_output("deleted");
    cluster.kill_together(&[0, 1, 2]);
    cluster.restart();
    cluster.wait_healthy();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "b: 1"]);
}

#[test]
fn a_folder_that_a_retry_makes_where_its_task_has_removed_one_is_a_new_version() {
    let cluster = with_store();
    named_task(&cluster, 0, "z", "rm -rf out/z; false").fails();
    assert_eq!(saved(&cluster, "out/z"), WHOLE);
    named_task(&cluster, 1, "z", "rm -rf out/z; mkdir out/z; echo 2 > out/z/e").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["e: 2"]);
}

#[test]
fn no_copy_is_confirmed_or_thinned_after_a_removal_that_makes_no_version() {
    let cluster = with_store();
    for (step, removal) in [
        (Some("clear"), "rm out/z/b; false"),
        (Some("clear"), "rm out/z/c; kill -9 $$"),
        (None, "mv out/z/sub other; rm out/z/a"),
        (None, "$WEIR rm -r out/z/a out/z/sub"),
    ] {
        match step {
            Some(step) => cluster.task(1, step, removal).fails(),
            None => cluster.shell(1, removal).succeeds(),
        };
        cluster.weir(&["wait", "--saved", "out/z"]).fails();
        assert_eq!(saved(&cluster, "out/z"), WHOLE, "{removal}");
        cluster.weir(&["salvage", "--restore", "out/z"]).succeeds();
    }
    cluster.task(1, "clear", "rm out/z/a").succeeds();
    assert_eq!(saved(&cluster, "out/z"), WHOLE[1..]);
}

#[test]
fn the_copy_of_a_store_that_is_removed_whole_stays() {
    let cluster = with_stores(STORES);
    let make = "mkdir -p out/{1..5}/sub; echo 1 | tee out/{1..5}/{a,b,c,sub/d}";
    cluster.task(0, "image", make).succeeds();
    cluster.task(1, "clear", "rm -r out/1/*; rmdir out/1; rm out/2/a; mv out/2 other").succeeds();
    cluster
        .shell(2, "rm -r out/3; python3 -c 'import shutil; shutil.rmtree(\"out/4\")'")
        .succeeds();
    cluster.weir(&["rm", "-r", "out/5"]).succeeds();
    for store in 1..=5 {
        assert_eq!(saved(&cluster, &format!("out/{store}")), WHOLE, "{store}");
    }
    assert_eq!(set_aside(&cluster, ""), [""; 0]);
}

#[test]
fn a_removal_stands_though_the_next_command_removes_the_store() {
    let cluster = with_store();
    begin_outage(&cluster);
    cluster.task(1, "flag", "rm out/z/a").succeeds();
    cluster.shell(1, "rm -r out/z").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out/z"), WHOLE[1..]);
}

#[test]
fn a_lost_tasks_changes_reach_no_copy_though_the_store_goes_before_its_loss_is_known() {
    for is_lost_first in [true, false] {
        let cluster = start(Cluster::builder(WEIR, &stores(STORES)).nodes(4));
        let make = "mkdir -p closed/{1..4}/sub; echo old | tee closed/{1..4}/{index,chunk,sub/d}";
        cluster.task(0, "image", make).succeeds();
        cluster.weir(&["wait", "--saved"]).succeeds();
        begin_outage(&cluster);
        let line = "cd closed; rm -r 4 {1..3}/chunk; for s in {1..3}/index; do echo new >$s; done
            echo >../other/open; echo trimmed; read -r";
        let mut trim = cluster.task(3, "trim", line);
        trim.wait_for_output("trimmed");
        let lose = || {
            cluster.kill(3);
            cluster.wait_state(1, "other/open", "failed");
        };
        is_lost_first.then(lose);
        cluster.weir(&["rm", "-r", "closed/1"]).succeeds();
        cluster.shell(1, "rm -r closed/2; mv closed/3 other").succeeds();
        (!is_lost_first).then(lose);
        end_outage(&cluster);
        for store in 1..=4 {
            let whole = ["chunk: old", "index: old", "sub/d: old"];
            assert_eq!(saved(&cluster, &format!("closed/{store}")), whole, "{store}");
        }
    }
}

#[test]
fn nor_do_those_of_a_task_that_outlives_the_store() {
    let cluster = with_store();
    let mut trim = cluster.task(1, "trim", "rm out/z/a; echo 2 > out/z/e; echo trimmed; read -r");
    trim.wait_for_output("trimmed");
    cluster.weir(&["rm", "-r", "out/z"]).succeeds();
    trim.send_line("");
    trim.wait();
    assert_eq!(saved(&cluster, "out/z"), WHOLE);
}

#[test]
fn a_wait_lasts_until_the_remover_has_ended() {
    let cluster = with_store();
    let mut task = cluster.task(1, "flag", "rm out/z/a; echo deleted; read -r");
    task.wait_for_output("deleted");
    for path in ["out", "out/z/sub"] {
        assert_says(&cluster.weir(&["wait", "--saved", path, "--timeout=1s"]).fails(), "timed out");
    }
    cluster.task(2, "image", "echo 2 > out/sky").succeeds();
    cluster.weir(&["wait", "--saved", "out/sky"]).succeeds();
    assert_eq!(contents(&archive(&cluster).join("out/z")), WHOLE);
    task.send_line("");
    task.succeeds();
    assert_eq!(saved(&cluster, "out/z"), WHOLE[1..]);
}

#[test]
fn a_discard_leaves_the_copy_whole_under_a_remover_that_still_runs() {
    let cluster = with_store();
    let mut task = cluster.task(1, "flag", "rm out/z/a; cd /; echo deleted; read -r");
    task.wait_for_output("deleted");
    cluster.weir(&["down", "--discard"]).succeeds();
    assert_eq!(contents(&archive(&cluster).join("out/z")), WHOLE);
}

#[test]
fn a_file_that_is_restored_after_a_failed_move_is_in_the_copy_again() {
    let cluster = with_stores(STORES);
    cluster
        .task(0, "image", "mkdir closed/z out/z; echo 1 | tee closed/z/{a,b} out/z/c")
        .succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster
        .task(1, "flag", "mv closed/z/a out/z; echo 2 >> out/z/a; echo 2 > out/z/c; false")
        .fails();
    assert_eq!(saved(&cluster, "closed/z"), ["a: 1", "b: 1"]);
    for store in ["out/z", "closed/z"] {
        cluster.weir(&["salvage", "--restore", store]).succeeds();
    }
    let mount = cluster.shell(2, "cd closed; grep -r . z | sed 's/:/: /' | sort").succeeds();
    assert_eq!(saved(&cluster, "closed"), Vec::from_iter(mount.lines()));
    assert_eq!(saved(&cluster, "out"), contents(&cluster.path(2, "out")));
}

#[test]
fn a_store_whose_makers_files_have_all_been_rewritten_is_still_one() {
    let cluster = with_store();
    cluster.task(1, "calibrate", "echo 2 | tee out/z/{a,b,c,sub/d}").succeeds();
    cluster.task(2, "flag", "rm out/z/{b,c}; echo 3 > out/z/a").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 3", "sub/d: 2"]);
}

#[test]
fn a_target_that_the_rules_name_again_loses_what_was_deleted_meanwhile() {
    let cluster = with_store();
    cluster.task(0, "image", "mkdir out/y; echo 1 | tee out/y/{a,b}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    apply_target(&cluster, "new");
    cluster.task(1, "flag", "rm -r out/z/{b,sub} out/y/b; echo 2 | tee out/{y,z}/e").succeeds();
    // The first target is never to get this one's new version, so it keeps the old one whole.
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster.weir(&["rm", "-r", "out/y"]).succeeds();
    apply_target(&cluster, "results");
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "c: 1", "e: 2"]);
    assert_eq!(saved(&cluster, "out/y"), ["a: 1", "b: 1"]);
}

#[test]
fn separate_results_stay_saved_until_the_rules_make_their_folder_a_store() {
    for (rule, name) in [("out/**", "log"), ("out/*", "mosaic")] {
        let rules =
            format!("files = [{{ path = '{rule}', save_to = 'results', separate = true }}]");
        let cluster = start(Cluster::builder(WEIR, &rules));
        cluster.task(0, "setup", "mkdir out/night; echo 1 | tee out/night/{config,log}").succeeds();
        cluster.task(0, "image", "mkdir out/night/2; echo 2 > out/night/2/image").succeeds();
        cluster
            .task(1, "mosaic", &format!("echo 3 > out/night/{name}; rm -r out/night/2"))
            .succeeds();
        assert_eq!(saved(&cluster, "out/night/2"), ["image: 2"], "under {rule}");
        fs::write(cluster.root().join("new.toml"), stores("out/*")).unwrap();
        cluster.weir(&["apply", "new.toml"]).succeeds();
        assert_says(&cluster.weir(&["wait", "--saved"]).fails(), "out/night is not saved");
        cluster.weir(&["accept", "out"]).succeeds();
        assert_eq!(saved(&cluster, "out"), contents(&cluster.path(2, "out")), "after {rule}");
    }
}

#[test]
fn what_a_failed_task_deleted_does_not_take_a_later_result_of_that_name() {
    let cluster = with_store();
    begin_outage(&cluster);
    named_task(&cluster, 0, "z", "rm out/z/a; echo 2 > out/z/b; false").fails();
    named_task(&cluster, 0, "z", "echo 3 | tee out/z/{a,b}").succeeds();
    cluster.task(1, "ship", "rm -r out/z").succeeds();
    end_outage(&cluster);
    assert_eq!(saved(&cluster, "out/z"), ["a: 3", "b: 3", "c: 1", "sub/d: 1"]);
}

#[test]
fn a_store_that_several_tasks_have_filled_loses_what_is_deleted_from_it() {
    let cluster = with_stores(STORES);
    cluster.task(0, "image", "mkdir out/z").succeeds();
    cluster.task(0, "fill", "echo 1 > out/z/a").succeeds();
    cluster.task(1, "fill", "echo 1 > out/z/b").succeeds();
    cluster.task(2, "flag", "rm out/z/b; echo 2 > out/z/c").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "c: 2"]);
}

#[test]
fn so_does_one_that_is_made_again_under_a_rule_that_spells_it_out() {
    let cluster = start(Cluster::builder(WEIR, &stores("out/z")));
    cluster.task(0, "image", "mkdir out/z; echo 1 | tee out/z/{a,b}").succeeds();
    cluster.task(1, "image", "rm -r out/z; mkdir out/z; echo 2 > out/z/c").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["c: 2"]);
}

#[test]
fn and_one_whose_failed_edit_another_command_finishes() {
    let cluster = with_store();
    cluster.task(0, "flag", "rm out/z/a; echo 2 > out/z/e; false").fails();
    cluster.weir(&["salvage", "--restore", "out/z"]).succeeds();
    cluster.task(1, "flag", "rm -f out/z/a; echo 3 > out/z/e").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["b: 1", "c: 1", "e: 3", "sub/d: 1"]);
}

#[test]
fn and_one_that_loses_a_part_that_another_task_has_added() {
    let cluster = with_store();
    cluster.task(1, "add", "mkdir out/z/more; echo 2 | tee out/z/more/{0,1}").succeeds();
    cluster.task(2, "drop", "rm -r out/z/more; echo 3 > out/z/a").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 3", "b: 1", "c: 1", "sub/d: 1"]);
}
