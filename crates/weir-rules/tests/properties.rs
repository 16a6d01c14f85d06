//! The matcher and the CAPIO-CL translation against plain references, and both parsers against
//! garbage.

use miette::NarratableReportHandler;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::json;
use weir_rules::{Pattern, Pipeline, Template, parse_size};

/// Backtracking. With `capio`, every wildcard matches slashes.
fn reference(glob: &[u8], path: &[u8], starts_name: bool, capio: bool) -> bool {
    let skip = |rest, most| (0..=most).any(|n| reference(rest, &path[n..], false, capio));
    let one = |rest, fits: &dyn Fn(u8) -> bool| {
        path.first()
            .is_some_and(|&byte| fits(byte) && reference(rest, &path[1..], byte == b'/', capio))
    };
    match glob {
        [] => path.is_empty(),
        [b'*', rest @ ..] if capio => skip(rest, path.len()),
        [b'*', b'*', b'/', rest @ ..] if starts_name && reference(rest, path, true, capio) => true,
        [b'*', b'*', rest @ ..] => skip(rest, path.len()),
        [b'*', rest @ ..] => skip(rest, path.iter().take_while(|&&byte| byte != b'/').count()),
        [b'?', rest @ ..] => one(rest, &|byte| capio || byte != b'/'),
        [b'[', b'!', not, b']', rest @ ..] => {
            one(rest, &|byte| (capio || byte != b'/') && byte != *not)
        }
        [wanted, rest @ ..] => one(rest, &|byte| byte == *wanted),
    }
}

fn matches(glob: &str, path: &[u8], capio: bool) -> bool {
    reference(glob.as_bytes(), path, true, capio)
}

/// Every path of up to `most` bytes over a small alphabet, one of whose bytes is not UTF-8.
fn paths(most: usize) -> Vec<Vec<u8>> {
    let mut all = vec![Vec::new()];
    let mut index = 0;
    while all[index].len() < most {
        all.extend(b"ab\xff/".map(|byte| [&all[index][..], &[byte]].concat()));
        index += 1;
    }
    all.retain(|path| path.split(|&byte| byte == b'/').all(|name| !name.is_empty()));
    all
}

fn glob(pieces: &'static [&'static str]) -> impl Strategy<Value = String> {
    let name = vec(select(pieces), 1..3).prop_map(|pieces| pieces.concat());
    vec(name, 1..3)
        .prop_map(|names| names.join("/"))
        .prop_filter("stars", |glob| !glob.contains("***"))
}

fn weir_glob() -> impl Strategy<Value = String> {
    glob(&["a", "b", "*", "**", "?", "[!a]"])
}

/// Each has a wildcard, so that none is taken for a directory.
fn capio_glob() -> impl Strategy<Value = String> {
    glob(&["a", "b", "*", "*", "?", "[!a]", "[!b]"])
        .prop_filter("literal", |glob| glob.contains(['*', '?', '[']))
}

fn mutated(sample: &'static str) -> impl Strategy<Value = String> {
    let insertion = prop_oneof![
        r#"[-\[\]{}*?/\\!,.:"'=~$\n\r 0-9]{0,3}"#,
        any::<char>().prop_map(String::from)
    ];
    vec((any::<Index>(), 0..4_usize, insertion), 1..4).prop_map(move |edits| {
        let mut text: Vec<char> = sample.chars().collect();
        for (place, removed, inserted) in edits {
            let start = place.index(text.len());
            text.splice(start..(start + removed).min(text.len()), inserted.chars());
        }
        text.into_iter().collect()
    })
}

