//! Any bytes as a message. What decodes must come back the same from its own encoding.
#![no_main]

use weir_core::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(message) = postcard::from_bytes::<Message>(bytes) {
        let encoded = postcard::to_stdvec(&message).unwrap();
        let again: Message = postcard::from_bytes(&encoded).unwrap();
        assert_eq!(postcard::to_stdvec(&again).unwrap(), encoded);
    }
});
