//! Runs the commands that the README and the tutorial show, and the Snakemake example.

use std::fs;
use std::path::Path;

use weir_testkit::{Running, Sandbox};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// The `toml` blocks are saved under the name in their first line, and the `sh` blocks become one
/// script. A command with a comment of `# prints: TEXT` has to.
fn follow(page: &str) {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let page = fs::read_to_string(Path::new(REPOSITORY).join(page)).unwrap();
    let mut script = String::new();
    for block in page.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("toml", text) => {
                let name = text.lines().next().unwrap().trim_start_matches("# ");
                fs::write(sandbox.root().join(name), text).unwrap();
            }
            ("sh", lines) => script.extend(lines.lines().map(checked)),
            _ => {}
        }
    }
    assert!(script.contains("grep -F"), "the page shows no command with its output");
    bash(&sandbox, &script);
}

fn checked(line: &str) -> String {
    match line.split_once("# prints: ") {
        Some((command, text)) => {
            format!("printed=$({command}); grep -F -- '{text}' <<< $printed\n")
        }
        None => format!("{line}\n"),
    }
}

fn bash(sandbox: &Sandbox, script: &str) -> String {
    let programs = Path::new(env!("CARGO_BIN_EXE_weir")).parent().unwrap().display();
    let mut command = sandbox.command("bash");
    command.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    command.env("XDG_CACHE_HOME", sandbox.root()).env("REPOSITORY", REPOSITORY);
    command.env_remove("WEIR_CLUSTER").args(["-exc", script]);
    let printed = Running::spawn(sandbox, command).succeeds();
    assert!(sandbox.mounts().is_empty());
    printed
}

#[test]
fn the_readme_works() {
    follow("README.md");
}

#[test]
fn the_tutorial_works() {
    follow("docs/tutorial.md");
}

#[test]
fn the_snakemake_example_works_with_many_cores_or_one() {
    for cores in [12, 1] {
        let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
        let run = format!(
            "snakemake --snakefile $REPOSITORY/examples/snakemake/Snakefile --cores {cores} >&2"
        );
        assert_eq!(
            bash(&sandbox, &format!("{run}; cat results/*.sum")),
            "800004\n800000\n799996\n799992\n"
        );
        // Its readers wait for their data only if they ran beside the writers.
        let report = fs::read_to_string(sandbox.root().join("weir-report.html")).unwrap();
        let image =
            report.split("<tr>").find(|row| row.starts_with("<td class=\"name\">image<")).unwrap();
        assert!(cores == 1 || !image.contains("<td>0%<"), "{image}");
    }
}
