//! The types of a shard's `names`, as requests name them.

use crate::Name;

impl Name {
    pub fn is_file_name(&self) -> bool {
        !matches!(&self[..], b"" | b"." | b"..")
            && self.len() <= MAX_NAME_BYTES
            && !self.contains(&b'/')
            && !self.contains(&0)
    }
}

/// The longest name that Linux allows.
pub const MAX_NAME_BYTES: usize = 255;
