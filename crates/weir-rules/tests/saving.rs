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
