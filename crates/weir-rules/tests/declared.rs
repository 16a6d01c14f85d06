//! Rules that would leave weir to guess are refused, and those that are stored are only named.

use weir_rules::Pipeline;

/// What `weir check` says, which is also what is said of a stored file that is still read.
fn refusal(text: &str) -> Option<String> {
    let refusal = Pipeline::parse("p.toml", text).err().map(|error| error.to_string());
    assert_eq!(Pipeline::refusals("p.toml", text).first().map(ToString::to_string), refusal);
    let stored = Pipeline::reread(text).unwrap();
    assert_eq!(Pipeline::reread(&stored.to_toml()).unwrap(), stored);
    refusal
}

#[test]
fn an_until_whose_writer_is_no_reader_needs_any_version() {
    let text = |writer: &str, more: &str| {
        format!(
            "files = [{{ path = 'raw/*', readers = 'cal', keep = {{ until = 'out/{{1}}'{more} }} }},
                {{ path = 'out/*', writer = '{writer}' }}]"
        )
    };
    assert_eq!(refusal(&text("cal", "")), None);
    assert!(refusal(&text("image", "")).unwrap().contains("any_version = true"));
    assert_eq!(refusal(&text("image", ", any_version = true")), None);
}

#[test]
fn every_count_needs_matching() {
    for (files, advice) in
        [("", "*"), ("{ path = 'cal/*/*.vis' }", "*.vis"), ("{ path = '**' }", "*")]
    {
        let text = |matching: &str| {
            format!(
                "files = [{files}]\ndirectories = [{{ path = 'cal/*', commit = {{ files = 2{matching} }} }}]"
            )
        };
        let said = refusal(&text("")).unwrap();
        assert!(said.starts_with("p.toml:2:"), "{said}");
        assert!(said.contains(&format!("add matching = {advice:?}")), "{said}");
        assert_eq!(refusal(&text(", matching = '*'")), None);
    }
}

#[test]
fn what_after_or_until_names_needs_a_rule_with_a_writer() {
    for (file, dir) in [
        ("{ path = 'raw/*', commit.after = ['flags/{1}.ok'] },", ""),
        ("{ path = 'raw/*', keep.until = 'flags/{1}.ok' },", ""),
        ("", "{ path = 'raw/*', commit.after = ['flags/{1}.ok'] }"),
    ] {
        let said = |flag: &str| refusal(&format!("files = [{file} {flag}]\ndirectories = [{dir}]"));
        assert!(said("").unwrap().contains(r#"path = "flags/*.ok" and writer = "STEP""#));
        let no_writer = said("{ path = 'flags/*' }").unwrap();
        assert!(no_writer.contains(r#"add writer = "STEP" to the rule for "flags/*""#));
        assert_eq!(said("{ path = 'flags/*.ok', writer = 'w' }"), None);
    }
}

#[test]
fn a_file_may_not_wait_for_what_needs_its_steps_exit_directory() {
    for (flag, is_refused) in [
        ("by-reader", true),
        ("by-later", true),
        ("cal", true),
        ("chained", true),
        ("scan", true),
        ("by-other", false),
        ("by-itself", false),
    ] {
        let text = format!(
            "files = [
                {{ path = 'gains', writer = 'w', commit.after = '{flag}' }},
                {{ path = 'by-reader', writer = 'r', readers = 'later' }},
                {{ path = 'by-later', writer = 'later' }},
                {{ path = 'by-other', writer = 'other' }},
                {{ path = 'by-itself', writer = 'w' }},
                {{ path = 'chained', writer = 'other', commit.after = 'by-later' }},
            ]
            directories = [
                {{ path = 'cal', writer = 'w', readers = 'r', commit = 'exit' }},
                {{ path = 'scan', writer = 'other', commit.after = 'cal' }},
            ]"
        );
        let said = refusal(&text);
        assert_eq!(said.is_some(), is_refused, "{flag}");
        assert!(said.is_none_or(|it| it.contains(r#"may need "cal" to have fired"#)));
    }
}
