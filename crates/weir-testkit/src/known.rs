//! Tests of bugs that are still open. Each is named like its file in `journal/bugs/`.

use std::panic::{AssertUnwindSafe, catch_unwind};

/// Runs a test that is expected to fail, and panics if it passes.
#[track_caller]
pub fn known_bug(name: &str, test: impl FnOnce()) {
    assert!(shows(name, test), "the bug {name} did not show: if it is fixed, unmark its test");
}

/// Runs a test that is expected to fail, but that may miss the race that it needs.
pub fn racing_bug(name: &str, test: impl FnOnce()) {
    shows(name, test);
}

fn shows(name: &str, test: impl FnOnce()) -> bool {
    let failed = catch_unwind(AssertUnwindSafe(test)).is_err();
    eprintln!("the known bug {name} {}", if failed { "showed" } else { "did not show" });
    failed
}
