//! Workflows in CAPIO-CL.

use serde_json::{Value, json};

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
