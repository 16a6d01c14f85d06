//! The types of a shard's `places`, as requests name them.

use crate::DirId;
use crate::Name;
use crate::packed::Pack;

impl Pack for (DirId, Name) {
    type Form = Self;

    fn pack(&self) -> impl serde::Serialize {
        self
    }

    fn from_form(form: Self) -> Self {
        form
    }
}
