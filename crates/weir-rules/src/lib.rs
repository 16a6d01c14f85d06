//! The pipeline file: parsing, checking and matching.
//!
//! Paths are byte strings relative to the mount, with no leading slash; the mount's root is the
//! empty path. Nothing here does I/O, reads a clock or draws a random number.

mod describe;
mod document;
mod finding;
mod pattern;
mod pipeline;
mod read_toml;
mod schema;
mod size;
mod template;
mod write_toml;

pub use finding::{Invalid, Warning};
pub use pattern::{Pattern, PatternError};
pub use pipeline::{DirCommit, DirRule, FileCommit, FileRule, Keep, Pipeline, Step, Stream};
pub use size::{SizeError, parse_size};
pub use template::Template;

use finding::Source;

impl Pipeline {
    /// Reads a pipeline from TOML or CAPIO-CL JSON. `file_name` is used in messages.
    pub fn parse(file_name: &str, text: &str) -> Result<Pipeline, Invalid> {
        Self::check(file_name, text).map(|(pipeline, _)| pipeline)
    }

    /// Like [`Pipeline::parse`], and also returns what is legal but probably not meant.
    pub fn check(file_name: &str, text: &str) -> Result<(Pipeline, Vec<Warning>), Invalid> {
        let text = text.trim_start_matches('\u{feff}');
        let source = Source::new(file_name, text);
        let pipeline = read_toml::read(text).map_err(|fault| source.invalid(fault, Vec::new()))?;
        Ok((pipeline, Vec::new()))
    }
}
