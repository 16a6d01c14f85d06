//! Which version of a file under `keep = { until = … }` another file was made from.

use serde::{Deserialize, Serialize};

use crate::{GenId, digest};

/// Three digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MadeFrom {
    /// Of the path that the input is kept until.
    until: u32,
    /// Of its own path.
    path: u32,
    /// Of its generation.
    version: u32,
}

impl MadeFrom {
    pub fn new(until: &[u8], path: &[u8], version: GenId) -> Self {
        // Log formats up to 8 have records with a 0, which match nothing.
        let key = |bytes: &[u8]| (digest(0, [bytes]) as u32).max(1);
        let version = [version.home.0, version.serial].map(u64::to_le_bytes).concat();
        Self { until: key(until), path: key(path), version: key(&version) }
    }

    /// For an input that was still growing, and of which only the first `bytes` were read. It stands for
    /// that version only if that has committed with no more.
    pub fn up_to(self, bytes: u64) -> Self {
        Self { version: digest(self.version.into(), [&bytes.to_le_bytes()[..]]) as u32, ..self }
    }
}
