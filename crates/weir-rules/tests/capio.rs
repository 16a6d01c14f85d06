//! CAPIO-CL files keep their meaning.

use serde_json::{Value, json};
use weir_rules::Pipeline;

const WEATHER: &str = include_str!("samples/weather.json");

fn parse(document: &Value) -> Pipeline {
    Pipeline::parse("w.json", &document.to_string()).unwrap()
}

fn described(pipeline: &Pipeline, path: &str) -> String {
    let rule = pipeline.file_rule(path.as_bytes()).map(ToString::to_string);
    rule.map_or("no rule".into(), |rule| rule.split_once(": ").unwrap().1.into())
}

fn with_streaming(rules: Value) -> Value {
    json!({ "name": "w", "IO_Graph": [
        { "name": "a", "output_stream": ["d"], "streaming": rules },
        { "name": "b", "input_stream": ["d"] },
    ]})
}

#[test]
fn a_file_that_another_waits_for_must_be_an_output() {
    let document = with_streaming(json!([{ "name": ["d"], "committed": "on_file:x" }]));
    let error = Pipeline::parse("w.json", &document.to_string()).unwrap_err().to_string();
    assert!(error.contains("list it in the \"output_stream\" of one module"), "{error}");
}

#[test]
fn each_path_gets_all_that_is_said_of_it() {
    let (pipeline, warnings) = Pipeline::check("weather.json", WEATHER).unwrap();
    assert!(warnings.is_empty(), "{warnings:?}");
    for (path, wanted) in [
        ("wind.csv", "commits after 3 closes; written by simulate; streamed to publish, render"),
        ("rain.csv", "commits after 3 closes; written by simulate; streamed to publish"),
        ("index.db", "commits once closed, after wind.csv; written by simulate"),
        ("frames/x/1.png", "commits on close; written by simulate; read by render"),
        ("frames/notes", "commits when its task exits 0; written by simulate; read by render"),
        ("frames/1.tmp", "commits when its task exits 0"),
        (
            "film.mp4",
            "commits when its task exits 0; written by render; read by publish; saved to .",
        ),
        ("other", "no rule"),
    ] {
        assert_eq!(described(&pipeline, path), wanted, "{path}");
    }
    let frames = pipeline.dir_rule(b"frames").unwrap();
    assert!(frames.to_string().starts_with("frames/: fires at 24 committed files"));
    assert!(frames.is_reader("render") && frames.counts(b"1.png") && !frames.counts(b"1.tmp"));
    assert_eq!(Pipeline::parse("weather.toml", &pipeline.to_toml()).unwrap(), pipeline);
    assert!(pipeline.files.iter().all(|rule| rule.await_folders == (rule.path.wildcards() == 0)));
}

#[test]
fn the_spellings_of_the_manual_and_the_schema_agree() {
    for spellings in [
        [
            json!({ "name": ["d"], "committed": "on_file:x" }),
            json!({ "name": ["d"], "committed": "on_file", "file_deps": ["x"] }),
            json!({ "name": ["./d"], "committed": "on_file", "files_deps": ["./x"] }),
        ],
        [
            json!({ "dirname": ["d"], "committed": "on_n_files", "n_files": 5 }),
            json!({ "dirname": ["d/"], "committed": "n_files:5" }),
            json!({ "dirname": ["d"], "n_files": 5, "file_deps": [], "mode": "update" }),
        ],
    ] {
        let [first, rest @ ..] = spellings.map(|rule| {
            let mut document = with_streaming(json!([rule]));
            document["IO_Graph"][0]["output_stream"] = json!(["d", "x"]);
            parse(&document)
        });
        assert!(rest.iter().all(|other| *other == first), "{first:?} {rest:?}");
    }
}

#[test]
fn the_more_particular_streaming_rule_wins_in_any_order() {
    let mut rules = [
        json!({ "name": ["d/log"], "committed": "on_close:2" }),
        json!({ "name": ["d/*"], "committed": "on_close" }),
    ];
    for _ in 0..2 {
        let pipeline = parse(&with_streaming(json!(rules)));
        assert!(described(&pipeline, "d/log").starts_with("commits after 2 closes"));
        assert!(described(&pipeline, "d/x").starts_with("commits on close"));
        let listing = pipeline.dir_rule(b"d").unwrap().to_string();
        assert_eq!(listing, "d/: fires when its writer step succeeds; written by a; read by b");
        rules.reverse();
    }
}

#[test]
fn an_excluded_file_has_no_rule() {
    let mut document = with_streaming(json!([]));
    document["exclude"] = json!(["d"]);
    assert_eq!(parse(&document), Pipeline::default());
}

