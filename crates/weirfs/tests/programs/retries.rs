//! Real tools, run again over their own failed output.

use weir_testkit::{Cluster, Running};

use crate::PRELUDE;

/// A line that writes `out`, one that shows what is in it, and what that must print.
const TOOLS: &[(&str, &str, &str)] = &[
    (
        "python 'from casacore.tables import *; t = default_ms(\"out\"); t.addrows(4); t.close()'",
        "python 'from casacore.tables import *; print(table(\"out\", ack=False).nrows())'",
        "4",
    ),
    (
        "python 'from astropy.io import fits; fits.PrimaryHDU().writeto(\"out\", overwrite=True)'",
        "wc -c < out",
        "2880",
    ),
    (
        "python 'import h5py; f = h5py.File(\"out\", \"a\"); f[\"a\"] = 7; f.close()'",
        "python 'import h5py; print(h5py.File(\"out\")[\"a\"][()])'",
        "7",
    ),
    (
        "sqlite3 out 'create table if not exists t(a); insert into t values(1)'",
        "sqlite3 -readonly out 'select count(*) from t'",
        "1",
    ),
    ("rsync -a $SCRATCH/tree/ out", "cat out/a/b", "leaf"),
    ("rm -rf out; cp -r $SCRATCH/tree out", "cat out/a/b", "leaf"),
    ("cp -r $SCRATCH/tree part; mv part out", "cat out/a/b", "leaf"),
    ("test -d out || cp -r $SCRATCH/tree out", "cat out/a/b", "leaf"),
    ("cp -r $SCRATCH/tree out", "ls out; cat out/a/b", "a\nempty\nleaf"),
    ("echo line >> out", "cat out", "line"),
    ("make -sf $SCRATCH/makefile", "cat out", "part"),
];

/// Lines that change the `out` that the tool of this number has made, and what is then shown.
const UPDATES: &[(usize, &str, &str)] = &[
    (
        0,
        "python 'from casacore.tables import *; t = table(\"out\", readonly=False, ack=False); t.addrows(1); t.close()'",
        "5",
    ),
    (1, TOOLS[1].0, "2880"),
    (2, "python 'import h5py; f = h5py.File(\"out\", \"a\"); f[\"a\"][()] += 1; f.close()'", "8"),
    (3, TOOLS[3].0, "2"),
    (4, "rsync -a $SCRATCH/newer/ out", "new leaf"),
    (9, TOOLS[9].0, "line\nline"),
];

fn start() -> Cluster {
    let cluster =
        crate::cluster("steps.w.retry = 'clean'\nfiles = [{ path = '**', writer = 'w' }]").start();
    let fill = r"cd $SCRATCH; mkdir -p tree/{a,empty} newer/a; echo leaf > tree/a/b; echo new leaf > newer/a/b
        printf 'out: part\n\tcat part >> out\npart:\n\techo part >> part\n' > makefile";
    cluster.shell(0, fill).succeeds();
    cluster
}

fn in_folder(folder: usize, line: &str) -> String {
    format!(
        "{PRELUDE} python() {{ /usr/bin/python3 -c \"$1\"; }}; cd \"$WEIR_MOUNT\"/{folder}; {line}"
    )
}

fn attempt(cluster: &Cluster, node: usize, folder: usize, line: &str) -> Running {
    let mut run = cluster.weir_command(Some(node));
    run.args(["run", "--step", "w", "--task", &folder.to_string(), "--node", cluster.name(node)]);
    run.args(["--", "bash", "-eo", "pipefail", "-c", &in_folder(folder, line)]);
    cluster.spawn(run)
}

/// Runs `write` in a task that then fails, and again on another node. Gives what the tool then shows.
fn retried(cluster: &Cluster, folder: usize, write: &str) -> String {
    let first = attempt(cluster, 0, folder, &format!("{write}; echo written; exit 1")).wait();
    assert_eq!(first.stdout, "written\n", "{}", first.stderr);
    assert!(cluster.status().files.failed > 0);
    attempt(cluster, 1, folder, write).succeeds();
    assert_eq!(cluster.status().files.failed, 0, "{write}");
    cluster.task(2, "r", &in_folder(folder, TOOLS[folder].1)).succeeds().trim().into()
}

#[test]
fn a_retry_on_another_node_starts_clean() {
    let cluster = start();
    for (folder, (write, _, wanted)) in TOOLS.iter().enumerate() {
        cluster.shell(0, &format!("mkdir {folder}")).succeeds();
        assert_eq!(retried(&cluster, folder, write), *wanted, "{write}");
    }
}

#[test]
fn a_retry_of_an_update_starts_from_the_last_committed_version() {
    let cluster = start();
    for &(folder, update, wanted) in UPDATES {
        cluster.shell(0, &format!("mkdir {folder}")).succeeds();
        attempt(&cluster, 2, folder, TOOLS[folder].0).succeeds();
        assert_eq!(retried(&cluster, folder, update), wanted, "{update}");
    }
}
