//! What an attempt asks of the catalog.

use std::collections::BTreeMap;

use crate::*;

const CHUNKS: usize = 20;

/// How many of each kind have been answered.
fn requests(cluster: &Cluster) -> BTreeMap<String, usize> {
    let log = cluster.logs();
    let requests = log.lines().filter_map(|line| line.split_once("asker=Shell request="));
    let mut counts = BTreeMap::<_, usize>::new();
    for (_, request) in requests {
        let words = request.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
        let kind = match Vec::from_iter(words)[..] {
            ["Shard", _, kind, ..]
            | ["Root", "Queue", _, kind, ..]
            | ["Query", "Queue", kind, ..] => kind,
            ["Query", "Saving", _, kind, ..] | [_, kind, ..] => kind,
            _ => continue,
        };
        *counts.entry(kind.into()).or_default() += 1;
    }
    counts
}

#[test]
fn a_first_attempt_asks_for_no_leftovers_and_syncs_each_directory_once() {
    let rules = RULES
        .replace("stream = true", "stream = true\nkeep = { until = 'cal/{1}/{2}.vis' }")
        .replace("files = 2", &format!("files = {CHUNKS}"));
    let rules =
        format!("{rules}\n[[files]]\npath = 'img/*'\nwriter = 'image'\nsave_to = 'archive'");
    let cluster =
        Cluster::builder(WEIR, &rules).env("WEIR_LOG", "warn,weir_catalog::client=trace").start();
    ingest(&cluster, 0, &format!("1/{{1..{CHUNKS}}}"));
    finish(&cluster, "ingest");
    let mut command = work(&cluster, 1, "cal", RAW, 1);
    command.args(["cp", "{}", "{mount}/cal/{1}/{2}.vis"]);
    exits(cluster.spawn(command), 0);
    let counts = requests(&cluster);
    // Ingest, the scout and the worker's start make a few of their own, and the scout's reports share entries by chance.
    let each = |kind: &str| counts.get(kind).map_or(0, |count| count / CHUNKS);
    assert_eq!(["LeftBy", "SideInputs", "MadeFrom"].map(each), [0; 3], "{counts:?}");
    assert_eq!(["StartTask", "EndTask", "Committed"].map(each), [1; 3], "{counts:?}");
    assert!(each("Sync") <= 5 + 1, "{counts:?}");
}

#[test]
fn a_task_that_frees_what_it_has_read_does_not_ask_the_catalog_about_each_input() {
    let rules = "files = [
        { path = 'in/*', writer = 'w', readers = ['r'], keep = 'until-read' },
        { path = 'out', writer = 'r' },
    ]";
    let cluster =
        Cluster::builder(WEIR, rules).env("WEIR_LOG", "warn,weir_catalog::client=trace").start();
    cluster.task(0, "w", "mkdir in; echo sky | tee in/{1..600}").succeeds();
    cluster.task(1, "r", "cat in/{1..600} > out").succeeds();
    // It asks about those whose holders are slow to answer, which on a busy machine may be many.
    let counts = requests(&cluster);
    assert!(counts.get("Sample").is_none_or(|&count| count < 600), "{counts:?}");
}

/// After a fork, the parent takes a fault for each page that it writes.
#[test]
fn a_command_is_started_without_a_copy_of_its_runner() {
    let cluster = start("");
    ingest(&cluster, 0, "1/{1..30}");
    finish(&cluster, "ingest");
    let mut command = work(&cluster, 1, "cal", RAW, 1);
    let line = "note faults $PPID $(cut -d ' ' -f 10 /proc/$PPID/stat)";
    command.args(["bash", "-ec", &format!("{PRELUDE}{line}"), "-", "{}", "{1}", "{2}"]);
    exits(cluster.spawn(command), 0);
    let (mut last, mut each) = (BTreeMap::new(), Vec::new());
    for note in await_notes(&cluster, "faults", 30) {
        let (runner, faults) = note.split_once(' ').unwrap();
        let faults = faults.parse::<u64>().unwrap();
        each.extend(last.insert(runner.to_owned(), faults).map(|before| faults - before));
    }
    assert!(each.iter().any(|&faults| faults < 5), "{each:?}");
}

#[test]
fn attempts_share_a_process_until_one_fails_or_leaves_a_daemon() {
    let cluster = start("");
    let line = r#"note runners $PPID; case $(wc -l < $NOTES/runners) in
        3) exit 1;;
        5) cp /bin/bash $NOTES/lingerer; export -f await note
           (cd /; exec $NOTES/lingerer -c 'note begun x; await go' > /dev/null 2>&1) & await begun;;
    esac"#;
    let mut command = work(&cluster, 1, "cal", RAW, 1);
    command.env("WEIR_DAEMONS", "lingerer");
    command.args(["bash", "-ec", &format!("{PRELUDE}{line}"), "-", "{}", "{1}", "{2}"]);
    let worker = cluster.spawn(command);
    ingest(&cluster, 0, "1/{1..30}");
    finish(&cluster, "ingest");
    let runners = await_notes(&cluster, "runners", 31);
    release(&cluster, "go");
    exits(worker, 0);
    for last in [2, 4] {
        assert!(!runners[last + 1..].contains(&runners[last]), "{runners:?}");
    }
    // A claim may come before the last attempt's process is free, so two or more take turns.
    assert!(std::collections::BTreeSet::from_iter(&runners).len() < runners.len(), "{runners:?}");
}
