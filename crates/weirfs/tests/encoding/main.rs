//! A released level never changes. `level-N.txt` records, from the source, the shape of
//! everything that one process encodes for another.
//!
//! `WEIR_RECORD_ENCODING=1 cargo test -p weirfs --test encoding` writes the newest level's record.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use quote::ToTokens;
use syn::visit_mut::VisitMut;
use syn::{Attribute, Item, Visibility};
use weir_core::Levels;

const HERE: &str = env!("CARGO_MANIFEST_DIR");

/// Where the types of messages, logs, commands, the task socket and the rings are.
const SOURCES: &[&str] = &[
    "weir-catalog/src",
    "weir-core/src",
    "weir-proto/src",
    "weir-data-io/src",
    "weir-data-logic/src",
    "weir-fs/src",
    "weir-net/src/conn.rs",
    "weir-net/src/greeting.rs",
    "weir-net/src/speech.rs",
    "weir-node/src/save/commission.rs",
    "weir-preload/src",
    "weir-rules/src/copies.rs",
    "weir-tasks/src",
    "weirfs/src/admin",
    "weirfs/src/task",
];

/// Takes away what no encoding depends on.
struct Bare;

impl VisitMut for Bare {
    fn visit_attributes_mut(&mut self, all: &mut Vec<Attribute>) {
        all.retain(|it| it.path().is_ident("serde") || it.path().is_ident("repr"));
    }

    fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
        *visibility = Visibility::Inherited;
    }
}

fn text(tokens: &impl ToTokens) -> String {
    let spaced = tokens.to_token_stream().to_string().replace(" , }", " }");
    let tight =
        [(" :: ", "::"), (" < ", "<"), (" >", ">"), (" ,", ","), (" :", ":"), ("# [", "#[")];
    tight.iter().fold(spaced, |text, (from, to)| text.replace(from, to))
}

fn is_encoded(item: &Item) -> bool {
    let says =
        |text: String| ["Serialize", "Deserialize", "repr"].iter().any(|it| text.contains(it));
    let marks =
        |all: &[Attribute]| all.iter().any(|it| !it.path().is_ident("doc") && says(text(it)));
    match item {
        Item::Struct(it) => marks(&it.attrs),
        Item::Enum(it) => marks(&it.attrs),
        Item::Impl(it) => it.trait_.as_ref().is_some_and(|(name, _)| says(text(name))),
        Item::Type(it) => it.ident == "Answer",
        Item::Const(it) => it.ident == "LEND" || it.ident == "WATCH",
        _ => false,
    }
}

fn shapes_in(source: &str) -> Vec<String> {
    let bare = |mut item| {
        Bare.visit_item_mut(&mut item);
        text(&item)
    };
    syn::parse_file(source).unwrap().items.into_iter().filter(is_encoded).map(bare).collect()
}

fn add_shapes(path: &Path, shapes: &mut BTreeSet<String>) {
    match path.extension() {
        None => fs::read_dir(path).unwrap().for_each(|it| add_shapes(&it.unwrap().path(), shapes)),
        Some(kind) if kind == "rs" => shapes.extend(shapes_in(&fs::read_to_string(path).unwrap())),
        Some(_) => {}
    }
}

#[test]
fn the_newest_level_is_encoded_as_it_was_recorded() {
    let mut shapes = BTreeSet::new();
    for source in SOURCES {
        add_shapes(&Path::new(HERE).join("..").join(source), &mut shapes);
    }
    let level = Levels::SPOKEN.newest;
    let path = format!("{HERE}/tests/encoding/level-{}.txt", level.0);
    if std::env::var_os("WEIR_RECORD_ENCODING").is_some() {
        fs::write(&path, String::from_iter(shapes.iter().flat_map(|it| [it, "\n"]))).unwrap();
    }
    let recorded = fs::read_to_string(&path).unwrap_or_default();
    let recorded = BTreeSet::from_iter(recorded.lines().map(String::from));
    let gone = recorded.difference(&shapes).map(|shape| format!("- {shape}\n"));
    let new = shapes.difference(&recorded).map(|shape| format!("+ {shape}\n"));
    assert!(
        shapes == recorded,
        "the encoding of {level} has changed; see \"Adding a level\" in docs/architecture.md\n{}",
        String::from_iter(gone.chain(new))
    );
}

#[test]
fn a_shape_changes_with_its_fields_and_not_with_its_comments() {
    let shapes = |item: &str| shapes_in(&format!("#[derive(Serialize)] {item}"));
    let before = shapes("struct A { a: u8, b: u16 }");
    assert_eq!(before, shapes("pub struct A { /** First. */ pub a: u8, b: u16, } struct Unsent;"));
    for fields in ["b: u16, a: u8", "a: u8, b: i16", "a: u8, #[serde(skip)] b: u16", "a: u8"] {
        assert_ne!(before, shapes(&format!("struct A {{ {fields} }}")));
    }
}
