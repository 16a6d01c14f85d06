//! What people type, and what they are told about it.

use std::time::Duration;

use miette::{GraphicalReportHandler, GraphicalTheme};
use weir_rules::{FileCommit, Pipeline, Signal};

const NIGHT: &str = include_str!("samples/night.toml");

fn parse(text: &str) -> Pipeline {
    Pipeline::parse("p.toml", text).unwrap()
}

#[track_caller]
fn assert_refused(text: &str, wanted: &str) {
    let error = Pipeline::parse("p.toml", text).expect_err(text).to_string();
    assert!(error.contains(wanted), "{text}\n{error}");
}

fn warnings(text: &str) -> Vec<String> {
    Pipeline::check("p.toml", text).unwrap().1.iter().map(ToString::to_string).collect()
}

#[track_caller]
fn assert_warned(text: &str, wanted: &str) {
    let warnings = warnings(text);
    assert!(matches!(&warnings[..], [only] if only.contains(wanted)), "{text}\n{warnings:#?}");
}

#[test]
fn a_sound_pipeline_has_no_findings_and_round_trips() {
    assert_eq!(warnings(NIGHT), [""; 0]);
    assert_eq!(parse(&parse(NIGHT).to_toml()), parse(NIGHT));
}

#[test]
fn other_spellings_mean_the_same() {
    for (usual, typed) in [
        ("[steps.ingest]", "\u{feff}[steps.ingest]"),
        ("\n", "\r\n"),
        ("\"raw/*/", "\"./raw//*/"),
        ("\"cal/*\"", "\"cal/*/\""),
        ("[\"image\"]", "\"image\""),
        ("[\"image\"]", "[\"image\", \"image\",]"),
        ("\"90s\"", "90"),
        ("\"90s\"", "\"1M 30S\""),
        ("\"90s\"", "\"1.5 minutes\""),
        ("\"150 MB\"", "150_000_000"),
        ("\"150 MB\"", "150e6"),
    ] {
        assert!(NIGHT.contains(usual));
        assert_eq!(parse(&NIGHT.replace(usual, typed)), parse(NIGHT), "{typed}");
    }
    assert_eq!(parse(NIGHT).files[0].wait_limit, Some(Duration::from_secs(90)));
}

#[test]
fn a_mistake_in_a_file_rule_names_its_line_and_its_fix() {
    for (line, wanted) in [
        ("reader = 'b'", "did you mean \"readers\"?"),
        ("Save-To = 'b'", "did you mean \"save_to\"?"),
        ("timeout = 5", "did you mean \"wait_limit\"?"),
        ("commit = 'clsoe'", "did you mean \"close\"?"),
        ("commit = 'bytes'", "{ bytes = … }"),
        ("commit = { closes = 0 }", "from 1 up"),
        ("commit = { closes = 5000000000 }", "too large"),
        ("commit = { closes = 2, bytes = 5 }", "exactly one"),
        ("commit = { bytes = '1.1 KiB' }", "not a whole number of bytes"),
        ("commit = { after = [] }", "at least one"),
        ("commit = { after = ['x/*'] }", "cannot hold wildcards"),
        ("keep = 'until_read'", "did you mean \"until-read\"?"),
        ("keep = 'until-read'", "no readers"),
        ("keep = { until = 'c/{3}' }", "has 2 wildcards"),
        ("keep = { until = '../c' }", "\"..\""),
        ("stream = ['b']", "not one of this rule's readers"),
        ("stream = 'true'", "without quotes"),
        ("readers = 'a, b'", "comma"),
        ("wait_limit = 0", "above zero"),
        ("save_to = '~/out'", "not expanded"),
        ("path = 'again'", "duplicate key"),
    ] {
        let text = format!("[[files]]\r\npath = 'a/*/*'\r\n{line}\r\n");
        assert_refused(&text, "p.toml:3: ");
        assert_refused(&text, wanted);
    }
}

