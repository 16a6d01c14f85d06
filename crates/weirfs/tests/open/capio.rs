//! Workflows in CAPIO-CL.

use serde_json::{Value, json};
use weir_testkit::Running;

use crate::*;

fn workflow(modules: Value, permanent: &[&str]) -> Cluster {
    let cluster = Cluster::start(WEIR, "");
    let rules = json!({ "name": "night", "IO_Graph": modules, "permanent": permanent });
    std::fs::write(cluster.root().join("night.json"), rules.to_string()).unwrap();
    cluster.weir(&["apply", "night.json"]).succeeds();
    cluster
}

fn finish(cluster: &Cluster, step: &str) {
    cluster.weir(&["finish", step]).succeeds();
}

/// The answer of a reader that should wait for `rest`, which runs once it has ended or has waited for a minute.
fn answer_before_or_after(mut reader: Running, rest: impl FnOnce()) -> String {
    poll(Duration::from_secs(60), || reader.try_wait());
    rest();
    answer(reader)
}

/// Whether `out/7.ms/a.json` is confirmed as saved, though it has no copy.
fn confirms_an_unsaved_file(cluster: &Cluster) -> bool {
    cluster.task(0, "w", "mkdir -p out/7.ms; touch out/7.ms/a.json").succeeds();
    finish(cluster, "w");
    let status = cluster.weir(&["wait", "--saved"]).status.code();
    assert!(matches!(status, Some(0 | 1)), "the wait gave {status:?}");
    status == Some(0) && !cluster.root().join("out/7.ms/a.json").exists()
}

#[test]
fn a_permanent_folder_with_a_wildcard_is_saved() {
    let cluster =
        workflow(json!([{ "name": "w", "output_stream": ["out/*.ms/*"] }]), &["out/*.ms"]);
    let answers = Answers { right: false, wrong: true };
    known_bug("capio-permanent-folder-is-not-saved", confirms_an_unsaved_file(&cluster), answers);
}

#[test]
fn a_permanent_output_is_saved_with_the_files_that_a_pattern_matches_in_it() {
    let modules = json!([{ "name": "w", "output_stream": ["out/7.ms", "*.json"] }]);
    let cluster = workflow(modules, &["out/7.ms"]);
    let answers = Answers { right: false, wrong: true };
    known_bug("capio-permanent-folder-is-not-saved", confirms_an_unsaved_file(&cluster), answers);
}

#[test]
fn a_wait_fails_for_a_file_that_a_later_rule_takes_out_of_a_separate_folder() {
    let rules = "files = [{ path = 'out', save_to = '.', separate = true }, { path = '**.json', writer = 'w' }]";
    let is_confirmed = confirms_an_unsaved_file(&Cluster::start(WEIR, rules));
    let answers = Answers { right: false, wrong: true };
    known_bug("capio-permanent-folder-is-not-saved", is_confirmed, answers);
}

#[test]
fn the_copy_of_a_permanent_store_has_no_chunk_of_an_earlier_night() {
    let cluster = workflow(json!([{ "name": "w", "output_stream": ["a.zarr"] }]), &["a.zarr"]);
    let night = |line| {
        cluster.task(0, "w", line).succeeds();
        finish(&cluster, "w");
        cluster.weir(&["wait", "--saved", "a.zarr"]).succeeds();
    };
    night("mkdir a.zarr; echo first | tee a.zarr/{0,1}");
    cluster.weir(&["reset"]).succeeds();
    night("rm -r a.zarr; mkdir a.zarr; echo second >a.zarr/0");
    let found = answer(script(&cluster, "cat a.zarr/*"));
    let answers = Answers { right: "second", wrong: "second first" };
    known_bug("capio-permanent-store-mixes-two-nights", &*found, answers);
}

#[test]
fn a_reader_of_a_store_waits_for_a_file_that_is_to_come_in_it() {
    let modules = json!([
        { "name": "w", "output_stream": ["cal/*.ms/*"] },
        { "name": "r", "input_stream": ["cal/*.ms"] },
    ]);
    let cluster = workflow(modules, &[]);
    cluster.task(0, "w", "mkdir -p cal/7.ms; touch cal/7.ms/0").succeeds();
    let look = "test -e cal/7.ms/1 && echo found || echo missing";
    let found = answer_before_or_after(cluster.task(1, "r", look), || {
        cluster.task(0, "w", "touch cal/7.ms/1").succeeds();
        finish(&cluster, "w");
    });
    let answers = Answers { right: "found", wrong: "missing" };
    known_bug("capio-reader-of-a-store-is-told-its-files-are-missing", &*found, answers);
}

#[test]
fn a_file_of_two_modules_ends_once_both_have() {
    let streaming = json!([{ "name": ["f"], "committed": "on_termination" }]);
    let modules = json!([
        { "name": "a", "output_stream": ["f"], "streaming": streaming },
        { "name": "b", "output_stream": ["f"], "streaming": streaming },
        { "name": "r", "input_stream": ["f"] },
    ]);
    let cluster = workflow(modules, &[]);
    let late = paused(cluster.task(0, "b", &format!("{PAUSE}; echo b >>f")));
    cluster.task(0, "a", "echo a >>f").succeeds();
    let found = answer_before_or_after(cluster.task(1, "r", "cat f"), || {
        resumed(late).succeeds();
        ["a", "b"].into_iter().for_each(|step| finish(&cluster, step));
    });
    known_bug(
        "capio-file-of-two-modules-ends-early",
        &*found,
        Answers { right: "a b", wrong: "a" },
    );
}

#[test]
fn a_listing_of_a_subfolder_waits_for_the_module_that_fills_it() {
    let modules = json!([
        { "name": "a", "output_stream": ["out/*.dat"] },
        { "name": "b", "output_stream": ["out/sub/*.dat"] },
        { "name": "r", "input_stream": ["out/"] },
    ]);
    let cluster = workflow(modules, &[]);
    let line = format!("mkdir -p out/sub; {PAUSE}; touch out/sub/x.dat");
    let late = paused(cluster.task(2, "b", &line));
    cluster.task(0, "a", "touch out/a.dat").succeeds();
    finish(&cluster, "a");
    let found = answer_before_or_after(cluster.task(1, "r", "ls out/sub"), || {
        resumed(late).succeeds();
        finish(&cluster, "b");
    });
    let answers = Answers { right: "x.dat", wrong: "" };
    known_bug("capio-subfolder-of-another-module-is-listed-short", &*found, answers);
}
