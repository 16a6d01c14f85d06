//! Each exception to a plain commit, against each way in which a commit frees a file.

use crate::*;

const RULES: &str = r#"
files = [
    { path = "raw/*.until", keep = { until = "cal/{1}" } },
    { path = "raw/*", keep = { until = "cal/{1}", any_version = true } },
    { path = "cal/*", writer = "cal" },
]
directories = [{ path = "gains", writer = "w", readers = ["cal"], commit = { files = 2, matching = "*" }, at_least = 1, deadline = "1s" }]
steps.clean.retry = "clean"
"#;

#[test]
fn an_output_frees_what_its_standing_allows() {
    let cluster = Cluster::start(WEIR, RULES);
    cluster.task(0, "w", "mkdir raw cal gains; touch gains/1").succeeds();
    // The inputs commit last, so each meets its output as that finally stands.
    let fill = "for n in plain marked cut restored failed; do touch raw/$n{,.until}; done";
    apply(&cluster, &RULES.replace("keep =", "stream = true, readers = ['cal', 'clean'], keep ="));
    let ingest = paused(cluster.task(0, "ingest", &format!("{fill}; {PAUSE}")));
    let make = |name| format!(": < raw/{name}.until; echo > cal/{name}");
    cluster.task(1, "cal", &make("plain")).succeeds();
    cluster.task(1, "cal", &format!("ls gains; {}", make("marked"))).succeeds();
    cluster.task(1, "cal", &format!("{}; {}; exit 1", make("cut"), make("failed"))).fails();
    cluster.weir(&["accept", "cal/cut"]).succeeds();
    cluster.task(1, "cal", &make("restored")).succeeds();
    named(&cluster, 1, "clean", "a", "echo half > cal/restored; exit 1").fails();
    named(&cluster, 1, "clean", "a", "exit 1").fails();
    resumed(ingest).succeeds();
    for (name, frees_opened, frees_any) in [
        ("plain", true, true),
        ("marked", true, false),
        ("cut", false, false),
        ("restored", false, false),
        ("failed", false, false),
    ] {
        for (path, frees) in
            [(format!("raw/{name}.until"), frees_opened), (format!("raw/{name}"), frees_any)]
        {
            match frees {
                true => wait_freed(&cluster, &path),
                false => assert!(stays(&cluster, &path), "{path}"),
            }
        }
    }
}
