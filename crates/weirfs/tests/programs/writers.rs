//! Real writers under the rules that suit them and those that do not, and crashes that look clean.

use weir_testkit::{Cluster, Running};

use crate::PRELUDE;

/// The first name of a path chooses its rule.
const RULES: &[(&str, &str)] = &[
    ("stream", "stream = true\ncommit = 'close'"),
    ("close", "commit = 'close'"),
    ("exit", "commit = 'exit'"),
    ("stream-exit", "stream = true\ncommit = 'exit'"),
    ("bytes", "commit = { bytes = 1400000 }"),
    ("stream-bytes", "stream = true\ncommit = { bytes = 1400000 }"),
];

const APPENDS: &[&str] = &["stream", "close", "exit", "stream-exit"];
const REWRITES: &[&str] = &["close", "exit"];
const REOPENS: &[&str] = &["exit"];

/// Each writes `out`, under the rules named.
const WRITERS: &[(&str, &[&str])] = &[
    ("py write astropy-writeto out", APPENDS),
    ("py write astropy-streaming out", &["exit", "stream-exit"]),
    ("py write save out", APPENDS),
    ("py write tofile out", &["stream", "close", "exit", "bytes", "stream-bytes"]),
    ("cfitsio write-image out", APPENDS),
    ("fortran write-stream out", APPENDS),
    ("gzip -nc $BIN/inputs/raw.bin > out", APPENDS),
    ("tar cf out -C $BIN/inputs raw.bin lines.txt", APPENDS),
    ("cfitsio write-table out", REWRITES),
    ("fpack -C -O out $BIN/inputs/image.fits", REWRITES),
    ("py write savez out", REWRITES),
    ("fortran write-sequential out", REWRITES),
    ("py write h5py out", REWRITES),
    ("py write memmap out", REOPENS),
    ("py write astropy-append out", &["exit", "stream-exit"]),
    ("py write astropy-update out", REOPENS),
    ("py write sqlite out", REOPENS),
    ("rsync $BIN/inputs/raw.bin out", APPENDS),
    ("cp $BIN/inputs/raw.bin .part; mv .part out", APPENDS),
    ("cp --sparse=always $SCRATCH/sparse out", REWRITES),
];

const SPARSE: &str = "cd $SCRATCH; for at in 1 30; do
    dd if=$BIN/inputs/raw.bin of=sparse bs=100k seek=$at count=1 conv=notrunc; done
    truncate -s 4000000 sparse";

fn start() -> Cluster {
    let rule = |(name, terms): &(&str, &str)| {
        format!(
            "[[files]]\npath = '{name}/*/out{{,/**}}'\nwriter = 'w'\nreaders = ['r']\nseparate = true\n{terms}\n"
        )
    };
    let cluster = crate::cluster(&RULES.iter().map(rule).collect::<String>()).start();
    cluster.shell(0, SPARSE).succeeds();
    cluster
}

fn script(folder: &str, line: &str) -> String {
    format!("{PRELUDE} mkdir -p {folder}; cd {folder}; {line}")
}

/// A listed reader on another node, which is there before the writer.
fn reader(cluster: &Cluster, folder: &str) -> Running {
    cluster.task(1, "r", &format!("cksum < {folder}/out"))
}

