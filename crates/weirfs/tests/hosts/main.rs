//! Clusters on several hosts, under a real sshd and a real Slurm. These tests need root.

mod names;
mod printed;
mod site;
mod slurm;
mod ssh;
mod users;

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

#[track_caller]
fn assert_says(text: &str, phrases: &[&str]) {
    for phrase in phrases {
        assert!(text.contains(phrase), "{phrase:?} is not in:\n{text}");
    }
}
