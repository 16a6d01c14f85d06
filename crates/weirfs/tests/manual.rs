//! Runs the commands that the README, the tutorial and the recipes show, and follows the links.

use std::fs;
use std::path::Path;

use weir_testkit::{Running, Sandbox};

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read(page: impl AsRef<Path>) -> String {
    fs::read_to_string(Path::new(REPOSITORY).join(page)).unwrap()
}

fn follow_recipe(heading: &str) {
    let recipes = read("docs/recipes.md");
    follow(recipes.split("\n## ").find(|recipe| recipe.starts_with(heading)).unwrap());
}

/// The `toml` blocks are saved under the name in their first line, and the `sh` blocks become one
/// script. A command with a comment of `# prints: TEXT` has to.
fn follow(page: &str) {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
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
    // The system's Python has the modules that scripts/setup installs.
    command.env("PATH", format!("{programs}:/usr/bin:{}", std::env::var("PATH").unwrap()));
    command.env("OMPI_ALLOW_RUN_AS_ROOT", "1").env("OMPI_ALLOW_RUN_AS_ROOT_CONFIRM", "1");
    command.env("XDG_CACHE_HOME", sandbox.root()).env("REPOSITORY", REPOSITORY);
    command.env_remove("WEIR_CLUSTER").args(["-exc", script]);
    let printed = Running::spawn(sandbox, command).succeeds();
    assert!(sandbox.mounts().is_empty());
    printed
}

#[test]
fn the_readme_works() {
    follow(&read("README.md"));
}

#[test]
fn the_tutorial_works() {
    follow(&read("docs/tutorial.md"));
}

#[test]
fn the_page_on_watching_works() {
    follow(&read("docs/watching.md"));
}

#[test]
fn the_recipe_for_workers_works() {
    follow_recipe("Chunks");
}

#[test]
fn the_recipe_for_ranks_works() {
    follow_recipe("Ranks");
}

#[test]
fn the_recipe_for_parts_works() {
    follow(&read("docs/parts.md"));
}

#[test]
fn the_recipe_for_stores_works() {
    follow(&read("docs/stores.md"));
}

#[test]
fn the_page_on_ranks_works() {
    follow(&read("docs/ranks.md"));
}

#[test]
fn the_recipe_for_restarts_works() {
    follow(&read("docs/restarts.md"));
}

#[test]
fn the_recipe_for_dask_works() {
    follow_recipe("Dask");
}

#[test]
fn the_recipe_for_containers_works() {
    follow_recipe("Containers");
}

/// The name by which a link leads to this line, if it is a heading.
fn anchor(line: &str) -> Option<String> {
    let title = line.strip_prefix('#')?.trim_start_matches('#').trim().to_lowercase();
    Some(title.replace(' ', "-").replace(|c: char| !c.is_alphanumeric() && !"-_".contains(c), ""))
}

#[test]
fn the_manuals_links_lead_somewhere() {
    let docs = fs::read_dir(Path::new(REPOSITORY).join("docs")).unwrap();
    let others = ["README.md", "CHANGELOG.md", "journal/README.md", "promises/PROMISES.md"];
    let others = others.map(|page| Path::new(REPOSITORY).join(page));
    let mut broken = Vec::new();
    for page in docs.map(|entry| entry.unwrap().path()).chain(others) {
        let text = read(&page);
        let links = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        for link in links.filter(|link| !link.contains("://")) {
            let (path, heading) = link.split_once('#').unwrap_or((link, ""));
            let target = if path.is_empty() { page.clone() } else { page.with_file_name(path) };
            let has_heading = || read(&target).lines().filter_map(anchor).any(|a| a == heading);
            if !(target.exists() && (heading.is_empty() || has_heading())) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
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
