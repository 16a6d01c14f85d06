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
fn a_file_of_two_modules_ends_once_both_have() {
    let streaming = json!([{ "name": ["f*"], "committed": "on_termination" }]);
    let modules = json!([
        { "name": "a", "output_stream": ["f*"], "streaming": streaming },
        { "name": "b", "output_stream": ["*.dat"], "streaming": streaming },
        { "name": "r", "input_stream": ["f*"] },
    ]);
    let cluster = workflow(modules, &[]);
    let late = paused(cluster.task(0, "b", &format!("{PAUSE}; echo b >>f.dat")));
    cluster.task(0, "a", "echo a >>f.dat").succeeds();
    let found = answer_before_or_after(cluster.task(1, "r", "cat f.dat"), || {
        resumed(late).succeeds();
        ["a", "b"].into_iter().for_each(|step| finish(&cluster, step));
    });
    known_bug(
        "capio-file-of-two-modules-ends-early",
        &*found,
        Answers { right: "a b", wrong: "a" },
    );
}