#[test]
fn paths_that_cannot_be_in_the_mount_are_refused() {
    for (path, wanted) in [
        ("/raw/*", "absolute"),
        ("a/../b", "\"..\""),
        ("raw/", "is a directory"),
        (r"raw\a.vis", "backslash"),
        ("raw/[0-9", "has no \"]\""),
        ("raw/{scan}", "a choice"),
        ("!*.tmp", "exceptions"),
        ("*a????????????????????????", "too complex"),
    ] {
        assert_refused(&format!("[[files]]\npath = '{path}'"), wanted);
    }
}

#[test]
fn mistakes_in_the_layout_are_refused() {
    assert_refused("[files]\npath = 'a'", "[[files]]");
    assert_refused("[[file]]\npath = 'a'", "did you mean \"files\"?");
    assert_refused("\n[[files]]\nwriter = 'a'", "p.toml:2: a file rule needs \"path\"");
    assert_refused("directories = [{ path = 'a', commit = 'exit' }]", "add \"writer\"");
    assert_refused(
        "directories = [{ path = 'a', commit = { files = 1, matching = 'a/*' } }]",
        "directly in",
    );
}

#[test]
fn a_rule_that_can_never_match_is_named() {
    let rules = |paths: &[&str]| -> String {
        paths.iter().map(|path| format!("[[files]]\npath = '{path}'\n")).collect()
    };
    assert_warned(
        &rules(&["raw/**", "raw/*.vis"]),
        "p.toml:4: the rule for \"raw/*.vis\" can never",
    );
    assert_warned(
        &rules(&["a*", "x", "[!a]*", "?*.vis"]).replace("?*", "[a-z]*"),
        "\"a*\" or \"[!a]*\"",
    );
    assert_warned(&rules(&["{a/,b/}"]), "no path has that form");
    assert_eq!(warnings(&rules(&["raw/*.vis", "raw/*", "raw/**"])), [""; 0]);
}

#[test]
fn steps_that_wait_on_each_other_are_named() {
    let circle = "files = [
        { path = 'x', writer = 'a', readers = 'b', commit = 'exit' },
        { path = 'y', writer = 'b', readers = 'a', commit = 'exit' }]";
    let named = r#""a" waits for "y" from "b", and "b" waits for "x" from "a""#;
    assert_warned(circle, named);
    assert_refused(&format!("{circle}\nsteps = {{ a.tasks = 1, b.tasks = 1 }}"), named);
    assert_refused(
        "directories = [{ path = 'd', writer = 'a', readers = 'a', commit = 'exit' }]",
        "for ever",
    );
}

#[test]
fn files_that_could_never_commit_or_be_read_are_refused() {
    let marker = "{ path = 'out/*', commit.after = 'out/done' }";
    assert_refused(&format!("files = [{marker}]"), "\"out/done\", which waits for \"out/done\"");
    assert_eq!(
        warnings(&format!("files = [{{ path = 'out/done', writer = 'w' }}, {marker}]")),
        [""; 0]
    );
    assert_refused("files = [{ path = '*', commit.after = '{1}.ok' }]", "without end");
    assert_refused(
        "files = [{ path = '*.a', commit.after = '{1}.b' }, { path = '*.b', commit.after = '{1}.a' }]",
        "never commit",
    );
    assert_refused("files = [{ path = 'a/*', keep.until = 'a/{1}' }]", "itself");
    assert_refused("files = [{ path = 'a', commit.after = 'b', keep.until = 'b' }]", "only until");
    assert_eq!(
        warnings(
            "files = [{ path = 'data*', keep.until = 'data/{1}' }, { path = 'data/*', writer = 'w' }]"
        ),
        [""; 0]
    );
}

