//! Any text as a pipeline file, TOML or CAPIO-CL. What parses must keep its meaning as TOML.
#![no_main]

use weir_rules::Pipeline;

libfuzzer_sys::fuzz_target!(|text: &str| {
    match Pipeline::parse("pipeline", text) {
        Ok(pipeline) => {
            assert_eq!(Pipeline::parse("again", &pipeline.to_toml()).unwrap(), pipeline)
        }
        Err(invalid) => assert!(!invalid.to_string().is_empty()),
    }
});