#[test]
fn what_is_ignored_is_said() {
    for (key, value) in [
        ("storage", json!({ "fs": ["d"] })),
        ("home_node_policy", json!({ "manual": [{ "name": ["d"], "app_node": "a:0" }] })),
        ("configuration", json!("engine.toml")),
        ("permanent", json!(["/scratch/permanent"])),
    ] {
        let mut document = with_streaming(json!([]));
        document[key] = value;
        let (_, warnings) = Pipeline::check("w.json", &document.to_string()).unwrap();
        assert!(matches!(&warnings[..], [only] if only.to_string().contains(key)), "{warnings:?}");
    }
}

#[test]
fn mistakes_name_their_line() {
    for (right, wrong, wanted) in [
        ("1.1", "2.0", ":2: expected CAPIO-CL version"),
        ("\"weather\"", "7", ":3: expected a string"),
        ("\"weather\"", "\"a\", \"name\": \"b\"", ":3: a CAPIO-CL file has \"name\" twice"),
        ("\"weather\",", "\"weather\"", ":3: "),
        ("IO_Graph", "io_graph", ":5: a CAPIO-CL file has no key \"io_graph\"; did you mean \"IO_"),
        ("on_close:3", "on_close:x", ":10: expected a whole number"),
        ("no_update", "no-update", ":10: \"mode\" cannot be \"no-update\"; did you mean"),
        ("[\"tables\"]", "\"tables\"", ":10: expected a list"),
        ("on_close:3", "on_n_files", ":10: \"on_n_files\" is for directories"),
        ("on_file:wind.csv", "on_file", ":12: \"on_file\" needs \"file_deps\""),
        ("on_file:wind.csv", "on_file:*.csv", ":12: expected the name of one file"),
        (", \"n_files\": 24", "", ":13: a streaming rule needs \"n_files\""),
        (", \"input_stream\": [\"film.mp4\", \"tables\"]", "", ":17: a module needs"),
    ] {
        let error = Pipeline::parse("w.json", &WEATHER.replace(right, wrong)).expect_err(wrong);
        assert!(error.to_string().contains(wanted), "{error}");
    }
    let nobody_writes = r#"{"name": "w", "IO_Graph": [{"name": "a", "input_stream": ["x"]}]}"#;
    assert!(Pipeline::parse("w.json", nobody_writes).is_err());
    assert!(Pipeline::parse("w.json", "").is_err());
}

#[test]
fn a_pattern_for_files_does_not_make_a_second_writer_of_directories() {
    let pipeline = parse(&json!({ "name": "w", "IO_Graph": [
        { "name": "a", "output_stream": ["run*"], "streaming": [{ "dirname": ["run*"] }] },
        { "name": "b", "input_stream": ["run*"], "output_stream": ["*.tar"],
          "streaming": [{ "name": ["*.tar"], "committed": "on_close" }] },
        { "name": "c", "input_stream": ["*.tar"] },
    ]}));
    let listing = pipeline.dir_rule(b"run1").unwrap().to_string();
    assert_eq!(listing, "run**/: fires when its writer step succeeds; written by a; read by b");
}

#[test]
fn a_dirname_that_ends_in_a_star_counts_the_files_of_its_folder() {
    for (pattern, folder) in [("./top/day*/*", "top/day1"), ("top/night/*", "top/night")] {
        let pipeline = parse(&json!({ "name": "w", "IO_Graph": [
            { "name": "a", "output_stream": [pattern],
              "streaming": [{ "dirname": [pattern], "committed": "n_files:6" }] },
            { "name": "b", "input_stream": [pattern] },
        ]}));
        let listing = pipeline.dir_rule(folder.as_bytes()).unwrap().to_string();
        assert!(listing.ends_with("at 6 committed files; written by a; read by b"), "{listing}");
    }
}

#[test]
fn a_dirname_with_names_below_it_is_each_folder() {
    let pipeline = parse(&json!({ "name": "w", "IO_Graph": [
        { "name": "a", "output_stream": ["scans/*/*.vis"],
          "streaming": [{ "dirname": ["scans/*"], "committed": "n_files:6" }] },
        { "name": "b", "input_stream": ["scans/*"] },
    ]}));
    assert!(pipeline.dir_rule(b"scans/1").is_some() && pipeline.dir_rule(b"scans").is_none());
}

