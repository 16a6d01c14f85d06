//! A cluster that restarts from edited log records.
#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| weir_sim::fuzz::logs(script));
