//! The first line on a node's socket says which levels the caller speaks.

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use weir_core::Levels;

/// It keeps this form in every release, as does the refusal: a `Result<(), String>`.
#[derive(Serialize, Deserialize)]
pub struct Opening<T> {
    /// A line that asks for something of a newer level names that level as its oldest, since an older
    /// server would skip the field.
    levels: Levels,
    line: T,
}

impl<T> Opening<T> {
    pub fn new(line: T) -> Self {
        Self { levels: Levels::SPOKEN, line }
    }
}

/// Gives the line, or tells the caller why a server with these levels cannot attend to it.
pub fn read<T: DeserializeOwned>(bytes: &[u8], own: Levels) -> Result<T, String> {
    let theirs = match serde_json::from_slice::<Opening<IgnoredAny>>(bytes) {
        Ok(Opening { levels, .. }) if levels.shared_with(own).is_some() => {
            let opening = serde_json::from_slice::<Opening<T>>(bytes);
            return opening
                .map(|it| it.line)
                .map_err(|it| format!("the server cannot read that: {it}"));
        }
        Ok(Opening { levels, .. }) => levels.to_string(),
        Err(error) if error.is_data() => "an earlier protocol".into(),
        Err(error) => return Err(format!("the server cannot read that: {error}")),
    };
    Err(format!(
        "this program speaks {theirs}, and its node's server {own}; use weir {} here",
        env!("CARGO_PKG_VERSION")
    ))
}