proptest! {
    #[test]
    fn the_matcher_agrees_with_backtracking(glob in weir_glob()) {
        let pipeline = Pipeline::parse("p", &format!("files = [{{ path = '{glob}', readers = 'r' }}]"))?;
        let all = paths(7);
        for path in &all {
            prop_assert_eq!(pipeline.file_rule(path).is_some(), matches(&glob, path, false), "{:?}", path);
        }
        for dir in ["", "a", "b", "a/b"] {
            let prefix = if dir.is_empty() { String::new() } else { format!("{dir}/") };
            // No glob here needs over 5 more bytes to finish, so `all` is every case that matters.
            let completes = |rest: &&Vec<u8>| matches(&glob, &[prefix.as_bytes(), rest].concat(), false);
            let below: Vec<_> = all.iter().filter(completes).collect();
            let child = below.iter().any(|rest| !rest.contains(&b'/'));
            prop_assert_eq!(pipeline.rules_children(dir.as_bytes()), child, "{}", dir);
            prop_assert_eq!(pipeline.awaited_below("r", dir.as_bytes()).is_empty(), below.is_empty(), "{}", dir);
        }
    }

    #[test]
    fn a_rule_is_called_unmatchable_only_if_it_is(globs in vec(weir_glob(), 2..5)) {
        let text: String = globs.iter().map(|glob| format!("[[files]]\npath = '{glob}'\n")).collect();
        let (_, warnings) = Pipeline::check("p", &text)?;
        for path in paths(6) {
            if let Some(winner) = globs.iter().position(|glob| matches(glob, &path, false)) {
                let line = format!("p:{}:", 2 * winner + 2);
                prop_assert!(!warnings.iter().any(|warning| warning.to_string().starts_with(&line)));
            }
        }
    }

    #[test]
    fn capio_statements_add_up(globs in vec(capio_glob(), 6)) {
        let document = json!({ "name": "w", "permanent": [globs[4]], "exclude": [globs[5]], "IO_Graph": [
            { "name": "w", "output_stream": [globs[0]], "streaming": [{ "name": [globs[1]], "committed": "on_close:2" }] },
            { "name": "r", "input_stream": [globs[2]] },
            { "name": "s", "input_stream": [globs[3]] },
        ]});
        // Those that are refused as ambiguous must be translated rightly too.
        let pipeline = Pipeline::reread(&document.to_string())?;
        for path in paths(6) {
            let said = [0, 1, 2, 3, 4].map(|n| matches(&globs[n], &path, true) && !matches(&globs[5], &path, true));
            let rule = pipeline.file_rule(&path);
            let got = rule.map_or([false; 5], |rule| [
                rule.writer.is_some(),
                rule.commit == weir_rules::FileCommit::Closes(2),
                rule.is_reader("r"),
                rule.is_reader("s"),
                rule.save_to.is_some(),
            ]);
            prop_assert_eq!(got, said, "{:?}\n{}", path, pipeline.to_toml());
        }
        prop_assert_eq!(Pipeline::parse("w.toml", &pipeline.to_toml())?, pipeline);
    }

    #[test]
    fn a_damaged_file_is_reported_or_round_trips(text in prop_oneof![
        mutated(include_str!("samples/night.toml")),
        mutated(include_str!("samples/weather.json")),
        any::<String>(),
    ]) {
        match Pipeline::parse("p", &text) {
            Ok(pipeline) => prop_assert_eq!(Pipeline::parse("p", &pipeline.to_toml())?, pipeline),
            Err(error) => {
                prop_assert!(!error.to_string().contains(char::is_control));
                NarratableReportHandler::new().render_report(&mut String::new(), &error)?;
            }
        }
    }

    #[test]
    fn garbage_is_refused_or_keeps_its_meaning(text in r"[-\[\]{}*?/\\!^,.~$ a1éGB]{0,10}", path in vec(any::<u8>(), 0..6)) {
        if let Ok(pattern) = Pattern::new(&text) {
            prop_assert_eq!(Pattern::new(pattern.as_str())?.matches(&path), pattern.matches(&path));
            let expanded = Template::new("{1}/{2}")?.expand(&pattern, &path);
            prop_assert!(!expanded.starts_with(b"/"));
        }
        if let Ok(template) = Template::new(&text) {
            prop_assert_eq!(Template::new(template.as_str())?, template);
        }
        if let Ok(bytes) = parse_size(&text) {
            prop_assert_eq!(parse_size(&bytes.to_string()), Ok(bytes));
        }
        let document = json!({ "name": "w", "IO_Graph": [{ "name": "w", "output_stream": [text] }] });
        if let Ok(pipeline) = Pipeline::parse("w.json", &document.to_string()) {
            prop_assert_eq!(Pipeline::parse("p", &pipeline.to_toml())?, pipeline);
        }
    }
}
