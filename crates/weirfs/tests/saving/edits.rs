//! What is deleted from a product leaves its copy, whichever attempt deleted it and wherever the copy is.

use super::*;

fn with_store() -> Cluster {
    let cluster = cluster();
    cluster.task(0, "make", "mkdir -p out/z/sub; echo 1 | tee out/z/{a,b,c,sub/d}").succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
    cluster
}

fn apply_target(cluster: &Cluster, folder: &str) {
    let (rules, folder) = (cluster.root().join("new.toml"), cluster.root().join(folder));
    fs::write(&rules, PIPELINE.replace("\"results\"", &format!("{folder:?}"))).unwrap();
    cluster.weir(&["apply", rules.to_str().unwrap()]).succeeds();
    cluster.weir(&["wait", "--saved"]).succeeds();
}

#[test]
fn what_an_attempt_deleted_before_its_node_died_is_set_aside_by_its_retry() {
    let (cluster, line) = (with_store(), "rm -rf out/z/{b,sub}; echo 2 > out/z/e");
    let mut first = named_task(&cluster, 2, "z", &format!("{line}; echo deleted; read -r"));
    first.wait_for_output("deleted");
    cluster.kill(2);
    cluster.wait_state(1, "out/z/e", "failed");
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "b: 1", "c: 1", "sub/d: 1"]);
    named_task(&cluster, 1, "z", line).succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "c: 1", "e: 2"]);
}

#[test]
fn a_folder_that_a_retry_makes_where_its_task_has_removed_one_is_a_new_version() {
    let cluster = with_store();
    named_task(&cluster, 0, "z", "rm -rf out/z; false").fails();
    named_task(&cluster, 1, "z", "rm -rf out/z; mkdir out/z; echo 2 > out/z/e").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["e: 2"]);
}

#[test]
fn what_a_task_only_cleared_stays_saved_when_it_runs_again() {
    let cluster = with_store();
    named_task(&cluster, 0, "z", "rm out/z/a; false").fails();
    named_task(&cluster, 1, "z", "rm out/z/b").succeeds();
    named_task(&cluster, 1, "z", "echo 2 > out/z/e").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "b: 1", "c: 1", "e: 2", "sub/d: 1"]);
}

#[test]
fn a_product_whose_makers_files_have_all_been_rewritten_is_still_one() {
    let cluster = with_store();
    cluster.task(1, "calibrate", "echo 2 | tee out/z/{a,b,c,sub/d}").succeeds();
    cluster.task(2, "flag", "rm out/z/{b,c}; echo 3 > out/z/a").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 3", "sub/d: 2"]);
}

