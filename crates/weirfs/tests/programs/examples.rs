//! The scripts in `examples/`, run as a user would.

use std::path::Path;
use std::time::Duration;

use weir_testkit::{Running, Sandbox};

fn run(example: &str) -> String {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let script = format!("{}/../../examples/{example}/run.sh", env!("CARGO_MANIFEST_DIR"));
    let weir = Path::new(env!("CARGO_BIN_EXE_weir")).parent().unwrap();
    let mut command = sandbox.command(script);
    command.env("PATH", format!("{}:{}", weir.display(), std::env::var("PATH").unwrap()));
    command.env("TMPDIR", sandbox.root());
    let printed =
        Running::spawn(&sandbox, command).wait_within(Duration::from_secs(300)).succeeds();
    assert_eq!(sandbox.mounts(), [] as [&Path; 0]);
    printed
}

#[test]
fn radio() {
    assert!(run("radio").ends_with("The images are the same.\n"));
}

#[test]
fn sets() {
    assert!(run("sets").ends_with("The images are the same.\n"));
}

#[test]
fn nights() {
    let printed = run("nights");
    let story = [
        "== tuesday",
        "its node n1 was lost",
        "Accepted 1 failed file",
        "Written off: task",
        "== wednesday",
        "The images are the same.",
        "healthy: 4 of 4 nodes up; 0 files committed",
    ];
    let rest = story.iter().try_fold(&*printed, |rest, line| Some(rest.split_once(line)?.1));
    assert!(rest.is_some_and(|rest| rest.contains("0 growing, 0 failed, 0 freed")), "{printed}");
}

#[test]
fn the_snakemake_example_makes_discarded_files_again() {
    let sandbox = weir_testkit::Sandbox::new(weir_testkit::Sandbox::TEST_LIFETIME);
    let line = "PATH=${WEIR%/*}:$PATH; snakemake -s $0 --cores 12 --until ingest >&2; snakemake -s $0 --dry-run";
    let snakefile = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/snakemake/Snakefile");
    let mut bash = sandbox.command("bash");
    bash.env("WEIR", env!("CARGO_BIN_EXE_weir"))
        .env("XDG_CACHE_HOME", sandbox.root())
        .env_remove("WEIR_CLUSTER");
    bash.args(["-ec", line, snakefile]);
    let plan = weir_testkit::Running::spawn(&sandbox, bash).succeeds();
    assert!(plan.contains("rule ingest"), "{plan}");
}

#[test]
fn shell() {
    let with_a_seven = (1..=1_000_000).filter(|number| number.to_string().contains('7')).count();
    assert!(run("shell").contains(&format!("\n{with_a_seven}\n")));
}
