//! Real tools, run again over their own failed output.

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
    ("echo line >> out", "cat out", "line"),
];

#[test]
fn a_retry_on_another_node_starts_clean() {
    let cluster = crate::cluster("files = [{ path = '**', writer = 'w' }]").start();
    cluster.shell(0, "mkdir -p $SCRATCH/tree/a; echo leaf > $SCRATCH/tree/a/b").succeeds();
    for (folder, (write, show, wanted)) in TOOLS.iter().enumerate() {
        cluster.shell(0, &format!("mkdir {folder}")).succeeds();
        let start = format!("{PRELUDE} python() {{ /usr/bin/python3 -c \"$1\"; }}; cd {folder}");
        let line = format!("{start}; {write}; echo written; test -e $SCRATCH/{folder}");
        assert_eq!(cluster.task(0, "w", &line).wait().stdout, "written\n");
        assert!(cluster.status().files.failed > 0);
        std::fs::write(cluster.scratch().join(folder.to_string()), "").unwrap();
        cluster.task(1, "w", &line).succeeds();
        assert_eq!(cluster.task(2, "r", &format!("{start}; {show}")).succeeds().trim(), *wanted);
        assert_eq!(cluster.status().files.failed, 0, "{write}");
    }
}
