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
fn a_count_needs_matching_only_where_a_temporary_name_could_commit_early() {
    for (files, is_refused) in [
        ("{ path = 'cal/*/*', commit = 'close' }", true),
        ("{ path = 'cal/*/*.vis', commit.bytes = 9 }", true),
        ("{ path = '**', commit.closes = 2 }", true),
        ("{ path = 'cal/*/*.log' }, { path = 'cal/*/*', commit.after = 'done' }", true),
        ("{ path = 'cal/scan*/*.vis', commit = 'close' }", true),
        ("{ path = '*/[0-9][0-9]/*', commit = 'close' }", true),
        ("{ path = 'cal/scan*/sub/*', commit = 'close' }", false),
        ("{ path = 'cal/*/*' }, { path = '*/scan*/*', commit = 'close' }", false),
        ("", false),
        ("{ path = 'cal/*/*.vis' }", false),
        ("{ path = 'cal/*/{a,b}.vis', commit = 'close' }", false),
        ("{ path = 'raw/*/*', commit = 'close' }", false),
        ("{ path = 'cal/*/*' }, { path = '**', commit = 'close' }", false),
    ] {
        let text = |matching: &str| {
            format!(
                "files = [{files}]\ndirectories = [{{ path = 'cal/*', commit = {{ files = 2{matching} }} }}]"
            )
        };
        let said = refusal(&text(""));
        assert_eq!(said.is_some(), is_refused, "{files}");
        assert!(
            said.is_none_or(|it| it.starts_with("p.toml:2:") && it.contains("add matching = "))
        );
        assert_eq!(refusal(&text(", matching = '*'")), None);
    }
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
