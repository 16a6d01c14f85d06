//! Real programs, unmodified, on a real cluster. A local disk says what is right.

mod capio;
mod examples;
mod model;
mod old_kernels;
mod readers;
mod retries;
mod sizes;
mod small_things;
mod suites;
mod uring;
mod writers;

use std::path::{Path, PathBuf};
use std::process::Command;

use weir_testkit::{Builder, Cluster};

const SOURCES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/programs/sources");

/// Shell functions for the programs that need an interpreter. Debian's Python has the libraries.
const PRELUDE: &str = r#"
PATH=$BIN:$PATH
py() { /usr/bin/python3 "$SOURCES/$1.py" "${@:2}"; }
# With its timers, a blocked JVM on a busy host may never seem to be at rest.
jvm() { java -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData -XX:+IgnoreUnrecognizedVMOptions \
    -XX:+UnlockDiagnosticVMOptions -XX:GuaranteedSafepointInterval=0 -XX:AsyncDeflationInterval=0 \
    -cp "$BIN" Read "$@"; }
"#;

/// Builds the programs in `sources`, and returns their folder.
fn programs() -> PathBuf {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("programs");
    std::fs::create_dir_all(&folder).unwrap();
    let mut make = Command::new("flock");
    make.args([".", "make", "-sj4", "-f", &format!("{SOURCES}/Makefile")]).current_dir(&folder);
    assert!(make.status().unwrap().success(), "`scripts/setup test` installs the compilers");
    folder
}

fn cluster(pipeline: &str) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_weir"), pipeline)
        .env("BIN", programs().to_str().unwrap())
        .env("SOURCES", SOURCES)
        .env("OPENBLAS_NUM_THREADS", "1")
}

/// Before Linux 6.6, a file that is being written cannot be mapped.
fn maps_files_that_are_written() -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let mut numbers = release.split(['.', '-']).map(|number| number.trim().parse::<u32>().unwrap());
    (numbers.next(), numbers.next()) >= (Some(6), Some(6))
}