#[test]
fn likely_slips_are_warned_of() {
    assert_warned("", "no rules");
    assert_warned(&NIGHT.replace("steps.ingest", "steps.injest"), "did you mean \"ingest\"?");
    assert_warned(
        &NIGHT
            .replace("\"calibrate\",", "\"calibrat\",")
            .replace("[\"calibrate\"]", "true")
            .replace("until-read", "until-deleted"),
        "did you mean \"calibrate\"?",
    );
    assert_warned(
        &NIGHT.replace("\"until-read\"", "{ until = 'cal/{1}/{2}.vis' }"),
        "\"archive\" has not read it",
    );
    assert_warned("files = [{ path = 'a', stream = true }]", "add \"readers\"");
    assert_warned("files = [{ path = 'a', short_reads = true }]", "add stream = true");
    assert_warned("directories = [{ path = 'd', writer = 'a', commit = 'exit' }]", "weir finish a");
}

#[test]
fn a_report_quotes_the_line_without_its_control_characters() {
    let error = Pipeline::parse("p.toml", "[[files]]\npath = 'é\x1b[2J'").unwrap_err();
    let mut report = String::new();
    let handler = GraphicalReportHandler::new_themed(GraphicalTheme::none());
    handler.render_report(&mut report, &error).unwrap();
    assert!(report.contains("2 | path = 'é?[2J'") && !report.contains('\x1b'), "{report}");
}

#[test]
fn a_finding_in_an_empty_file_can_be_shown() {
    let (_, warnings) = Pipeline::check("p.toml", "").unwrap();
    let mut report = String::new();
    GraphicalReportHandler::new().render_report(&mut report, &warnings[0]).unwrap();
    assert!(report.contains("no rules") && !report.contains("OutOfBounds"), "{report}");
}

/// Searched abreast, each of these would be followed through all the rules above it.
#[test]
fn many_rules_that_start_alike_are_still_compared() {
    let rule = |number| format!("[[files]]\npath = '*/beam{number}/*.vis'\n");
    let endless = "[[files]]\npath = '*/last/*'\ncommit = { after = '{1}/last/{2}' }\n";
    let text = (0..3000).map(rule).collect::<String>() + endless;
    let refusal = Pipeline::parse("night.toml", &text).unwrap_err().to_string();
    assert!(refusal.contains("could never commit"), "{refusal}");
    assert_eq!(Pipeline::reread(&text).unwrap().files.len(), 3001);
}

#[test]
fn a_file_commits_on_exit_and_nobody_polls_unless_its_rule_says_so() {
    let rule = |keys: &str| parse(&format!("[[files]]\npath = 'f'\nreaders = 'r'\n{keys}"));
    let plain = &rule("").files[0];
    assert_eq!((&plain.commit, plain.is_polled_by("r")), (&FileCommit::Exit, false));
    assert!(rule("poll = true").files[0].is_polled_by("r"));
    let named = rule("poll = ['monitor']");
    assert!(named.files[0].is_polled_by("monitor") && !named.files[0].is_polled_by("r"));
    assert_eq!(parse(&named.to_toml()), named);
    assert_refused("[[files]]\npath = 'f'\npoll = true", "name the steps");
    assert_refused("[[files]]\npath = 'f'\npoll = 'true'", "without quotes");
}

#[test]
fn a_step_names_its_signals_in_any_usual_spelling() {
    let pipeline = parse("[steps.s]\nhandles_errors = true\ninterrupts = ['ALRM', 'sigusr1']");
    let step = &pipeline.steps["s"];
    assert!(step.handles_errors);
    assert_eq!(step.interrupts, [Signal::SIGALRM, Signal::SIGUSR1]);
    assert_eq!(parse(&pipeline.to_toml()), pipeline);
    assert_refused("[steps.s]\ninterrupts = ['ALARM']", "did you mean \"ALRM\"?");
    assert_refused("[steps.s]\ninterrupts = [14]", "a signal's name");
}

