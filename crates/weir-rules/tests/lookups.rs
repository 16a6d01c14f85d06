//! The questions that a mount asks of a pipeline.

use weir_rules::{FileCommit, Keep, Pattern, Pipeline, Template, parse_size};

fn night() -> Pipeline {
    Pipeline::parse("night.toml", include_str!("samples/night.toml")).unwrap()
}

#[test]
fn a_file_gets_its_rule() {
    let night = night();
    let path = b"raw/s\xff/a\nb.vis";
    let rule = night.file_rule(path).unwrap();
    assert_eq!(rule.commit, FileCommit::Bytes(150_000_000));
    assert!(rule.is_streamed() && rule.streams_to("calibrate"));
    assert!(rule.is_reader("archive") && !rule.streams_to("archive"));
    assert_eq!(rule.keep, Keep::UntilRead);
    assert!(night.file_rule(b"raw/a.vis").is_none());
    assert!(night.file_rule(b"images/a.fits").is_some());
}

#[test]
fn directories_know_what_can_come_below_them() {
    let night = night();
    for (dir, ruled) in [("", false), ("raw", false), ("raw/s", true), ("images/a/b", true)] {
        assert_eq!(night.rules_children(dir.as_bytes()), ruled, "{dir}");
    }
    assert_eq!(night.awaited_below("calibrate", b"raw"), [Some("ingest")]);
    assert_eq!(night.awaited_below("image", b"cal/s"), [Some("calibrate"); 2]);
    assert!(night.awaited_below("image", b"raw").is_empty());
    assert!(night.awaited_below("image", b"cal/s/deeper").is_empty());
}

#[test]
fn the_first_rule_that_matches_wins() {
    let text = "files = [{ path = 'a/x*', commit = 'close' }, { path = 'a/*' }]";
    let pipeline = Pipeline::parse("p.toml", text).unwrap();
    assert_eq!(pipeline.file_rule(b"a/x1").unwrap().commit, FileCommit::Close);
    assert_eq!(pipeline.file_rule(b"a/y1").unwrap().commit, FileCommit::Exit);
}

#[test]
fn wildcards_match_what_the_manual_says() {
    let cases: &[(&str, &[&str], &[&str])] = &[
        ("*", &["a", ".a", "a\nb"], &["", "a/b"]),
        (".", &[""], &["a"]),
        ("a/**", &["a/b", "a/b/c"], &["a", "ab"]),
        ("a/**/b", &["a/b", "a/x/y/b"], &["a/xb", "ab"]),
        ("**.vis", &["a.vis", "x/y/a.vis"], &["a.vis\n", "avis"]),
        ("?", &["a", "é", "星"], &["ab", "éé"]),
        ("[a-c][!0-9]", &["bx", "aé"], &["dx", "a1", "a/"]),
        ("x.{fits,ms/*}", &["x.fits", "x.ms/t"], &["x.ms", "x."]),
        (r"\*\[1\]+(é)", &["*[1]+(é)"], &["a1+(é)"]),
    ];
    for (text, matched, unmatched) in cases {
        let pattern = Pattern::new(text).unwrap();
        for path in matched.iter().chain(*unmatched) {
            assert_eq!(pattern.matches(path.as_bytes()), matched.contains(path), "{text} {path}");
        }
    }
}

#[test]
fn templates_take_what_the_wildcards_matched() {
    let expand = |pattern, template, path: &[u8]| {
        Template::new(template).unwrap().expand(&Pattern::new(pattern).unwrap(), path)
    };
    assert_eq!(expand("raw/*/*.vis", "c/{2}/{1}", b"raw/s\xff/a\nb.vis"), b"c/a\nb/s\xff");
    assert_eq!(expand("raw/**/*", "c/{1}/{2}", b"raw/x/y/z"), b"c/x/y/z");
    assert_eq!(expand("raw/**/*", "c/{1}/{2}", b"raw/z"), b"c/z");
    assert_eq!(expand("*_*", "{1}", b"a_b_c"), b"a_b");
    assert_eq!(expand("{a*,b}-?", r"{2}\{{1}", b"ax-1"), b"1{ax");
}

#[test]
fn members_of_a_directory_leave_out_dot_names_unless_asked() {
    let names = ["a.vis", ".a.vis", "a.tmp"];
    for (commit, members) in [
        ("{ files = 1 }", [true, false, true]),
        ("{ files = 1, matching = '*.vis' }", [true, false, false]),
        ("{ files = 1, matching = '.*' }", [false, true, false]),
        ("{ files = 1, matching = '!*.tmp' }", [true, false, false]),
        ("{ after = 'done' }", [true, false, true]),
    ] {
        let text = format!("directories = [{{ path = 'd', commit = {commit} }}]");
        let rule = &Pipeline::reread(&text).unwrap().directories[0];
        assert_eq!(names.map(|name| rule.counts(name.as_bytes())), members, "{commit}");
    }
}

#[test]
fn a_rule_describes_itself_in_one_line() {
    let night = night();
    assert_eq!(
        night.files[0].to_string(),
        "raw/*/*.vis: commits at 150000000 bytes; written by ingest; streamed to calibrate; \
         read by archive; short reads; kept until read; waits end after 1m 30s"
    );
    assert_eq!(
        night.directories[0].to_string(),
        "cal/*/: fires at 8 committed files matching *.vis; written by calibrate; read by image"
    );
    assert_eq!(Vec::from_iter(night.step_names()), ["archive", "calibrate", "image", "ingest"]);
}

#[test]
fn sizes_are_exact() {
    for (text, bytes) in [
        ("4096", 4096),
        ("64MiB", 64 << 20),
        ("2GB", 2_000_000_000),
        (" 150 mb ", 150_000_000),
        ("1.5G", 3 << 29),
        ("4.35 MB", 4_350_000),
        ("18_446_744_073_709_551_615", u64::MAX),
    ] {
        assert_eq!(parse_size(text), Ok(bytes), "{text}");
    }
    for text in ["", "MB", "-1", "1,500", "1.500", "1.2.3G", "2 XB", "20000PiB", "1e9", "1é"] {
        assert!(parse_size(text).is_err(), "{text}");
    }
}
