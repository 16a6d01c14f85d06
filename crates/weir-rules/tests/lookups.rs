//! The questions that a mount asks of a pipeline.

use weir_rules::{FileCommit, Keep, Pipeline};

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
    let Keep::Until(until) = &rule.keep else { panic!("{rule}") };
    assert_eq!(until.expand(&rule.path, path), b"cal/s\xff/a\nb.vis");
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
