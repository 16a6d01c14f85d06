//! A working cluster whose messages are edited on the way.
#![no_main]

libfuzzer_sys::fuzz_target!(|script: &[u8]| weir_sim::fuzz::messages(script));