#[test]
fn a_target_that_the_rules_name_again_loses_what_was_deleted_meanwhile() {
    let cluster = with_store();
    cluster.task(0, "make", "mkdir out/y; echo 1 | tee out/y/{a,b}").succeeds();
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
fn another_tasks_result_in_a_nights_folder_stays_saved() {
    for (rule, name) in [("out/**", "log"), ("out/*", "mosaic")] {
        let rules = format!("files = [{{ path = '{rule}', save_to = 'results' }}]");
        let cluster = start(Cluster::builder(WEIR, &rules));
        cluster.task(0, "setup", "mkdir out/night; echo 1 | tee out/night/{config,log}").succeeds();
        cluster.task(0, "image", "mkdir out/night/2; echo 2 > out/night/2/image").succeeds();
        cluster
            .task(1, "mosaic", &format!("echo 3 > out/night/{name}; rm -r out/night/2"))
            .succeeds();
        assert_eq!(saved(&cluster, "out/night/2"), ["image: 2"], "under {rule}");
    }
}

#[test]
fn what_a_failed_edit_deleted_leaves_the_copy_once_it_is_accepted() {
    let cluster = with_store();
    cluster.task(0, "flag", "rm out/z/a; echo 2 > out/z/e; false").fails();
    assert_eq!(saved(&cluster, "out/z"), ["a: 1", "b: 1", "c: 1", "sub/d: 1"]);
    cluster.weir(&["accept", "out/z"]).succeeds();
    // This one only clears.
    cluster.task(1, "clear", "rm out/z/b; false").fails();
    let mut saved = saved(&cluster, "out/z");
    saved.retain(|it| !it.contains("cut-short"));
    assert_eq!(saved, ["b: 1", "c: 1", "e: 2", "sub/d: 1"]);
}

#[test]
fn what_a_failed_task_deleted_does_not_take_a_later_result_of_that_name() {
    let cluster = with_store();
    cluster.task(0, "image", "rm out/z/a; echo 2 > out/z/b; false").fails();
    cluster.task(0, "image", "echo 3 | tee out/z/{a,b}").succeeds();
    cluster.task(1, "ship", "rm out/z/a").succeeds();
    assert_eq!(saved(&cluster, "out/z"), ["a: 3", "b: 3", "c: 1", "sub/d: 1"]);
}

#[test]
fn a_store_that_several_tasks_have_filled_loses_what_is_deleted_from_it() {
    let cluster = cluster();
    cluster.task(0, "make", "mkdir out/z").succeeds();
    cluster.task(0, "fill", "echo 1 > out/z/a").succeeds();
    cluster.task(1, "fill", "echo 1 > out/z/b").succeeds();
    cluster.task(2, "flag", "rm out/z/b; echo 2 > out/z/c").succeeds();
    let saved = saved(&cluster, "out/z");
    let check = || assert_eq!(saved, ["a: 1", "c: 2"]);
    weir_testkit::known_bug("folder-is-not-known-for-one-product", check);
}

#[test]
fn so_does_one_that_is_made_again_under_a_rule_that_spells_it_out() {
    let rules = "files = [{ path = 'out/z/**', save_to = 'results' }]";
    let cluster = start(Cluster::builder(WEIR, rules));
    cluster.task(0, "make", "mkdir out/z; echo 1 | tee out/z/{a,b}").succeeds();
    cluster.task(1, "make", "rm -r out/z; mkdir out/z; echo 2 > out/z/c").succeeds();
    let saved = saved(&cluster, "out/z");
    weir_testkit::known_bug("folder-is-not-known-for-one-product", || assert_eq!(saved, ["c: 2"]));
}

#[test]
fn and_one_that_is_changed_outside_weir_run() {
    let cluster = with_store();
    let edit = "import os; os.remove('out/z/b'); open('out/z/a', 'w').write('2')";
    cluster.shell(0, &format!("python3 -c \"{edit}\"")).succeeds();
    let saved = saved(&cluster, "out/z");
    let check = || assert_eq!(saved, ["a: 2", "c: 1", "sub/d: 1"]);
    weir_testkit::known_bug("folder-is-not-known-for-one-product", check);
}

#[test]
fn and_one_whose_failed_edit_another_command_finishes() {
    let cluster = with_store();
    cluster.task(0, "flag", "rm out/z/a; echo 2 > out/z/e; false").fails();
    cluster.task(1, "flag", "rm -f out/z/a; echo 3 > out/z/e").succeeds();
    let saved = saved(&cluster, "out/z");
    let check = || assert_eq!(saved, ["b: 1", "c: 1", "e: 3", "sub/d: 1"]);
    weir_testkit::known_bug("folder-is-not-known-for-one-product", check);
}

#[test]
fn and_one_that_loses_a_part_that_another_task_has_added() {
    let cluster = with_store();
    cluster.task(1, "add", "mkdir out/z/more; echo 2 | tee out/z/more/{0,1}").succeeds();
    cluster.task(2, "drop", "rm -r out/z/more; echo 3 > out/z/a").succeeds();
    let saved = saved(&cluster, "out/z");
    let check = || assert_eq!(saved, ["a: 3", "b: 1", "c: 1", "sub/d: 1"]);
    weir_testkit::known_bug("folder-is-not-known-for-one-product", check);
}
