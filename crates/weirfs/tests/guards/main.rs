//! No command destroys the wrong thing, and nobody gets in without the secret.

mod as_root;
mod callers;
mod destroying;
mod starting;

use weir_testkit::{Cluster, Finished, Running, Sandbox};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");

fn sandbox() -> Sandbox {
    Sandbox::new(Sandbox::TEST_LIFETIME)
}

/// Runs a line of bash in the sandbox, where `weir` is the program and `up` makes a small cluster.
fn bash(sandbox: &Sandbox, line: &str) -> Finished {
    let start = r#"weir() { "$WEIR" "$@"; }; up() { weir up --memory 64MiB --spill 100MB "$@" >/dev/null; }"#;
    let mut command = sandbox.command("bash");
    command.env_remove("WEIR_CLUSTER").env("LC_ALL", "C");
    command.env("WEIR", std::env::var_os("WEIR_TEST_PROGRAM").unwrap_or(WEIR.into()));
    command.args(["-eo", "pipefail", "-c", &format!("{start}\n{line}")]);
    Running::spawn(sandbox, command).wait()
}

#[track_caller]
fn assert_says(text: &str, phrase: &str) {
    assert!(text.contains(phrase), "{phrase:?} is not in:\n{text}");
}
