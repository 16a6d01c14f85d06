//! The JSON schema and the manual stay in step with the parser.

use weir_rules::Pipeline;

const SCHEMA: &str = include_str!("../../../schema/pipeline.schema.json");

fn schema_accepts(text: &str) -> bool {
    let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
    compiler.add_resource("urn:pipeline", serde_json::from_str(SCHEMA).unwrap()).unwrap();
    let schema = compiler.compile("urn:pipeline", &mut schemas).unwrap();
    schemas.validate(&toml::from_str(text).unwrap(), schema).is_ok()
}

#[test]
fn the_checked_in_schema_is_current() {
    assert!(
        SCHEMA == Pipeline::json_schema(),
        "run: cargo run -p weir-rules --example schema > schema/pipeline.schema.json"
    );
}

#[test]
fn the_schema_and_the_parser_agree() {
    for (text, valid) in [
        (include_str!("samples/night.toml"), true),
        ("files = [{ path = 'a', readers = 'r', stream = true, commit.closes = 2 }]", true),
        (
            "files = [{ path = 'a', commit.after = ['b'], keep = 'until-deleted' }, { path = 'b', writer = 'w' }]",
            true,
        ),
        (
            "directories = [{ path = 'a', commit.after = 'b', stream = false, wait_limit = 5 }]
            files = [{ path = 'b', writer = 'w' }]",
            true,
        ),
        ("directories = [{ path = 'a', commit = 'exit', writer = 'w' }]", true),
        ("directories = [{ path = 'a', commit = 'close' }]", false),
        ("directories = [{ path = 'a' }]", false),
        ("files = [{ path = 'a', reader = 'r' }]", false),
        ("files = [{ path = 'a', commit = { closes = 2, bytes = 1 } }]", false),
        ("files = [{ writer = 'w' }]", false),
        ("steps.a.tasks = 0", false),
    ] {
        assert_eq!(schema_accepts(text), valid, "{text}");
        assert_eq!(Pipeline::parse("p.toml", text).is_ok(), valid, "{text}");
    }
}

#[test]
fn the_manuals_examples_are_sound() {
    let pages = [
        include_str!("../../../docs/pipeline.md"),
        include_str!("../../../docs/model.md"),
        include_str!("../../../docs/recipes.md"),
    ];
    let blocks = pages.iter().flat_map(|page| page.split("```toml\n").skip(1));
    let examples: Vec<&str> = blocks.filter_map(|rest| rest.split("```").next()).collect();
    assert!(!examples.is_empty());
    for text in examples {
        let (_, warnings) = Pipeline::check("pipeline.md", text).unwrap();
        assert!(warnings.is_empty() && schema_accepts(text), "{text}{warnings:?}");
    }
}
