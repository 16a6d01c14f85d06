//! What `save_to` can be given.

use weir_rules::Pipeline;

fn rule(path: &str, more: &str) -> String {
    format!("[[files]]\npath = '{path}'\n{more}\n")
}

/// What `weir check` says of rules that a stored cluster may still have.
#[track_caller]
fn refusal(text: &str) -> String {
    Pipeline::reread(text).unwrap();
    assert_eq!(Pipeline::refusals("p.toml", text).len(), 1, "{text}");
    Pipeline::parse("p.toml", text).unwrap_err().to_string()
}

#[test]
fn a_url_is_refused_as_it_is_written_and_as_it_was_stored() {
    for url in ["s3://bucket/night", "S3://b", "file:///data", "gs:/b", "/work/s3:/bucket"] {
        let text = rule("out/*", &format!("save_to = '{url}'"));
        assert!(refusal(&text).contains("is a URL"), "{url}");
        let stored = Pipeline::reread(&text).unwrap();
        let is_unserved = |path: &str| stored.unserved_within(path.as_bytes()).is_some();
        assert_eq!(["", "out", "out/a/b", "other"].map(is_unserved), [true, true, true, false]);
    }
}

#[test]
fn a_directory_may_have_a_colon_in_its_name() {
    for dir in ["results/2027-01-08T13:00", "a:b/c", "/data/12:/x"] {
        Pipeline::parse("p.toml", &rule("out/*", &format!("save_to = '{dir}'"))).unwrap();
    }
}

const SAVE: &str = "save_to = 'results'";
const SEPARATE: &str = "save_to = 'results'\nseparate = true";

#[test]
fn a_saving_rule_for_all_in_a_folder_must_be_separate() {
    for path in ["out/**", "out/*.zarr/**"] {
        assert!(refusal(&rule(path, SAVE)).contains("separate = true"), "{path}");
        Pipeline::parse("p.toml", &rule(path, SEPARATE)).unwrap();
    }
    let both = refusal(&(rule("out/*.ms", SAVE) + &rule("out/*.ms/**", SAVE)));
    assert!(both.contains("path = \"out/*.ms\"") && both.contains("store = true"), "{both}");
    assert!(refusal(&rule("out/*", "separate = true")).contains("no save_to"));
}

#[test]
fn one_with_only_readers_is_told_that_no_folder_can_be_made() {
    let text = rule("raw/**", "writer = 'w'\nreaders = ['r']");
    let says_so = |text: &str| {
        let warnings = Pipeline::check("p.toml", text).unwrap().1;
        warnings.iter().any(|it| it.to_string().contains("add separate = true"))
    };
    assert!(says_so(&text) && !says_so(&format!("{text}separate = true")));
    assert_eq!(Pipeline::refusals("p.toml", &text).len(), 1);
}

#[test]
fn a_name_is_in_the_topmost_store_that_is_saved_with_it() {
    let text = [
        rule("out/*/lock", ""),
        rule("out/*/logs/*", SEPARATE),
        rule("out/*", SAVE),
        rule("images/**", SEPARATE),
    ];
    let pipeline = Pipeline::parse("p.toml", &text.concat()).unwrap();
    assert_eq!(Pipeline::parse("p.toml", &pipeline.to_toml()).unwrap(), pipeline);
    for path in ["out/z/a", "out/z/c/0/0"] {
        assert_eq!(pipeline.store_of(path.as_bytes()), Some(&b"out/z"[..]));
    }
    for path in ["out/z", "out/z/lock", "out/z/logs/1", "images/1/a", "other/z/a"] {
        assert_eq!(pipeline.store_of(path.as_bytes()), None, "{path}");
    }
}
