//! What a task learns without the mount: from weir's commands, and from ordinary storage.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;

use crate::rules::RESULTS;

/// The nodes that hold a committed file. There are none if it is anything else, or nobody answers.
pub(super) fn holders(path: &str) -> Vec<String> {
    let file = &ask(&["ls", "--json", path])[0];
    let nodes = serde_json::from_value(file["nodes"].clone()).ok();
    nodes.filter(|_| file["state"] == "committed").unwrap_or_default()
}

pub(super) fn all_is_saved() -> bool {
    let status = ask(&["status", "--json"]);
    status["catalog"]["complete"] == true && status["files"]["unsaved"] == 0
}

pub(super) fn saved_copy(path: &str) -> PathBuf {
    let cluster = env::var_os("WEIR_CLUSTER").expect("WEIR_CLUSTER, from weir run");
    PathBuf::from(cluster).with_file_name(RESULTS).join(path)
}

fn ask(arguments: &[&str]) -> Value {
    let weir = env::var_os("WEIR").expect("WEIR, from the workload's launcher");
    let output = Command::new(weir).args(arguments).output().expect("run weir");
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}