#[test]
fn the_longest_pattern_decides_and_named_classes_match() {
    let pipeline = parse(&with_streaming(json!([
        { "name": ["d/[[:digit:]]*"], "committed": "on_close:2" },
        { "name": ["d/*.dat"], "committed": "on_close" },
    ])));
    assert!(described(&pipeline, "d/1.dat").starts_with("commits after 2 closes"));
    assert!(described(&pipeline, "d/x.dat").starts_with("commits on close"));
}

#[test]
fn every_wildcard_matches_a_slash() {
    for (pattern, matches) in [
        ("a?b", true),
        ("a[!x]b", true),
        ("a[+-9]b", true),
        ("a[!+-9]b", false),
        ("a[0-9]b", false),
    ] {
        let pipeline = parse(&json!({ "name": "w", "IO_Graph": [
            { "name": "a", "output_stream": [pattern] },
            { "name": "b", "input_stream": [pattern] },
        ]}));
        assert_eq!(pipeline.file_rule(b"a/b").is_some(), matches, "{pattern}");
        assert!(
            [b"a5b", b"ayb"].iter().any(|path| pipeline.file_rule(*path).is_some()),
            "{pattern}"
        );
    }
}

#[test]
fn many_overlapping_inputs_each_keep_their_reader() {
    for count in [10, 40] {
        let reader =
            |n| json!({ "name": format!("r{n}"), "input_stream": [format!("*beam{n:03}*")] });
        let writer = json!({ "name": "w", "output_stream": ["*.dat"] });
        let modules: Vec<_> = std::iter::once(writer).chain((0..count).map(reader)).collect();
        let pipeline = parse(&json!({ "name": "x", "IO_Graph": modules }));
        for n in 0..count {
            let path = format!("beam{n:03}-beam007-beam002.dat");
            let rule = pipeline.file_rule(path.as_bytes()).unwrap();
            assert_eq!(rule.writer.as_deref(), Some("w"));
            assert!([n, 7, 2].iter().all(|n| rule.is_reader(&format!("r{n}"))), "{rule}");
        }
        assert!(pipeline.file_rule(b"other.dat").unwrap().readers.is_empty());
    }
}

#[test]
fn a_translation_with_wildcards_in_its_exclusions_is_accepted() {
    for excluded in ["*.?tmp", "*.[!a]tmp", "*[+-9]tmp"] {
        let rules = json!([{ "dirname": ["d"], "committed": "on_n_files", "n_files": 24 }]);
        let mut document = with_streaming(rules);
        document["exclude"] = json!([excluded]);
        let pipeline = parse(&document);
        assert_eq!(Pipeline::parse("w.toml", &pipeline.to_toml()).unwrap(), pipeline);
    }
}

#[test]
fn yaml_is_refused_as_yaml_under_any_name() {
    let body = "name: w\nIO_Graph:\n  - name: a\n    output_stream: [\"n=1.dat\"]\n";
    for name in ["w.yaml", "w.yml", "w.json", "w.toml", "w"] {
        for (start, line) in [("", 1), ("---\n", 1), ("%YAML 1.2\n---\n", 1), ("# A = 1\r\n\n", 3)]
        {
            let error = Pipeline::parse(name, &format!("{start}{body}")).unwrap_err().to_string();
            assert!(error.starts_with(&format!("{name}:{line}: this is YAML")), "{error}");
        }
    }
    for other in ["{name: 1}", "{\"name\": 1}", "\"name\": 1}", "//note: x\n{}", "files='a: b'"] {
        let error = Pipeline::parse("w.yaml", other).unwrap_err().to_string();
        assert!(!error.contains("YAML"), "{error}");
    }
    assert!(Pipeline::parse("w.yaml", WEATHER).is_ok());
}

#[test]
fn the_longer_pattern_wins_whether_it_is_a_name_or_a_dirname() {
    let pipeline = parse(&with_streaming(json!([
        { "name": ["*.dat", "d/final/*.log"], "committed": "on_close" },
        { "dirname": ["d/final"], "committed": "on_termination" },
    ])));
    for (path, is_on_close) in
        [("d/a.dat", true), ("d/final/a.dat", false), ("d/final/a.log", true)]
    {
        assert_eq!(described(&pipeline, path).starts_with("commits on close"), is_on_close);
    }
}

#[test]
fn a_permanent_folder_is_saved_with_the_outputs_in_it() {
    for outputs in
        [&["out/*/*.fits"][..], &["out/7/a.fits"], &["*.fits"], &["out", "out/*/*.fits"], &["*"]]
    {
        let pipeline = parse(&json!({
            "name": "w", "permanent": ["out"], "exclude": ["*/no.fits"],
            "IO_Graph": [{ "name": "a", "output_stream": outputs }],
        }));
        let wanted = "commits when its task exits 0; written by a; saved separately to .";
        assert_eq!(described(&pipeline, "out/7/a.fits"), wanted, "{outputs:?}");
        assert_eq!(pipeline.save_to(b"outer/7/a.fits"), None, "{outputs:?}");
        assert!(!described(&pipeline, "out/7/no.fits").contains("saved"), "{outputs:?}");
    }
}

