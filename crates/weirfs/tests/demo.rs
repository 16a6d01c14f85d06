//! `weir demo` and `weir bench`, from outside.

use std::fs;
use std::path::PathBuf;

use weir_testkit::{Running, Sandbox, Signal, wait_until};

fn start(args: &[&str]) -> (Sandbox, Running) {
    let sandbox = Sandbox::new(Sandbox::TEST_LIFETIME);
    let scratch = sandbox.root().join("scratch");
    fs::create_dir(&scratch).unwrap();
    let mut command = sandbox.command(env!("CARGO_BIN_EXE_weir"));
    command.args(args).arg("--scratch").arg(scratch);
    let running = Running::spawn(&sandbox, command);
    (sandbox, running)
}

/// The command lines that name the scratch folder, as those of all servers and tasks do.
fn processes(sandbox: &Sandbox) -> Vec<String> {
    let scratch = format!("{}/scratch/", sandbox.root().display());
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let lines = entries.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    lines.filter(|line| line.contains(&scratch)).map(|line| line.replace('\0', " ")).collect()
}

fn assert_nothing_left(sandbox: &Sandbox) {
    assert_eq!(processes(sandbox), [""; 0]);
    assert_eq!(sandbox.mounts(), Vec::<PathBuf>::new());
    assert_eq!(fs::read_dir(sandbox.root().join("scratch")).unwrap().count(), 0);
}

/// The first and last column in which each run's timeline shows `step` at work.
fn spans(output: &str, step: &str) -> Vec<(usize, usize)> {
    let span = |line: &str| {
        let cells: Vec<_> = line.chars().map(|cell| cell == '█').collect();
        Some((cells.iter().position(|&busy| busy)?, cells.iter().rposition(|&busy| busy)?))
    };
    output.lines().filter(|line| line.trim_start().starts_with(step)).filter_map(span).collect()
}

#[test]
fn the_demo_overlaps_the_steps_only_on_weir_and_leaves_nothing() {
    let (sandbox, demo) = start(&["demo"]);
    let output = demo.succeeds();
    assert!(output.contains("both runs made the same 32 images"), "{output}");
    let (ingest, image) = (spans(&output, "ingest"), spans(&output, "image"));
    assert!(image[0].0 < ingest[0].1, "imaging waited for ingest on weir:\n{output}");
    assert!(image[1].0 >= ingest[1].1, "the staged run was not staged:\n{output}");
    assert_nothing_left(&sandbox);
}

#[test]
fn ctrl_c_leaves_nothing_while_servers_start_or_while_the_night_runs() {
    for running in [" node ", "weir-telescope image"] {
        let (sandbox, mut demo) = start(&["demo"]);
        wait_until(running, || {
            assert!(demo.is_running(), "{running:?} was never seen in {demo}");
            processes(&sandbox).iter().any(|line| line.contains(running))
        });
        demo.signal_group(Signal::INT);
        demo.fails_with("interrupted");
        assert_nothing_left(&sandbox);
    }
}

/// Versions are compared by these names, so they must not change.
#[test]
fn the_staged_benchmark_gives_its_figures_under_fixed_names() {
    let (sandbox, bench) =
        start(&["bench", "staged", "--json", "--scans=8", "--chunk=1MB", "--memory=128MiB"]);
    let report: serde_json::Value = serde_json::from_str(&bench.succeeds()).unwrap();
    for night in ["paced_night", "flat_out_night"] {
        for figure in [
            "last_close_to_last_image_s",
            "whole_night_s",
            "gb_per_s",
            "cpu_s_per_gb",
            "longest_writer_stall_ms",
            "close_to_eof_p50_ms",
            "close_to_eof_p99_ms",
        ] {
            for system in ["weir", "staged"] {
                let value = report[night][figure][system].as_f64();
                assert!(value > Some(0.0), "{night}.{figure}.{system} in {report:#}");
            }
        }
    }
    assert_nothing_left(&sandbox);
}

#[test]
fn pairs_run_in_python_with_threads_with_and_without_a_declaration() {
    let line = "bench pairs --json --python --threaded --pairs=2 --size=2MB --calls=5000 --run-ms=1 \
        --repeats=1 --systems=weir,weir-declared,staged";
    let (sandbox, bench) = start(&Vec::from_iter(line.split_whitespace()));
    let report: serde_json::Value = serde_json::from_str(&bench.succeeds()).unwrap();
    let table = report.as_object().unwrap().values().next().unwrap();
    for system in ["weir", "weir_declared", "staged"] {
        assert!(table[system]["gb_per_s"].as_f64() > Some(0.0), "{system} in {report:#}");
    }
    assert_nothing_left(&sandbox);
}

mod as_root {
    use serde_json::{Value, json};

    use super::*;

    /// Five hosts and four bands. It passes however long anything takes.
    fn start_night(options: &str) -> (Sandbox, Running) {
        let words = format!(
            "bench night --json --hosts 5 --tasks 2 --scan-seconds 0.5 --chunk 300KB \
             --pieces 3 --busy-one-in 4 --memory 64MiB --ingest-memory 64MiB --prefault false \
             --lead 1 --seed 1 {options}"
        );
        start(&words.split_whitespace().collect::<Vec<_>>())
    }

    fn night(options: &str) -> Value {
        let (sandbox, bench) = start_night(&format!("--scans 2 {options}"));
        let report: Value = serde_json::from_str(&bench.succeeds()).unwrap();
        assert_eq!(report["night"]["failures"], json!([]));
        assert!(report["scans"]["scan_1"]["plane"].as_f64() > Some(0.0), "{report:#}");
        assert_nothing_left(&sandbox);
        report
    }

    #[test]
    fn a_night_in_namespaces_is_imaged_on_weir_and_over_tcp() {
        let report = night("");
        for (figure, system) in [
            ("bytes_on_the_links_for_each_written", "plain_tcp"),
            ("file_bytes_sent_for_each_written", "weir"),
        ] {
            assert!(report["night"][figure][system].as_f64() > Some(0.0), "{report:#}");
        }
    }

    #[test]
    fn parts_image_a_night_and_their_planes_add_up() {
        let report = night("--parts --slow-mbit 100");
        for system in ["weir", "plain_tcp"] {
            let image = &report["night"]["last_close_to_summed_image_worst_scan_s"][system];
            assert!(image.as_f64() > Some(0.0), "{report:#}");
        }
    }

    #[test]
    fn workers_and_unnamed_ranks_image_a_night() {
        night("--workers --unnamed --steady --limit-scans 0");
    }

    #[test]
    fn ctrl_c_leaves_nothing_of_a_night() {
        let (sandbox, mut bench) = start_night("--limit-scans 0 --scans 600");
        wait_until("a server", || {
            assert!(bench.is_running(), "no server was seen in {bench}");
            processes(&sandbox).iter().any(|line| line.contains(" node "))
        });
        bench.signal_group(Signal::INT);
        bench.fails_with("interrupted");
        assert_nothing_left(&sandbox);
    }
}