#[test]
fn each_writes_what_it_writes_on_disk() {
    let cluster = start();
    let mut runs = Vec::new();
    for (index, (line, rules)) in WRITERS.iter().enumerate() {
        let on_disk = script(&format!("$SCRATCH/{index}"), &format!("{line}; cksum < out"));
        let folders = rules.iter().map(|rule| format!("{rule}/{index}"));
        let pairs = folders.map(|folder| {
            (reader(&cluster, &folder), cluster.task(0, "w", &script(&folder, line)), folder)
        });
        runs.push((line, cluster.shell(0, &on_disk), Vec::from_iter(pairs)));
    }
    let mut wrong = Vec::new();
    for (line, on_disk, pairs) in runs {
        let right = on_disk.succeeds();
        for (reader, writer, folder) in pairs {
            let writer = writer.wait();
            if !writer.status.success() {
                wrong.push(format!("{folder}: {line}: {}", writer.stderr));
            } else if reader.wait().stdout != right {
                wrong.push(format!("{folder}: {line}: the reader got other bytes"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_measurement_set_reads_back_on_another_node() {
    let cluster = start();
    let write = "py write casacore out";
    cluster.shell(0, &script("$SCRATCH/disk", write)).succeeds();
    // A lock file holds the id of the last process that used it.
    let survey = r#"find out -type f ! -name table.lock | sort | xargs cksum
        /usr/bin/python3 -c 'from casacore.tables import table; t = table("out")
print(t.getcol("DATA").sum(), t.getcol("ANTENNA1").sum(), t.getkeyword("CALIBRATED"))'"#;
    let right = cluster.shell(0, &script("$SCRATCH/disk", survey)).succeeds();
    for folder in ["exit/ms", "close/ms", "unruled"] {
        cluster.task(0, "w", &script(folder, write)).succeeds();
        cluster.weir(&["finish", "w"]).succeeds();
        // Both take locks, which casacore records by writing to the lock file.
        let readers = [1, 2].map(|node| cluster.task(node, "r", &script(folder, survey)));
        assert_eq!(readers.map(Running::succeeds), [right.as_str(); 2], "{folder}");
    }
}

#[test]
fn a_pattern_that_a_rule_cannot_take_is_refused_with_the_rule_that_would() {
    let cluster = start();
    let cases = [
        ("stream", "cfitsio write-table out", "stream = false"),
        ("stream", "py write savez out", "stream = false"),
        ("stream", "fortran write-sequential out", "stream = false"),
        ("stream", "py write h5py out", "stream = false"),
        ("stream", "cp --sparse=always $SCRATCH/sparse out", "stream = false"),
        ("stream-exit", "py write memmap out", "stream = false"),
        ("bytes", "py write save out", "`bytes` rule"),
    ];
    let runs = cases.iter().enumerate().map(|(index, (rule, line, advice))| {
        let folder = format!("{rule}/{index}");
        (reader(&cluster, &folder), cluster.task(0, "w", &script(&folder, line)), folder, advice)
    });
    for (reader, writer, folder, advice) in Vec::from_iter(runs) {
        writer.fails();
        reader.fails_with("Input/output error");
        let advises = |line: &str| line.contains(&format!("{folder}/out")) && line.contains(advice);
        weir_testkit::wait_until(&folder, || cluster.logs().lines().any(advises));
    }
}

#[test]
fn a_crash_that_looks_like_a_close_commits_nothing() {
    let cluster = start();
    let every: &[&str] = &["exit", "stream-exit", "bytes", "stream-bytes", "close", "stream"];
    let mapped: &[&str] = &["exit", "bytes", "close"];
    // Where `mmap` is refused, Python raises an exception before it can be killed.
    let killed = if crate::maps_files_that_are_written() { mapped } else { &mapped[..2] };
    // gfortran closes its files before it exits, and only the preloaded library sees why.
    let unwound = if std::env::var_os("WEIR_NO_PRELOAD").is_some() { &every[..4] } else { every };
    let cases = [
        ("py write exception out", &every[..4]),
        ("py write interrupt out", &every[..4]),
        ("py write exception-unclosed out", &every[..4]),
        ("fortran error-stop out", unwound),
        ("py write mapped-kill out", killed),
        ("py write mapped-exception out", &mapped[..2]),
        ("{ head -c 700000 /dev/zero; kill -KILL $BASHPID; } | cat > out", &every[..4]),
    ];
    let mut runs = Vec::new();
    for (index, (line, rules)) in cases.iter().enumerate() {
        for folder in rules.iter().map(|rule| format!("{rule}/{index}")) {
            let (reader, script) = (reader(&cluster, &folder), script(&folder, line));
            runs.push((reader, cluster.task(0, "w", &script), format!("{folder}: {line}")));
        }
    }
    let mut committed = Vec::new();
    for (reader, writer, case) in runs {
        writer.fails();
        committed.extend(reader.wait().status.success().then_some(case));
    }
    assert!(committed.is_empty(), "{committed:#?}");
}