#[test]
fn a_permanent_output_does_not_make_its_folder_an_input() {
    let pipeline = parse(&json!({ "name": "w", "permanent": ["results/sum"], "IO_Graph": [
        { "name": "a", "output_stream": ["*.dat"] },
        { "name": "b", "input_stream": ["*.dat"], "output_stream": ["results/sum"] },
    ]}));
    assert_eq!(pipeline.save_to(b"results/sum"), Some("."));
    assert!(!pipeline.awaits_name("b", b"results"));
}

fn refusal(modules: Value, permanent: &[&str]) -> Option<String> {
    let document = json!({ "name": "w", "IO_Graph": modules, "permanent": permanent });
    Pipeline::parse("w.json", &document.to_string()).err().map(|error| error.to_string())
}

#[test]
fn a_name_that_may_be_a_file_or_a_folder_is_refused_until_it_ends_in_a_slash() {
    for (output, name) in
        [("cal/*.ms/*", "cal/*.ms"), ("cal/*.ms/*", "cal/7.ms"), ("out/*/*.fits", "out")]
    {
        let writer = json!({ "name": "w", "output_stream": [output] });
        let read =
            |names: &[&str]| refusal(json!([writer, { "name": "r", "input_stream": names }]), &[]);
        assert!(read(&[name]).unwrap().contains("end it with /"), "{name}");
        assert_eq!(read(&[&format!("{name}/")]), None);
        assert_eq!(read(&[name, output]), None);
        assert_eq!(read(&["*.txt", "cal/*", "other"]), None);
    }
    let writer = json!([{ "name": "w", "output_stream": ["out/*.ms/*"] }]);
    assert!(refusal(writer.clone(), &["out/*.ms"]).unwrap().contains("end it with /"));
    let saved = parse(&json!({ "name": "w", "IO_Graph": writer, "permanent": ["out/*.ms/"] }));
    assert_eq!(saved.save_to(b"out/7.ms/a.json"), Some("."));
}

#[test]
fn an_input_may_not_take_every_folder_at_the_top() {
    let read = |pattern| {
        let modules = json!([{ "name": "w", "output_stream": ["*/*.dat"] }, { "name": "r", "input_stream": [pattern] }]);
        refusal(modules, &[])
    };
    assert!(read("*/*.dat").unwrap().contains("scan*/*.dat"));
    assert_eq!(read("scan*/*.dat"), None);
}

#[test]
fn outputs_of_two_modules_may_not_be_complete_when_one_has_ended() {
    let shared = |first: &str, second: &str, input: &str, committed: &str| {
        let streaming = json!([{ "name": [second], "committed": committed }]);
        let modules = json!([
            { "name": "a", "output_stream": [first] },
            { "name": "b", "output_stream": [second], "streaming": streaming },
            { "name": "r", "input_stream": [input] },
        ]);
        refusal(modules, &[])
    };
    assert!(shared("f", "f", "f", "on_termination").unwrap().contains("would be complete"));
    assert!(shared("*", "f", "f", "on_termination").unwrap().contains("would be complete"));
    assert!(shared("f*", "*.dat", "f*", "on_termination").unwrap().contains("would be complete"));
    assert_eq!(shared("f", "f", "f", "on_close:2"), None);
    assert_eq!(shared("f", "f", "other", "on_termination"), None);
    for committed in ["on_termination", "on_close"] {
        let said = shared("out/*.dat", "out/sub/*.dat", "out/", committed).unwrap();
        assert!(said.contains("would be listed as whole"), "{said}");
        assert_eq!(shared("out/*.dat", "out/sub/*.log", "out/", committed), None);
    }
}

#[test]
fn only_an_exclusion_leaves_files_out_of_a_permanent_folder_on_purpose() {
    for permanent in ["out/7.ms", "out/*.ms"] {
        let pipeline =
            parse(&json!({ "name": "w", "permanent": [permanent], "exclude": ["*/no.json"],
            "IO_Graph": [{ "name": "w", "output_stream": [permanent, "*.json"] }] }));
        assert_eq!(pipeline.folder_lacking(b"out/7.ms/a.json"), Some(&b"out/7.ms"[..]));
        assert_eq!(pipeline.folder_lacking(b"out/7.ms/no.json"), None);
    }
}
