//! A CAPIO-CL configuration drives a cluster, as it is and as `weir check --to-toml` prints it.

use weir_testkit::Cluster;

const CAPIO: &str = r#"{
  "version": 1.1,
  "name": "survey",
  "aliases": [{"group_name": "beams", "files": ["beam0.dat", "beam1.dat"]}],
  "IO_Graph": [
    {
      "name": "observe",
      "input_stream": [],
      "output_stream": ["beams", "flags.dat", "index.dat", "log.txt", "tiles"],
      "streaming": [
        {"name": ["beams"], "committed": "on_close", "mode": "no_update"},
        {"name": ["flags.dat"], "committed": "on_close:2"},
        {"name": ["index.dat"], "committed": "on_file", "file_deps": ["beam1.dat"]},
        {"dirname": ["tiles"], "committed": "on_n_files", "n_files": 2}
      ]
    },
    {
      "name": "reduce",
      "input_stream": ["beams", "flags.dat", "index.dat", "log.txt", "tiles"],
      "output_stream": ["result.txt"]
    }
  ],
  "permanent": ["result.txt"]
}"#;

fn run_the_workflow(cluster: &Cluster) {
    let read = |line| cluster.task(1, "reduce", line);
    let [mut beam, mut flags, mut index, mut log, mut tiles] =
        ["dd if=beam1.dat bs=1", "cat flags.dat", "cat index.dat", "cat log.txt", "ls tiles"]
            .map(read);
    let mut writer = cluster.task(
        0,
        "observe",
        "echo log > log.txt; echo index > index.dat; echo one > flags.dat
        mkdir tiles; echo 1 > tiles/1; exec 3> beam1.dat; printf hello >&3; read -r
        printf world >&3; exec 3>&-; echo two >> flags.dat; echo 2 > tiles/2; read -r",
    );
    beam.wait_for_output("hello");
    flags.assert_blocked();
    assert!(beam.is_running() && index.is_running() && tiles.is_running());

    writer.send_line("");
    assert_eq!(beam.succeeds(), "helloworld");
    assert_eq!(flags.succeeds(), "one\ntwo\n");
    assert_eq!(index.succeeds(), "index\n");
    log.assert_blocked();

    writer.send_line("");
    writer.succeeds();
    assert_eq!(log.succeeds(), "log\n");
    assert_eq!(tiles.succeeds(), "1\n2\n");

    let never_written = read("cat beam0.dat");
    cluster.weir(&["finish", "observe"]).succeeds();
    never_written.fails_with("No such file");
    read("echo done > result.txt").succeeds();
    let saved = || std::fs::read_to_string(cluster.root().join("result.txt")).ok();
    assert_eq!(weir_testkit::wait_for("the permanent file", saved), "done\n");
}

#[test]
fn up_takes_it() {
    run_the_workflow(&crate::cluster(CAPIO).start());
}

#[test]
fn apply_takes_version_1_0_and_its_translation() {
    for file in ["capio.json", "translated.toml"] {
        let cluster = crate::cluster("").start();
        let write = |name, text| std::fs::write(cluster.root().join(name), text).unwrap();
        write("capio.json", CAPIO.replace(r#""version": 1.1,"#, ""));
        write("translated.toml", cluster.weir(&["check", "--to-toml", "capio.json"]).succeeds());
        cluster.weir(&["apply", file]).succeeds();
        run_the_workflow(&cluster);
    }
}

#[test]
fn absolute_names_and_a_dirname_with_a_star_make_a_reader_wait() {
    let cluster = crate::cluster("").start();
    let all = cluster.mount(0).join("night/*");
    let rules = serde_json::json!({ "name": "w", "IO_Graph": [
        { "name": "w", "output_stream": [all],
          "streaming": [{ "dirname": [all], "committed": "on_close", "n_files": 2 }] },
        { "name": "r", "input_stream": [all] },
    ]});
    std::fs::write(cluster.root().join("capio.json"), rules.to_string()).unwrap();
    cluster.weir(&["apply", "capio.json"]).succeeds();
    cluster.task(0, "w", "mkdir night; echo 1 > night/a").succeeds();
    let [mut listing, mut missing] =
        ["ls night", "cat night/b"].map(|line| cluster.task(1, "r", line));
    listing.assert_blocked();
    missing.assert_blocked();
    cluster.task(0, "w", "echo 2 > night/b").succeeds();
    assert_eq!((listing.succeeds(), missing.succeeds()), ("a\nb\n".into(), "2\n".into()));
}

#[test]
fn a_permanent_folder_is_saved_with_outputs_that_lie_further_down() {
    let rules = r#"{"name": "w", "permanent": ["out"],
        "IO_Graph": [{"name": "image", "output_stream": ["out/*/*.fits"]}]}"#;
    let cluster = crate::cluster(rules).start();
    cluster
        .task(0, "image", "mkdir -p out/7; echo sky > out/7/a.fits; echo log > out/7/log")
        .succeeds();
    cluster.weir(&["finish", "image"]).succeeds();
    cluster.weir(&["wait", "--saved", "out"]).succeeds();
    let saved = |name| std::fs::read_to_string(cluster.root().join(name)).ok();
    assert_eq!(saved("out/7/a.fits").as_deref(), Some("sky\n"));
    assert_eq!(saved("out/7/log").as_deref(), Some("log\n"));
}

#[test]
fn a_wait_fails_for_a_file_that_a_later_rule_takes_out_of_a_saved_folder() {
    for rules in [
        r#"{"name": "w", "permanent": ["out"], "IO_Graph": [{"name": "w", "output_stream": ["out", "*.json"]}]}"#,
        "files = [{ path = 'out', save_to = '.', separate = true }, { path = '**.json', writer = 'w' }]",
    ] {
        let cluster = crate::cluster(rules).start();
        cluster.task(0, "w", "mkdir -p out/7.ms; touch out/7.ms/a.json").succeeds();
        cluster.weir(&["finish", "w"]).succeeds();
        for command in
            [&["wait", "--saved"][..], &["wait", "--saved", "out"], &["down", "--discard"]]
        {
            let refusal = cluster.weir(command).fails();
            assert!(refusal.contains("save_to"), "{command:?}: {refusal}");
        }
    }
}

#[test]
fn the_longer_of_two_patterns_wins() {
    use weir_testkit::scripts::{answer, settled};
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_weir"), "");
    let rules = r#"{"name": "night", "IO_Graph": [{"name": "r", "input_stream": ["images/final"]},
        {"name": "w", "output_stream": ["images/final"], "streaming": [
            {"name": ["*.dat"], "committed": "on_close", "mode": "no_update"},
            {"dirname": ["images/final"], "committed": "on_termination", "mode": "update"}]}]}"#;
    std::fs::write(cluster.root().join("night.json"), rules).unwrap();
    cluster.weir(&["apply", "night.json"]).succeeds();
    let line = "mkdir -p images/final; cd images/final; echo one >a.dat; echo paused; read -r; echo two >>a.dat";
    let mut writer = cluster.task(0, "w", line);
    writer.wait_for_output("paused");
    let reader = settled(&cluster, cluster.task(1, "r", "cat images/final/a.dat"));
    writer.send_line("");
    writer.succeeds();
    assert_eq!(answer(reader), "one two");
}
