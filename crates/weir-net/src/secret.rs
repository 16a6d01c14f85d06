//! The cluster's secret and what is derived from it.

use std::{fmt, io};

use aws_lc_rs::hmac;

#[derive(Clone)]
pub(crate) struct Secret([u8; 32]);

impl Secret {
    pub fn generate() -> io::Result<Self> {
        let mut bytes = [0; 32];
        aws_lc_rs::rand::fill(&mut bytes).map_err(|_| io::Error::other("no random numbers"))?;
        Ok(Self(bytes))
    }

    pub fn parse(text: &str) -> Option<Self> {
        hex::decode(text.trim()).ok()?.try_into().ok().map(Self)
    }

    pub fn to_text(&self) -> String {
        hex::encode(self.0) + "\n"
    }

    /// Bytes for one purpose, which tell nothing about the secret or those for another.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), purpose.as_bytes());
        std::array::from_fn(|index| tag.as_ref()[index])
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret")
    }
}
