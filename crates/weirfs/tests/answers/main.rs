//! No answer rests on a guess: a call waits, tells the truth, or fails its task.

mod creates;

use weir_testkit::{Cluster, Running};

const WEIR: &str = env!("CARGO_BIN_EXE_weir");
const EIO: &str = "Input/output error";

/// A shell line that runs Python, with `os` and `sys` imported.
fn python(code: &str) -> String {
    format!("/usr/bin/python3 -Iuc 'import os, sys\n{code}'")
}
