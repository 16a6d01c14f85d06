//! Any bytes as a message. What decodes must come back the same from its own encoding.
#![no_main]

use weir_core::{Message, decode, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = decode::<Message>(bytes) {
        let (mut first, mut second) = (Vec::new(), Vec::new());
        encode(&message, &mut first).unwrap();
        encode(&decode::<Message>(&first).unwrap(), &mut second).unwrap();
        assert_eq!(first, second);
    }
});
