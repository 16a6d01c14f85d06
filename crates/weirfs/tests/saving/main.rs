//! What `save_to` has confirmed is in the archive.

mod arriving;
mod as_root;
mod contents;
mod discarding;
mod edits;
mod faults;
mod folders;
mod keeping;
mod large;
mod model;
mod names;
mod nights;
mod parked;
mod proofs;
mod successors;
mod targets;
mod upgrade;
mod waits;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use weir_testkit::{Builder, Cluster, Running};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

const PIPELINE: &str = r#"
[[files]]
path     = "out/**"
save_to  = "results"
separate = true

[[files]]
path     = "closed/**"
commit   = "close"
save_to  = "results"
separate = true
"#;

/// Makes stores of the folders that match, which `image` writes.
fn stores(pattern: &str) -> String {
    format!(
        "\n[[directories]]\npath = '{pattern}'\nwriter = 'image'\nstore = true\ncommit = 'maker'\nsave_to = \"results\"\n"
    )
}

fn with_stores(pattern: &str) -> Cluster {
    start(Cluster::builder(WEIR, &format!("{PIPELINE}{}", stores(pattern))))
}

fn cluster() -> Cluster {
    start(Cluster::builder(WEIR, PIPELINE))
}

/// `results` is a link to `archive`, which an outage takes away.
fn start(builder: Builder) -> Cluster {
    let cluster = builder.start();
    fs::create_dir(archive(&cluster)).unwrap();
    symlink("archive", cluster.root().join("results")).unwrap();
    cluster.shell(0, "mkdir out closed other").succeeds();
    cluster
}

fn archive(cluster: &Cluster) -> PathBuf {
    cluster.root().join("archive")
}

fn begin_outage(cluster: &Cluster) {
    fs::rename(archive(cluster), cluster.root().join("away")).unwrap();
}

fn end_outage(cluster: &Cluster) {
    fs::rename(cluster.root().join("away"), archive(cluster)).unwrap();
}

/// As [`Cluster::task`], with an id, so that a second run is a retry.
fn named_task(cluster: &Cluster, node: usize, id: &str, line: &str) -> Running {
    let mut command = cluster.weir_command(Some(node));
    command.args(["run", "--step", "image", "--node", cluster.name(node), "--task", id, "--"]);
    command.args(["bash", "-eo", "pipefail", "-c", &format!("cd \"$WEIR_MOUNT\"; {line}")]);
    cluster.spawn(command)
}

/// What the archive has below `folder` once all is saved.
#[track_caller]
fn saved(cluster: &Cluster, folder: &str) -> Vec<String> {
    cluster.weir(&["wait", "--saved"]).succeeds();
    contents(&archive(cluster).join(folder))
}

/// Each file with its text, each link with its target, and each empty folder, in order.
fn contents(top: &Path) -> Vec<String> {
    let (mut found, mut pending) = (Vec::new(), vec![top.to_owned()]);
    while let Some(dir) = pending.pop() {
        for path in fs::read_dir(dir).into_iter().flatten().map(|entry| entry.unwrap().path()) {
            let name = path.strip_prefix(top).unwrap().display();
            if name.to_string().starts_with(".weir-saving-") {
                // The saver may be at work on what nobody waits for.
            } else if let Ok(target) = path.read_link() {
                found.push(format!("{name} -> {}", target.display()));
            } else if path.is_file() {
                found.push(format!("{name}: {}", fs::read_to_string(&path).unwrap().trim_end()));
            } else if fs::read_dir(&path).unwrap().next().is_none() {
                found.push(format!("{name}/"));
            } else {
                pending.push(path);
            }
        }
    }
    found.sort();
    found
}

/// The same for the versions of `folder` that have been set aside, without their times.
fn set_aside(cluster: &Cluster, folder: &str) -> Vec<String> {
    let aside = contents(&archive(cluster).join(".weir-replaced").join(folder));
    let mut aside = Vec::from_iter(aside.iter().map(|it| it.trim_start_matches(char::is_numeric)));
    aside.sort_unstable();
    aside.into_iter().map(|it| it.trim_start_matches('/').to_owned()).collect()
}

/// The node that leads the first shard.
fn saver(cluster: &Cluster) -> usize {
    let status = cluster.wait_healthy();
    let name = status.more["catalog"]["groups"][1]["nodes"][0].as_str().unwrap();
    (0..cluster.node_count()).find(|&node| cluster.name(node) == name).unwrap()
}

/// The two nodes that hold a file.
fn holders(cluster: &Cluster, path: &str) -> Vec<usize> {
    let listing = cluster.weir(&["ls", path]).succeeds();
    let words = Vec::from_iter(listing.split([' ', ',', '\n']));
    let holders = (0..cluster.node_count()).filter(|&node| words.contains(&cluster.name(node)));
    let holders = Vec::from_iter(holders);
    assert_eq!(holders.len(), 2, "{listing}");
    holders
}

#[track_caller]
fn assert_says(text: &str, phrase: &str) {
    assert!(text.contains(phrase), "{phrase:?} is not in: {text}");
}