#[test]
fn a_step_retries_clean_only_if_it_says_so() {
    let pipeline = parse("[steps.a]\nretry = 'clean'\n[steps.b]\nretry = 'as-is'\n[steps.c]");
    assert_eq!(
        ["a", "b", "c", "d"].map(|it| pipeline.retries_clean(it)),
        [true, false, false, false]
    );
    assert_eq!(parse(&pipeline.to_toml()), pipeline);
    assert_refused("[steps.s]\nretry = 3", "expected \"clean\" or \"as-is\", found 3");
    assert_refused("[steps.s]\nretry = 'fresh'", "expected \"clean\" or \"as-is\"");
}

#[test]
fn a_pasted_lookalike_is_named() {
    assert_refused("[steps.s]\ntasks =\u{a0} 16", ":2: this is a no-break space (U+00A0)");
    assert_refused("[[files]]\npath = \u{201c}f\u{201d}", ":2: this is a curly quote");
    assert_refused("{\"name\": \u{201c}w\u{201d}}", ":1: this is a curly quote");
}

#[test]
fn everyday_slips_are_pointed_out() {
    for (rule, wanted) in [
        ("path = 'images/*'\nsave_to = 'results/$SLURM_JOB_ID'", "variables are not expanded"),
        ("path = 'raw/*'\nreaders = 'calibrate image'", "is one step's name"),
        ("path = 'images/*.fits '", "ends with a space"),
        ("path = 'raw/*.vis, cal/*.vis'", "not a list"),
        ("path = 'raw/*.vis cal/*.vis'", "not a list"),
    ] {
        assert_warned(&format!("[[files]]\n{rule}"), wanted);
    }
    let directory = "[[directories]]\npath = 'cal'\ncommit = { files = 3, matching = '!*.a,*.b' }";
    assert_warned(directory, "not a list");
    assert_eq!(warnings(r"files = [{ path = 'my data/{a,b}\,*', save_to = 'a$' }]"), [""; 0]);
}

#[test]
fn a_finding_far_into_a_long_line_can_be_shown() {
    let text = format!("files = [{}{{ path = 3 }}]", " ".repeat(70_000));
    let (error, mut shown) = (Pipeline::parse("p.toml", &text).unwrap_err(), String::new());
    GraphicalReportHandler::new().render_report(&mut shown, &error).unwrap();
    assert!(shown.contains("p.toml:1: expected") && shown.len() < 1000, "{shown}");
}

#[test]
fn a_directory_may_fire_short_only_where_that_can_be_kept() {
    let rule = |keys: &str| format!("[[directories]]\npath = 'a/*'\nwriter = 'w'\n{keys}");
    let counted = |keys: &str| rule(&format!("commit = {{ files = 4, matching = '*' }}\n{keys}"));
    for at_least in ["3", "'62.5%'"] {
        let pipeline = parse(&counted(&format!("at_least = {at_least}\ndeadline = '1m 30s'")));
        let short = pipeline.directories[0].short.unwrap();
        assert_eq!((short.at_least.of(4), short.deadline), (3, Duration::from_secs(90)));
        assert_eq!(parse(&pipeline.to_toml()), pipeline);
    }
    for (keys, wanted) in [
        ("at_least = 3", "as in deadline"),
        ("deadline = 3", "as in at_least"),
        ("at_least = 5\ndeadline = 3", "more than the 4"),
        ("at_least = '3'\ndeadline = 3", "a count without quotes"),
        ("at_least = '101%'\ndeadline = 3", "a share from"),
        ("at_least = 3\ndeadline = 0", "above zero"),
        ("at_least = 3\ndeadline = 3\nreaders = 'r'\nstream = true", "later left out"),
        ("at_least = 3\ndeadline = 3\nreaders = 'w'", "cannot be among them"),
    ] {
        assert_refused(&counted(keys), wanted);
    }
    assert_refused(&rule("commit = 'exit'\nat_least = 3\ndeadline = 3"), "needs commit = { files");
}
